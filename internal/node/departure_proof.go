package node

import (
	"encoding/json"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// findDepartureEpoch returns the epoch after the last one that lists key, or 0 if that is the latest or there is none.
func (access *Access) findDepartureEpoch(key identity.PublicKey) uint64 {
	if access.verifier == nil || access.verifier.GetCommittee().FindIndex(key) >= 0 {
		return 0
	}
	for epoch := access.verifier.GetEpoch(); epoch > membership.FirstEpoch; epoch-- {
		if access.verifier.Rewind(epoch-1).GetCommittee().FindIndex(key) >= 0 {
			return epoch
		}
	}
	return 0
}

// IsFormerValidator reports whether only ended epochs list key.
func (access *Access) IsFormerValidator(key identity.PublicKey) bool {
	return access.findDepartureEpoch(key) != 0
}

// EncodeDepartureProof returns the argument of HandleDepartureProof for a former validator: the proofs of the epochs up
// to the first without key, and nothing about later ones.
func (access *Access) EncodeDepartureProof(key identity.PublicKey) []byte {
	return auditlog.FormatEntry(access.verifier.Rewind(access.findDepartureEpoch(key)).ListEpochProofs(0))
}

// HandleDepartureProof verifies what a peer has sent with its refusal of this validator's key.
func (node *Node) HandleDepartureProof(encoded []byte) {
	trusted, departure := node.certifier.GetVerifier(), &node.roleManager.departure
	node.Host.Go(func() func() {
		var proofs []auditlog.Proof
		if json.Unmarshal(encoded, &proofs) != nil {
			return nil
		}
		extended, err := trusted.ExtendStrict(proofs)
		if err != nil || extended.GetCommittee().FindIndex(node.self) >= 0 {
			return nil
		}
		return func() {
			departure.provenEpoch = max(departure.provenEpoch, extended.GetEpoch())
			node.requestUpdate(0)
		}
	})
}

package governance

import (
	"fmt"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// RequestProof is the signature of a hospital's request, with the signed fields that a Change may state differently.
type RequestProof struct {
	Address     string             `json:"address"`
	Quota       int                `json:"quota"`
	SampleQuota uint64             `json:"sample_quota"`
	Signature   identity.Signature `json:"signature"`
	// LinkMbitPerSecond is 0 for the default.
	LinkMbitPerSecond uint32 `json:"link_mbit_s,omitzero"`
}

// NewValidatorChange returns the change of kind for the request of hospital, which has signature and lists no
// workstation or standby.
func NewValidatorChange(kind Kind, hospital membership.Hospital, signature identity.Signature) Change {
	change := Change{
		Kind: kind, Name: hospital.Name, Address: hospital.Address, Key: hospital.Key, ShareKey: hospital.ShareKey,
		RequestProof: RequestProof{
			hospital.Address, hospital.Quota, hospital.SampleQuota, signature, hospital.LinkMbitPerSecond,
		},
	}
	if kind == AddHospital || kind == AddMember {
		change.Quota = hospital.Quota
		change.SampleQuota = hospital.SampleQuota
		change.LinkMbitPerSecond = hospital.LinkMbitPerSecond
	}
	return change
}

// verifyRequest requires that the proposed identity key has signed the proposed share key. Approvers compare only the
// former with its owner, so a proposer could otherwise have the new validator's shares encrypted for itself.
func (change *Change) verifyRequest() error {
	proof := change.RequestProof
	requested := membership.Hospital{
		Name: change.Name, Key: change.Key, ShareKey: change.ShareKey, IsMember: change.isForMember(),
		Address: proof.Address, Quota: proof.Quota, SampleQuota: proof.SampleQuota,
		LinkMbitPerSecond: proof.LinkMbitPerSecond,
	}
	digest := membership.ComputeRequestDigest(membership.RequestVersion, requested, nil)
	if !change.Key.Verify(digest, proof.Signature) {
		return fmt.Errorf("key %v has not signed a request of hospital %q with the proposed share key",
			change.Key, change.Name)
	}
	return nil
}

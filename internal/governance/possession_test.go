package governance

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func TestHospitalCannotClaimTheKeyOfAnother(t *testing.T) {
	const owner, claimant = 0, 3
	key := identity.NewKeyFromSeed([32]byte{1})
	proof := ProvePossession(key, formatHospital(owner))
	newAction := func(name string, proof identity.Signature) Action {
		enrollment := Enrollment{Name: name, Key: key.GetPublicKey(), MaxSampleCount: 1, PossessionProof: proof}
		return Action{Enroll: []Enrollment{enrollment}}
	}
	ledger := newTestLedger(t, 4)
	ledger.requireAccepted(claimant, newAction("copy", identity.Signature{}))
	ledger.finishRound()
	ledger.requireRefused(owner, newAction("original", identity.Signature{}), "same key")
	ledger.requireAccepted(owner, newAction("original", proof))
	otherKey := identity.NewKeyFromSeed([32]byte{2})
	for _, invalid := range []identity.Signature{{}, proof, ProvePossession(otherKey, formatHospital(claimant))} {
		ledger.requireRefused(claimant, newAction("copy", invalid), "no valid possession_proof")
	}
	members := ledger.finishRound().Membership
	id, isFound := membership.NewDirectory(members).FindWorkstation(key.GetPublicKey())
	if !isFound || members.Workstations[id].Name != "original" {
		t.Errorf("workstations are %+v, expected the key at \"original\"", members.Workstations)
	}
}

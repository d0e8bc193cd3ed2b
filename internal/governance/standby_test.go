package governance

import (
	"cmp"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func newStandbyAction(seed byte, hospital int, address string) Action {
	key := identity.NewKeyFromSeed([32]byte{seed})
	return Action{EnrollStandby: &StandbyEnrollment{
		Standby:         membership.Standby{Key: key.GetPublicKey(), Address: address},
		PossessionProof: ProvePossession(key, formatHospital(hospital)),
	}}
}

func TestHospitalEnrollsReplacesAndRevokesItsStandbyAlone(t *testing.T) {
	ledger := newTestLedger(t, 4)
	for _, action := range []Action{
		newStandbyAction(1, 2, "standby:1"), newStandbyAction(2, 2, "standby:1"), {RevokeStandby: true},
	} {
		ledger.requireAccepted(2, action)
		transition := ledger.finishRound()
		expected := cmp.Or(action.EnrollStandby, &StandbyEnrollment{}).Standby
		actual := transition.Membership.Hospitals[2].Standby
		if actual != expected || countEntries[auditlog.Standby](transition.Entries) != 1 || transition.StartsEpoch {
			t.Errorf("transition is %+v with standby %+v, expected %+v and one entry", transition, actual, expected)
		}
	}
}

func TestInvalidStandbyIsRefused(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.requireAccepted(2, newStandbyAction(1, 2, "standby:1"))
	validatorAddress := ledger.finishRound().Membership.Hospitals[1].Address
	ledger.requireRefused(0, newStandbyAction(2, 2, "standby:2"), "possession_proof is not for")
	ledger.requireRefused(0, newStandbyAction(1, 0, "standby:2"), "same key")
	ledger.requireRefused(0, newStandbyAction(2, 0, "standby"), "address")
	ledger.requireRefused(0, newStandbyAction(2, 0, validatorAddress), "that of the validator")
	withoutKey := &StandbyEnrollment{Standby: membership.Standby{Address: "standby:2"}}
	ledger.requireRefused(0, Action{EnrollStandby: withoutKey}, "small order")
}

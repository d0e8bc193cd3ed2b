package governance

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func newHostedStandbyAction(workstation string) Action {
	action := newStandbyAction(1, 2, "standby:1")
	action.EnrollStandby.Standby.WorkstationKey = deriveKey(workstation)
	return action
}

func TestStandbyEndsWithTheKeyOfItsWorkstation(t *testing.T) {
	reclaim := newEnrollAction("moved", "workstation-2")
	reclaim.Enroll[0].PossessionProof = ProvePossession(derivePrivateKey("workstation-2"), formatHospital(1))
	for name, test := range map[string]struct {
		hospital  int
		action    Action
		isRevoked bool
	}{
		"revoked":                       {2, Action{Revoke: []string{"workstation-2"}}, true},
		"new key":                       {2, newEnrollAction("workstation-2", "new"), true},
		"reclaimed by another hospital": {1, reclaim, true},
		"colleague enrolled":            {2, newEnrollAction("colleague", "colleague"), false},
	} {
		ledger := newTestLedger(t, 4)
		ledger.requireAccepted(2, newHostedStandbyAction("workstation-2"))
		ledger.requireAccepted(3, newStandbyAction(2, 3, "standby:2"))
		ledger.finishRound()
		ledger.requireAccepted(test.hospital, test.action)
		transition := ledger.finishRound()
		isLogged := countEntries[auditlog.Standby](transition.Entries) == 1
		hospitals := transition.Membership.Hospitals
		if hospitals[2].Standby.IsEnrolled() == test.isRevoked || isLogged != test.isRevoked ||
			!hospitals[3].Standby.IsEnrolled() {
			t.Errorf("%s: the standbys are %+v and %+v with isLogged=%t, expected isRevoked=%t for the first only",
				name, hospitals[2].Standby, hospitals[3].Standby, isLogged, test.isRevoked)
		}
	}
}

// The operator may revoke a workstation while its invitation is open.
func TestStandbyNeedsAnActiveWorkstationOfItsHospital(t *testing.T) {
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(2, newHostedStandbyAction("workstation-1"), "no enrolled workstation")
	ledger.requireAccepted(2, Action{Revoke: []string{"workstation-2"}})
	ledger.requireRefused(2, newHostedStandbyAction("workstation-2"), "no enrolled workstation")
}

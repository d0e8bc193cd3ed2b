package governance

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func newClaimAction(name string, maxSampleCount uint32) Action {
	action := newEnrollAction(name, name)
	action.Enroll[0].MaxSampleCount = maxSampleCount
	return action
}

// newLedgerWithoutSampleQuotas returns a ledger as format version 1 stored it.
func newLedgerWithoutSampleQuotas(t *testing.T) *testLedger {
	ledger := newTestLedger(t, 4)
	for index := range ledger.members.Hospitals {
		ledger.members.Hospitals[index].SampleQuota = 0
	}
	return ledger
}

func TestHospitalCannotRaiseItsSamplesAlone(t *testing.T) {
	ledger := newLedgerWithoutSampleQuotas(t)
	ledger.requireRefused(0, newClaimAction("workstation-0", 100_000), "sample quota of 1000")
	ledger.requireRefused(0, newClaimAction("second", 1), "sample quota of 1000")
	// The quota must not follow the enrollments down, or a revocation would need a vote to be undone.
	ledger.requireAccepted(0, newClaimAction("workstation-0", 400))
	ledger.finishRound()
	ledger.requireRefused(0, newClaimAction("second", 601), "sample quota of 1000")
	ledger.requireAccepted(0, newClaimAction("second", 600))
}

func TestQuorumRaisesAndLowersASampleQuota(t *testing.T) {
	newChange := func(quota uint64) Change {
		return Change{Kind: SetSampleQuota, Name: "hospital-0", SampleQuota: quota}
	}
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(1, newProposeAction(newChange(0)), "sample quota is 0")
	ledger.requireRefused(1, newProposeAction(newChange(1<<60)), "expected at most")
	ledger.proposeChange(newChange(9000), 0, 1, 2)
	ledger.finishRound()
	reduction := ledger.proposeChange(newChange(900), 1, 2, 3)
	ledger.requireAccepted(0, newClaimAction("second", 8000))
	workstations := ledger.finishRound().Membership.Workstations
	ledger.requireOutcome(reduction, auditlog.OutcomeApplied)
	for id, expected := range map[int]uint32{0: 100, 1: 1000, 4: 799} {
		if actual := workstations[id].MaxSampleCount; actual != expected {
			t.Errorf("workstation %d has max_sample_count %d, expected %d", id, actual, expected)
		}
	}
}

func TestHospitalWithoutWorkstationsGetsTheMedianSampleQuota(t *testing.T) {
	ledger := newLedgerWithoutSampleQuotas(t)
	ledger.members.Workstations[0].IsRevoked = true
	ledger.members.Workstations[1].MaxSampleCount = 100_000
	ledger.members.Workstations[2].MaxSampleCount = 10
	ledger.requireAccepted(3, newClaimAction("workstation-3", 1000))
	if ledger.executor.IsChangeWaiting() {
		t.Error("a change is waiting after an enrollment without an effect")
	}
	addition := newAddition("new")
	addition.SampleQuota = 0
	ledger.proposeChange(addition, 0, 1, 2)
	hospitals := ledger.finishRound().Membership.Hospitals
	for index, expected := range []uint64{1000, 100_000, 10, 1000, 1000} {
		if actual := hospitals[index].SampleQuota; actual != expected {
			t.Errorf("hospital %d has sample quota %d, expected %d", index, actual, expected)
		}
	}
}

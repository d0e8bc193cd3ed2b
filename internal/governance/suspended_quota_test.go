package governance

import "testing"

func TestQuotaOfASuspendedHospitalBlocksNoValidator(t *testing.T) {
	ledger := newTestLedger(t, 60)
	ledger.members.Hospitals[1].Quota = 1024
	ledger.members.Hospitals[1].IsSuspended = true
	ledger.requireAccepted(0, newProposeAction(newAddition("added")))
	increase := Change{Kind: SetQuota, Name: ledger.members.Hospitals[1].Name, Quota: 1025}
	ledger.requireRefused(0, newProposeAction(increase), "expected at most 1024")
}

package governance

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
)

func TestQuotaOfASuspendedHospitalBlocksNoValidator(t *testing.T) {
	ledger := newTestLedger(t, 60)
	ledger.members.Hospitals[1].Quota = 1024
	ledger.members.Hospitals[1].IsSuspended = true
	ledger.requireAccepted(0, newProposeAction(newAddition("added")))
	increase := Change{Kind: SetQuota, Name: ledger.members.Hospitals[1].Name, Quota: 1025}
	ledger.requireRefused(0, newProposeAction(increase), "expected at most 1024")
}

func TestSuspensionDoesNotKeepAQuotaAboveTheLimitOfMoreValidators(t *testing.T) {
	ledger := newTestLedger(t, 12)
	name := ledger.members.Hospitals[1].Name
	ledger.members.Hospitals[1].Quota = 3000
	quorum := []int{0, 2, 3, 4, 5, 6, 7, 8, 9}
	for _, change := range []Change{{Kind: SuspendHospital, Name: name}, newAddition("added")} {
		id := ledger.proposeChange(change, quorum...)
		ledger.finishRound()
		ledger.requireOutcome(id, auditlog.OutcomeApplied)
	}
	resumption := Change{Kind: ResumeHospital, Name: name}
	ledger.requireRefused(0, newProposeAction(resumption), "quota is 3000, expected at most")
	ledger.proposeChange(Change{Kind: SetQuota, Name: name, Quota: membership.ComputeMaxQuota(13)}, quorum...)
	ledger.finishRound()
	ledger.requireAccepted(0, newProposeAction(resumption))
}

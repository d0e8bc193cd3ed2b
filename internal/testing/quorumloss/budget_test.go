package quorumloss

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

const (
	roundRho = differential.One / 100
	// budgetRoundCount exceeds the rounds of the longest history by two.
	budgetRoundCount = 8
)

func setBudget(settings *membership.Settings) {
	settings.Privacy = membership.PrivacyDifferential
	settings.PrivacyUnit = differential.Workstation
	settings.ClipNorm = 1
	settings.RoundRho = roundRho
	settings.MaxRho = budgetRoundCount * roundRho
	settings.NoiseSurvivorFraction = differential.One / 2
}

// account is an agent's disk, which survives the validators' loss, and the true number of its uploads.
type account struct {
	savedState  []byte
	uploadCount int
}

// loadAccountant restarts the agent of workstation.
func (consortium *consortium) loadAccountant(workstation *nodetest.Workstation) *submission.Accountant {
	account := &consortium.accounts[workstation.ID]
	save := func(state []byte) error {
		account.savedState = state
		return nil
	}
	accountant, err := submission.NewAccountant(submission.Accounting{Save: save, State: account.savedState})
	consortium.RequireNoError(err)
	return accountant
}

func (consortium *consortium) chargeUpdates(workstations []*nodetest.Workstation) {
	for _, workstation := range workstations {
		consortium.RequireNoError(consortium.loadAccountant(workstation).ChargeRound(workstation.Opening))
		account := &consortium.accounts[workstation.ID]
		account.uploadCount++
		if workstation.Opening.Settings.IsDifferential() && account.uploadCount > budgetRoundCount {
			consortium.t.Fatalf("workstation %d has masked %d updates, expected at most %d",
				workstation.ID, account.uploadCount, budgetRoundCount)
		}
	}
}

func (consortium *consortium) isRefusedByAccountant(workstation *nodetest.Workstation) bool {
	workstation.Prepare(workstation.Home)
	return consortium.loadAccountant(workstation).CheckRound(workstation.Opening) != nil
}

// requireChargedLog requires a charge for each round of the log whose uploads have closed. It returns the last sum.
func (recovery *recovery) requireChargedLog() (spentRho differential.Decimal, failedCount int) {
	founder := recovery.findFounder().Node
	for _, entry := range founder.GetLog().ReadEntries(0, founder.GetStatus().LogSize) {
		result, err := auditlog.ParseEntry[auditlog.RoundResult](entry, auditlog.TypeRoundResult)
		if err != nil {
			continue
		}
		// An abort is charged if the round's closure was lost.
		if result.Outcome != auditlog.OutcomeAborted || result.Budget.SpentRho > spentRho {
			spentRho += roundRho
		}
		if result.Outcome == auditlog.OutcomeFailed {
			failedCount++
		}
		if result.Budget.SpentRho != spentRho {
			recovery.t.Fatalf("the result is %s, expected spent_rho=%v", entry, spentRho)
		}
	}
	return spentRho, failedCount
}

// The restored ledger has lost the latest releases, so only the agents can keep the budget.
func TestNoRestoreRefundsTheBudget(t *testing.T) {
	t.Parallel()
	var lostReleaseCount, failedRoundCount int
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		recovery := runCase(t, 4, seed, setBudget)
		for {
			recovery.waitForOpenRound()
			if slices.ContainsFunc(recovery.listServedWorkstations(), recovery.isRefusedByAccountant) {
				break
			}
			recovery.runRound()
		}
		spentRho, failedCount := recovery.requireChargedLog()
		failedRoundCount += failedCount
		lostReleaseCount += budgetRoundCount - int(spentRho/roundRho)
	}
	t.Logf("the ledgers have lost %d releases, and %d rounds have failed", lostReleaseCount, failedRoundCount)
	if lostReleaseCount == 0 || failedRoundCount == 0 {
		t.Error("expected a lost release and a failed round")
	}
}

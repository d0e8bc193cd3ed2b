package agent

import (
	"fmt"
	"os"
	"testing"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

// The ledger does not know the agents' own budgets, so it treats a workstation without one as absent.
func TestTrainingPausesOnceAnAbortedRoundHasSpentTheAgentsBudgets(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const uploaderCount = 2
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout, func(settings *membership.Settings) {
			const roundRho = differential.One / 100
			settings.Privacy, settings.PrivacyUnit = membership.PrivacyDifferential, differential.Workstation
			settings.ClipNorm, settings.NormLimit, settings.NoiseSurvivorFraction = 1, 0, differential.One/2
			settings.RoundRho, settings.MaxRho = roundRho, 2*roundRho
		})
		for index := range hospitalCount {
			cluster.startAgent(index)
			if index < uploaderCount {
				cluster.startTrainer(index)
			} else {
				cluster.newSocketClient(index).requireTask(t, 1)
			}
		}
		if result := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Result; !result.IsAborted() {
			t.Fatalf("the result of round 1 is %+v, expected an abort", result)
		}
		for index := uploaderCount; index < hospitalCount; index++ {
			cluster.startTrainer(index)
		}
		if result := cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "").Result; !result.IsPublished {
			t.Fatalf("the result of round 2 is %+v, expected a release", result)
		}
		cluster.waitForLog(hospitalCount-1, "training is paused until a quorum approves")
		// This agent has paid for only one of the two rounds.
		budget, err := cluster.getDirectory(hospitalCount-1).RefreshBudget("default", nil)
		if err != nil || budget.RemainingRoundCount != 0 {
			t.Errorf("the budget of the paused study is %+v with error %v, expected no round", budget, err)
		}
	})
}

// Each agent starts with the record of uploads that the ledger lacks: without a credit, or lost in a quorum's restore.
func TestLedgerFollowsTheAgentsBudgets(t *testing.T) {
	for name, test := range map[string]struct{ spentRho, releasedRho, expectedRho differential.Decimal }{
		"uncredited uploads":     {3, 0, 0},
		"all releases are lost":  {3, 3, 3},
		"some releases are lost": {2, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const roundRho = differential.One / 100
				cluster := newTestCluster(t, 1, shortTimeout, shortTimeout, func(settings *membership.Settings) {
					settings.Privacy, settings.PrivacyUnit = membership.PrivacyDifferential, differential.Workstation
					settings.ClipNorm, settings.NormLimit, settings.NoiseSurvivorFraction = 1, 0, differential.One/2
					settings.RoundRho, settings.MaxRho = roundRho, 3*roundRho
				})
				state := fmt.Sprintf(`{"studies":{"default":{"privacy_unit":"workstation","spent_rho":"%v",`+
					`"released_rho":"%v"}},"total_rho":"%[1]v"}`, test.spentRho*roundRho, test.releasedRho*roundRho)
				for index := range hospitalCount {
					path := cluster.getDirectory(index).getAccountantPath()
					requireNoError(t, os.WriteFile(path, wire.AddChecksum([]byte(state)), 0o600))
					cluster.startAgent(index)
					cluster.startTrainer(index)
				}
				cluster.waitForLog(0, "training is paused until a quorum approves")
				overview, err := cluster.newOperator(0).GetOverview(t.Context())
				requireNoError(t, err)
				if actual := overview.SpentRho; actual != test.expectedRho*roundRho {
					t.Errorf("the ledger has spent_rho=%v, expected %v", actual, test.expectedRho*roundRho)
				}
			})
		})
	}
}

// The agent's last charge was under max_rho=0.08, an increase that the ledger has lost in a quorum's restore.
func TestRefreshedBudgetHasTheLimitOfTheCurrentTask(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const maxRho = 3 * differential.One / 100
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout, func(settings *membership.Settings) {
			settings.Privacy, settings.PrivacyUnit = membership.PrivacyDifferential, differential.Workstation
			settings.ClipNorm, settings.NormLimit, settings.NoiseSurvivorFraction = 1, 0, differential.One/2
			settings.RoundRho, settings.MaxRho = maxRho/3, maxRho
		})
		const state = `{"studies":{"default":{"privacy_unit":"workstation","spent_rho":"0.03","round_rho":"0.01",` +
			`"max_rho":"0.08","delta":1e-5}},"total_rho":"0.03"}`
		directory := cluster.getDirectory(0)
		requireNoError(t, os.WriteFile(directory.getAccountantPath(), wire.AddChecksum([]byte(state)), 0o600))
		cluster.startAgent(0)
		cluster.waitForRecord(0, 1, workstation.OutcomeRefused, "")
		actual, err := directory.RefreshBudget("default", nil)
		expected := differential.FormatEpsilon(maxRho, differential.DefaultDelta)
		if err != nil || actual.RemainingRoundCount != 0 || actual.MaxEpsilon != expected {
			t.Errorf("the budget is %+v with error %v, expected max_epsilon=%g and no round", actual, err, expected)
		}
	})
}

func TestRefreshedBudgetHasTheChargesThatNoRecordStates(t *testing.T) {
	directory := Directory(t.TempDir())
	state := `{"studies":{"lung":{"privacy_unit":"workstation","spent_rho":"0.02"},` +
		`"ages":{"privacy_unit":"patient","spent_rho":"0.01"}},"total_rho":"0.03"}`
	requireNoError(t, os.WriteFile(directory.getAccountantPath(), wire.AddChecksum([]byte(state)), 0o600))
	const delta = differential.DefaultDelta
	recorded := differential.FormatEpsilon(differential.One/100, delta)
	actual, err := directory.RefreshBudget("lung", &workstation.PrivacyBudget{
		Delta: delta, SpentEpsilon: recorded, TotalEpsilon: recorded, TotalUnit: "workstation",
	})
	expected := workstation.PrivacyBudget{
		Unit: "workstation", Delta: delta, SpentEpsilon: differential.FormatEpsilon(2*differential.One/100, delta),
		TotalEpsilon: differential.FormatEpsilon(9*differential.One/100, delta), TotalUnit: "patient",
	}
	if err != nil || *actual != expected {
		t.Errorf("the budget is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestBudgetIsStatedWithoutARecord(t *testing.T) {
	directory := Directory(t.TempDir())
	accountant, err := submission.NewAccountant(submission.Accounting{Save: func(state []byte) error {
		return os.WriteFile(directory.getAccountantPath(), state, 0o600)
	}})
	requireNoError(t, err)
	opening := &submission.Opening{}
	opening.Settings = membership.Settings{
		Privacy: membership.PrivacyDifferential, PrivacyUnit: differential.Patient, Delta: 1e-7,
		RoundRho: differential.One, MaxRho: 3 * differential.One,
	}
	requireNoError(t, accountant.ChargeRound(opening))
	spent := differential.FormatEpsilon(differential.One, 1e-7)
	expected := workstation.PrivacyBudget{
		Unit: "patient", Delta: 1e-7, SpentEpsilon: spent, TotalEpsilon: spent, TotalUnit: "patient",
		MaxEpsilon: differential.FormatEpsilon(3*differential.One, 1e-7), RemainingRoundCount: 2,
	}
	if actual, err := directory.RefreshBudget("default", nil); err != nil || actual == nil || *actual != expected {
		t.Errorf("the budget is %+v with error %v, expected %+v", actual, err, expected)
	}
	if actual, err := directory.RefreshBudget("lung", nil); err != nil || actual != nil {
		t.Errorf("the budget of another study is %+v with error %v, expected none", actual, err)
	}
}

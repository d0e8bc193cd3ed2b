package workstation

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// releaseAndRestart masks an update for an opening after edit, and returns the accounting of the next process.
func releaseAndRestart(t *testing.T, outcome string, edit func(*submission.Opening)) (config Accounting) {
	cluster := newCluster(t, 4, 1)
	config.Save = func(state []byte) error {
		config.State = state
		return nil
	}
	round := cluster.joinRound(1, cluster.newClient(0, Config{Accountant: requireValue(NewAccountant(config))}))[0]
	edit(round.opening)
	requireValue(round.MaskEncoded(func([]int32) {}))
	cluster.EndRound(outcome)
	requireValue(round.client.WaitForResult(t.Context(), 1))
	return config
}

func TestLostExactQueryAdmitsNoOtherCohort(t *testing.T) {
	setCohort := func(opening *submission.Opening, names ...string) *submission.Opening {
		opening.Terms = &membership.Terms{Plan: membership.Plan{Query: &membership.Query{Workstations: names}}}
		return opening
	}
	for outcome, isBound := range map[string]bool{
		auditlog.OutcomePublished: true, auditlog.OutcomeFailed: true, auditlog.OutcomeAborted: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			accountant := requireValue(newAccountant(releaseAndRestart(t, outcome, func(opening *submission.Opening) {
				setCohort(opening, "a", "b", "c", "d")
			})))
			sameErr := accountant.CheckRound(setCohort(&submission.Opening{}, "d", "c", "b", "a"))
			subsetErr := accountant.CheckRound(setCohort(&submission.Opening{}, "a", "b", "c"))
			if sameErr != nil || (subsetErr != nil) != isBound {
				t.Errorf("%s: the same cohort has error %v and a subset %v", outcome, sameErr, subsetErr)
			}
		})
	}
}

func TestRestartedWorkstationReportsItsVerifiedRelease(t *testing.T) {
	const roundRho = differential.One / 10
	opening := &submission.Opening{}
	opening.Settings = membership.Settings{
		Privacy: membership.PrivacyDifferential, PrivacyUnit: differential.Patient,
		RoundRho: roundRho, MaxRho: 9 * roundRho,
	}
	var config Accounting
	config.Save = func(state []byte) error {
		config.State = state
		return nil
	}
	accountant := requireValue(newAccountant(config))
	opening.SpentRho = 2 * roundRho
	requireValue(0, accountant.ChargeRound(opening)) // This round aborts.
	requireValue(0, accountant.ChargeRound(opening))
	requireValue(0, accountant.RecordRelease(opening, 1))
	opening.SpentRho = 0
	expected := protocol.BudgetReport{SpentRho: 4 * roundRho, ReleasedRho: 3 * roundRho}
	if report := requireValue(newAccountant(config)).GetReport(opening); report == nil || *report != expected {
		t.Errorf("the report is %+v, expected %+v", report, expected)
	}
}

func TestChargeThatIsNotSavedCostsNoBudget(t *testing.T) {
	opening := setBudget(&submission.Opening{}, 0)
	accountant := requireValue(newAccountant(Accounting{Save: func([]byte) error { return io.ErrShortWrite }}))
	if err := accountant.ChargeRound(opening); !errors.Is(err, io.ErrShortWrite) {
		t.Fatalf("ChargeRound has error %v, expected that of Save", err)
	}
	if _, total := accountant.GetBudget(opening); total.Rho != 0 || accountant.GetReport(opening) != nil {
		t.Errorf("the total is %v with the report %+v, expected 0 and none", total.Rho, accountant.GetReport(opening))
	}
}

func TestLostReleaseOfACohortAdmitsNoOtherWeight(t *testing.T) {
	setCohort := func(opening *submission.Opening) {
		opening.Settings.Privacy = membership.PrivacyCohort
		opening.Settings.Cohort = "a,b,c,d"
	}
	var config Accounting
	synctest.Test(t, func(t *testing.T) { config = releaseAndRestart(t, auditlog.OutcomePublished, setCohort) })
	for _, sampleCount := range []uint32{testSampleCount, testSampleCount - 1} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			client := cluster.newClient(0, Config{Accountant: requireValue(NewAccountant(config))})
			round := requireValue(client.WaitForRound(t.Context(), 1))
			if err := round.CheckIn(t.Context(), sampleCount); err != nil {
				t.Fatal(err)
			}
			cluster.SealRoster()
			requireValue(round.WaitForRoster(t.Context()))
			setCohort(round.opening)
			if _, err := round.MaskEncoded(func([]int32) {}); (err == nil) != (sampleCount == testSampleCount) {
				t.Errorf("the error with %d samples is %v, expected one only for another weight", sampleCount, err)
			}
		})
	}
}

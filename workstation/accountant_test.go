package workstation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

const testRoundRho = differential.One / 100

// setBudget allows 3 rounds.
func setBudget(opening *submission.Opening, spentRoundCount differential.Decimal) *submission.Opening {
	opening.Settings.Privacy = membership.PrivacyDifferential
	opening.Settings.PrivacyUnit = differential.Workstation
	opening.Settings.ClipNorm = 1
	opening.Settings.RoundRho = testRoundRho
	opening.Settings.MaxRho = 3 * testRoundRho
	opening.SpentRho = spentRoundCount * testRoundRho
	return opening
}

func newAccountant(config Accounting) (*submission.Accountant, error) {
	return submission.NewAccountant(submission.Accounting(config))
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

func TestNoRestartOrRestoredLedgerRefundsTheBudget(t *testing.T) {
	var config Accounting
	config.Save = func(state []byte) error {
		config.State = state
		return nil
	}
	// Each process sees a ledger that has spent nothing, as after aborts or a restore.
	chargeAfterRestart := func(spentRoundCount differential.Decimal) error {
		return requireValue(newAccountant(config)).ChargeRound(setBudget(&submission.Opening{}, spentRoundCount))
	}
	if err := errors.Join(chargeAfterRestart(0), chargeAfterRestart(0), chargeAfterRestart(0)); err != nil {
		t.Fatal(err)
	}
	requireErrorText(t, chargeAfterRestart(0), "0 rounds remain")

	config.State = nil // The disk is lost, and the ledger has the charges.
	if err := chargeAfterRestart(2); err != nil {
		t.Fatal(err)
	}
	requireErrorText(t, chargeAfterRestart(0), "0 rounds remain")

	for _, state := range [][]byte{{}, []byte("{}"), bytes.Replace(config.State, []byte("0.03"), []byte("0.01"), 1)} {
		_, err := newAccountant(Accounting{State: state})
		requireErrorText(t, err, "damaged")
	}
}

func TestLimitCoversAllStudies(t *testing.T) {
	config := Accounting{MaxEpsilon: differential.ComputeEpsilon(4*testRoundRho, differential.DefaultDelta)}
	config.Save = func(state []byte) error {
		config.State = state
		return nil
	}
	newOpening := func(study membership.StudyID) *submission.Opening {
		terms := &membership.Terms{Study: study, Plan: membership.Plan{Name: fmt.Sprint("study-", study)}}
		return setBudget(&submission.Opening{Opening: protocol.Opening{Terms: terms}}, 0)
	}
	chargeAfterRestart := func(study membership.StudyID, certifiedRho differential.Decimal) error {
		accountant := requireValue(newAccountant(config))
		accountant.AdoptTotal(newOpening(study), differential.Charges{TotalRho: certifiedRho})
		return accountant.ChargeRound(newOpening(study))
	}
	if err := errors.Join(chargeAfterRestart(1, 0), chargeAfterRestart(2, 0), chargeAfterRestart(1, 0),
		chargeAfterRestart(3, 3*testRoundRho)); err != nil {
		t.Fatal(err)
	}
	requireErrorText(t, chargeAfterRestart(2, 0), "0 rounds remain")
	requireErrorText(t, chargeAfterRestart(4, 0), "0 rounds remain")
	otherUnit := newOpening(4)
	otherUnit.Settings.PrivacyUnit = differential.Patient
	requireErrorText(t, requireValue(newAccountant(config)).CheckRound(otherUnit), "is for each workstation")

	// Without a limit, each study has its own budget and unit.
	unlimited := requireValue(newAccountant(Accounting{Save: config.Save, State: config.State}))
	if err := errors.Join(unlimited.ChargeRound(otherUnit), unlimited.ChargeRound(newOpening(1))); err != nil {
		t.Fatal(err)
	}
	requireErrorText(t, unlimited.ChargeRound(newOpening(1)), "0 rounds remain")

	config.State = nil // The key is in a new directory, and the roster states what other studies have cost.
	if err := chargeAfterRestart(5, 3*testRoundRho); err != nil {
		t.Fatal(err)
	}
	requireErrorText(t, chargeAfterRestart(6, 0), "0 rounds remain")
}

func TestLocalLimitsKeepTheWorkstationOut(t *testing.T) {
	save := func([]byte) error { return nil }
	opening := setBudget(&submission.Opening{}, 1)
	for expected, config := range map[string]Accounting{
		"needs a Config.Accountant with Save": {},
		"is for each patient":                 {Save: save, Unit: "patient"},
		"epsilon 0.546 of 0.7":                {Save: save, MaxEpsilon: 0.7},
	} {
		requireErrorText(t, requireValue(newAccountant(config)).CheckRound(opening), expected)
	}
	opening.Settings.Privacy = membership.PrivacyExact
	requireErrorText(t, requireValue(newAccountant(Accounting{MaxEpsilon: 1})).CheckRound(opening), "sets max_epsilon")
}

func TestNoUpdateLeavesWithoutNoiseAndASavedCharge(t *testing.T) {
	for _, saveErr := range []error{nil, errors.New("the disk is full")} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			saveCount := 0
			accountant := requireValue(NewAccountant(Accounting{Save: func([]byte) error {
				saveCount++
				return saveErr
			}}))
			client := cluster.newClient(0, Config{Accountant: accountant})
			round := requireValue(client.WaitForRound(t.Context(), 1))
			setBudget(round.opening, 0)
			if err := round.CheckIn(t.Context(), 1); err != nil {
				t.Fatal(err)
			}
			cluster.SealRoster(func(roster *protocol.Roster) {
				roster.ClipScale = 1 << differential.ScaleBits
				roster.NoiseVariances = slices.Repeat([]uint64{differential.MinVariance}, 4)
			})
			requireValue(round.WaitForRoster(t.Context()))
			requireValue(round.GetModel(t.Context()))
			_, err := round.MaskEncoded(func([]int32) {})
			requireErrorText(t, err, "adds no noise")
			update, err := round.Mask(trainModel(cluster.Model, 8))
			expectedCount := map[bool]uint64{true: 2, false: 3}[saveErr == nil]
			if budget := round.GetPrivacyBudget(); saveCount != 1 || budget.RemainingRoundCount != expectedCount ||
				(update == nil) != (saveErr != nil) {
				t.Errorf("%d saves leave the budget %+v, expected 1, %d rounds, and an update only if saved",
					saveCount, budget, expectedCount)
			}
			if saveErr != nil {
				requireErrorText(t, err, saveErr.Error())
			} else if err != nil || update.masked.IsClipped || len(update.normLevels) > 0 {
				t.Errorf("Mask has err=%v, expected an update that states neither its clipping nor its norm", err)
			}
		})
	}
}

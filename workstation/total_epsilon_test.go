package workstation

import (
	"testing"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func newUnitOpening(name string, unit differential.Unit) *submission.Opening {
	terms := &membership.Terms{Study: 1, Plan: membership.Plan{Name: name}}
	opening := setBudget(&submission.Opening{Opening: protocol.Opening{Terms: terms}}, 0)
	opening.Settings.PrivacyUnit = unit
	return opening
}

func TestTotalEpsilonHoldsForItsUnit(t *testing.T) {
	const patient, workstation = differential.Patient, differential.Workstation
	type units = []differential.Unit
	var none differential.Charges
	ofPatient := differential.NewCharges(patient, testRoundRho)
	ofWorkstation := differential.NewCharges(workstation, testRoundRho)
	earlierState := wire.AddChecksum([]byte(`{"studies":{"a":{"privacy_unit":"patient","spent_rho":"0.01"},` +
		`"b":{"privacy_unit":"workstation","spent_rho":"0.01"}},"total_rho":"0.02"}`))
	for name, test := range map[string]struct {
		state []byte
		// certified is what the ledger states before the first charge.
		certified          differential.Charges
		units              units
		expectedUnit       differential.Unit
		expectedRoundCount differential.Decimal
	}{
		"workstations":           {nil, none, units{workstation, workstation}, workstation, 2},
		"patients":               {nil, none, units{patient, patient}, patient, 2},
		"workstation, patient":   {nil, none, units{workstation, patient}, patient, 5},
		"patient, workstation":   {nil, none, units{patient, workstation}, patient, 5},
		"state of protocol 5":    {earlierState, ofWorkstation.Add(ofWorkstation), units{patient}, patient, 6},
		"lost patient":           {nil, ofPatient, units{patient}, patient, 2},
		"lost workstation":       {nil, ofWorkstation, units{patient}, patient, 5},
		"lost, of a second unit": {nil, ofPatient, units{workstation}, patient, 5},
	} {
		config := Accounting{State: test.state}
		config.Save = func(state []byte) error {
			config.State = state
			return nil
		}
		var opening *submission.Opening
		for index, unit := range test.units {
			opening = newUnitOpening(name[:index+2], unit)
			accountant := requireValue(newAccountant(config))
			accountant.AdoptTotal(opening, test.certified)
			if err := accountant.ChargeRound(opening); err != nil {
				t.Fatal(err)
			}
		}
		client := &Client{privacy: privacyRules{accountant: requireValue(newAccountant(config))}}
		budget := (&Task{client: client, opening: opening}).GetPrivacyBudget()
		expected := differential.FormatEpsilon(test.expectedRoundCount*testRoundRho, differential.DefaultDelta)
		if budget.TotalEpsilon != expected || budget.TotalUnit != string(test.expectedUnit) {
			t.Errorf("%s: the total is %g for each %s, expected %g for each %s",
				name, budget.TotalEpsilon, budget.TotalUnit, expected, test.expectedUnit)
		}
	}
}

func TestLimitConvertsTheChargesOfALostDisk(t *testing.T) {
	config := Accounting{
		MaxEpsilon: differential.ComputeEpsilon(4*testRoundRho, differential.DefaultDelta),
		Save:       func([]byte) error { return nil },
	}
	for expected, units := range map[string][2]differential.Unit{
		"0 rounds remain":     {differential.Workstation, differential.Patient},
		"is for each patient": {differential.Patient, differential.Workstation},
	} {
		accountant := requireValue(newAccountant(config))
		opening := newUnitOpening("lung", units[1])
		accountant.AdoptTotal(opening, differential.NewCharges(units[0], testRoundRho))
		requireErrorText(t, accountant.ChargeRound(opening), expected)
	}
}

func TestMissedRoundsHideNoLostChargeOfAnotherUnit(t *testing.T) {
	accountant := requireValue(newAccountant(Accounting{Save: func([]byte) error { return nil }}))
	opening := newUnitOpening("lung", differential.Patient)
	opening.SpentRho = 2 * testRoundRho
	accountant.AdoptTotal(opening, differential.NewCharges(differential.Workstation, testRoundRho))
	if _, total := accountant.GetBudget(opening); total.Rho != 6*testRoundRho {
		t.Errorf("the total is %+v, expected %v", total, 6*testRoundRho)
	}
}

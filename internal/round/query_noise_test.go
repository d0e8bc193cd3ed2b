package round_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func setQueryRho(query governance.Change, roundRho, maxRho string) governance.Change {
	query.Settings["round_rho"] = roundRho
	query.Settings["max_rho"] = maxRho
	return query
}

func TestQueryWithTooLittleNoiseIsRefused(t *testing.T) {
	const refusal = "would not hide one patient"
	for _, test := range []struct{ roundRho, maxRho, expected string }{
		{"0.5", "0.5", ""}, {"0.500000001", "0.500000001", refusal}, {"800", "800", refusal},
		{"0.01", "800", refusal}, // A vote could raise round_rho without new consents.
	} {
		ledger := newLungLedger(t, newExactSettings())
		query := setQueryRho(newQueryChange("voted", lungHospitals, true), test.roundRho, test.maxRho)
		ledger.requireOutcome(0, newProposal(query), test.expected)
		query = setQueryRho(newLeadQuery("ages", true), test.roundRho, test.maxRho)
		ledger.requireOutcome(0, governance.Action{Lead: &query}, test.expected)
	}
}

func TestQueryOfALeadHasAtLeastTheNoiseOfItsStudy(t *testing.T) {
	settings := newDifferentialSettings(1)
	settings["round_rho"] = "0.01"
	settings["max_rho"] = "0.1"
	ledger := newLungLedger(t, settings)
	ledger.requireOutcome(0, governance.Action{Lead: new(setQueryRho(newLeadQuery("ages", true), "0.1", "0.11"))},
		"expected at most the 0.1 of the study")
	ledger.requireOutcome(0, governance.Action{Lead: new(setQueryRho(newLeadQuery("ages", true), "0.1", "0.1"))}, "")
}

func TestLeadCannotAverageTheNoiseAway(t *testing.T) {
	ledger := newLungLedger(t, newExactSettings())
	for _, name := range []string{"first", "second"} {
		ledger.requireOutcome(0, governance.Action{Lead: new(setQueryRho(newLeadQuery(name, true), "0.3", "0.3"))}, "")
	}
	ledger.endForChange()
	requireEqual(t, "the number of studies", len(ledger.Membership.Studies), 2)
	ledger.requireOutcome(0, governance.Action{Lead: new(setQueryRho(newLeadQuery("second", true), "0.3", "0.3"))},
		"max_rho=0.6 together")
	ledger.requireOutcome(0, governance.Action{Lead: new(setQueryRho(newLeadQuery("second", true), "0.2", "0.2"))}, "")
}

func TestRosterStatesTheChargesOfEachUnit(t *testing.T) {
	settings := newDifferentialSettings(3)
	settings["privacy_unit"] = "workstation"
	ledger := newLungLedger(t, settings)
	ledger.publishRound(1)
	ledger.publishRound(ledger.startStudy(newQueryChange("ages", lungHospitals, true)))
	ledger.sealFullRoster()
	expected := differential.Charges{TotalRho: 5 * differential.One / 4, PatientRho: differential.One / 4}
	requireEqual(t, "the charges", ledger.Roster.GetCharges(0), expected)
}

func TestOnlyEnoughNoiseHidesAnUpdateAmongLightOnes(t *testing.T) {
	for roundRho, isAborted := range map[string]bool{"0.5": false, "1": true} {
		settings := newDifferentialSettings(3)
		settings["round_rho"] = roundRho
		settings["noise_survivor_fraction"] = "0.1"
		ledger := newStudyLedger(t, 7, 0, 1)
		ledger.startStudy(newStudyChange("lung", []int{0, 1, 2, 3, 4, 5, 6}, settings))
		ledger.checkIn(func(workstation *membership.Workstation) uint32 {
			if workstation.Hospital < "h4" {
				return 10_000
			}
			return 1
		})
		ledger.sendNotices(protocol.PayloadRosterNotice)
		requireEqual(t, "the abort with round_rho="+roundRho,
			strings.Contains(ledger.closeUploads("h1", "h2", "h3"), "of the largest weight"), isAborted)
	}
}

package audit

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
)

// budgetRound states the budget at the opening and the end of a round, in multiples of round_rho.
type budgetRound struct {
	outcome                   string
	opened, ended, roundLimit differential.Decimal
}

// writeBudgetLog starts from a genesis file whose epsilon of 1 lasts 2 rounds.
func writeBudgetLog(rounds []budgetRound) *testLog {
	const roundRho = 15_278_297
	genesis := newTestGenesis(3)
	genesis.parsed.Version = membership.GenesisVersion
	settings := &genesis.parsed.Membership.Settings
	settings.Privacy = membership.PrivacyDifferential
	settings.PrivacyUnit = differential.Patient
	settings.RoundRho = roundRho
	settings.MaxRho = 2 * roundRho
	log := newTestLog(genesis)
	log.entries = log.entries[:1]
	log.domain.Round = 0
	openRound := func(spentCount, roundLimit differential.Decimal) *differential.Budget {
		log.domain.Round++
		budget := settings.GetBudget(spentCount * roundRho)
		budget.MaxRho = roundLimit * roundRho
		log.appendEntry(auditlog.RoundOpen{
			Header: log.newHeader(auditlog.TypeRoundOpen), Epoch: log.domain.Epoch, Budget: budget, Delta: "1e-05",
		})
		return budget
	}
	for _, round := range rounds {
		budget := openRound(round.opened, round.roundLimit)
		budget.SpentRho = round.ended * roundRho
		log.appendEntry(auditlog.Roster{
			Header: log.newHeader(auditlog.TypeRoster), WorkstationCount: 3, NoiseCoverage: 2 * differential.One,
		})
		for index := range 3 {
			name := getWorkstationName(index)
			contribution := log.newContribution(name, getHospitalName(index), deriveKey(name))
			contribution.HospitalRosterCount = 1
			log.appendEntry(contribution)
		}
		log.appendEntry(auditlog.RoundResult{
			ContributionCount: 3, SampleCount: 3 * testSampleCount,
			Header: log.newHeader(auditlog.TypeRoundResult), Outcome: round.outcome, Budget: budget,
		})
	}
	openRound(rounds[len(rounds)-1].ended, 2)
	return log
}

func TestEpsilonIncludesTheReleasesThatARestoreHasLost(t *testing.T) {
	const roundRho = 15_278_297
	verify := func(hasRoster bool, lostRho differential.Decimal) (*Report, error) {
		log := writeBudgetLog([]budgetRound{{auditlog.OutcomePublished, 0, 1, 2}})
		if hasRoster {
			log.appendEntry(auditlog.Roster{Header: log.newHeader(auditlog.TypeRoster), WorkstationCount: 3})
		}
		log.appendEntry(auditlog.RoundResult{
			DropoutCount: map[bool]int{true: 3}[hasRoster],
			Header:       log.newHeader(auditlog.TypeRoundResult), Outcome: auditlog.OutcomeAborted, LostRho: lostRho,
			Budget: log.genesis.parsed.Membership.Settings.GetBudget(2 * roundRho),
		})
		return Verify(t.Context(), log.genesis, log.writeDirectory(t))
	}
	report, err := verify(false, roundRho)
	requireSuccess(t, err)
	if report.Privacy.Epsilon != 1 {
		t.Errorf("epsilon is %v, expected 1", report.Privacy.Epsilon)
	}
	_, err = verify(false, roundRho/2)
	requireError(t, err, ErrTampered, "spent_rho")
	_, err = verify(true, roundRho)
	requireError(t, err, ErrTampered, "lost_rho")
}

func TestEpsilonIsRecomputedFromTheLog(t *testing.T) {
	const published, failed, aborted = auditlog.OutcomePublished, auditlog.OutcomeFailed, auditlog.OutcomeAborted
	log := writeBudgetLog([]budgetRound{{failed, 0, 1, 2}, {aborted, 1, 1, 2}, {aborted, 1, 2, 2}})
	report, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	expected := PrivacyReport{Unit: "patient", SpentRho: 0.030556594, Epsilon: 1, Delta: 1e-5}
	if *report.Privacy != expected {
		t.Errorf("the report is %+v, expected %+v", report.Privacy, expected)
	}
	for expectedError, rounds := range map[string][]budgetRound{
		"a release beyond the privacy budget": {{published, 0, 1, 2}, {failed, 1, 2, 2}, {published, 2, 2, 2}},
		"round 1 ends with spent_rho=0,":      {{published, 0, 0, 2}},
		"round 2 ends with spent_rho=0,":      {{published, 0, 1, 2}, {aborted, 1, 0, 2}},
		"round 2 opens with":                  {{published, 0, 1, 2}, {published, 0, 1, 2}},
		"without a vote":                      {{published, 0, 1, 3}},
	} {
		log := writeBudgetLog(rounds)
		_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
		requireError(t, err, ErrTampered, expectedError)
	}
}

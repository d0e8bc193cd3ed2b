package simulation_test

import (
	"flag"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/simulation"
)

var (
	poisonedRoundCount    = flag.Uint64("poisoned-rounds", 26, "rounds of TestSkippedRoundsStayWithinTheBound")
	poisonedHospitalCount = flag.Int("poisoned-hospitals", 7, "hospitals of TestSkippedRoundsStayWithinTheBound")
)

// newPoisonedSchedule has f malicious hospitals, and honest agents that restart at each step of an answer.
func newPoisonedSchedule(hospitalCount int, roundCount uint64, tactics ...simulation.Tactic) *simulation.Schedule {
	schedule := simulation.NewSchedule(1, hospitalCount)
	schedule.RoundCount = roundCount
	schedule.Tactics = tactics
	schedule.RestartsAgents = true
	for index := range identity.GetFaultLimit(hospitalCount) {
		schedule.Hospitals[index].IsMalicious = true
	}
	return schedule
}

func TestEachTacticNamesAMaliciousHospital(t *testing.T) {
	t.Parallel()
	for tactic, expectedIncident := range map[simulation.Tactic]string{
		simulation.TacticSilence:       "verdicts for missing_answers",
		simulation.TacticFalseUpdate:   "verdicts for sketch_mismatch",
		simulation.TacticBlameNeighbor: "verdicts for false_edge",
		simulation.TacticSharedEdge:    "verdicts for sketch_mismatch",
	} {
		t.Run(string(tactic), func(t *testing.T) {
			t.Parallel()
			result := runPoisonedSchedule(t, newPoisonedSchedule(7, 4, tactic))
			for _, incident := range []string{expectedIncident, "source " + string(tactic), "agent restarts"} {
				if result.Counts[incident] == 0 {
					t.Errorf("count of %q is 0, expected more", incident)
				}
			}
		})
	}
}

func TestSkippedRoundsStayWithinTheBound(t *testing.T) {
	t.Parallel()
	for name, tactics := range map[string][]simulation.Tactic{
		"late refutations": {simulation.TacticLateRefutation},
		"all tactics": {
			simulation.TacticSilence, simulation.TacticFalseUpdate, simulation.TacticBlameNeighbor,
			simulation.TacticSharedEdge, simulation.TacticLateRefutation,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule := newPoisonedSchedule(*poisonedHospitalCount, *poisonedRoundCount, tactics...)
			result := runPoisonedSchedule(t, schedule)
			requireCount(t, result, "rounds published", int(*poisonedRoundCount))
			for _, incident := range []string{"rounds skipped", "verdicts guilty", "enrollments with a new key"} {
				if result.Counts[incident] == 0 {
					t.Errorf("count of %q is 0, expected more", incident)
				}
			}
			t.Log(result.Counts)
		})
	}
}

// The accomplice takes strikes until it is kept off, and then the source takes its own.
func TestSilentAccompliceKeepsSkippedRoundsWithinTheBound(t *testing.T) {
	t.Parallel()
	const roundCount = 16
	result := runPoisonedSchedule(t, newPoisonedSchedule(7, roundCount, simulation.TacticSilentAccomplice))
	requireCount(t, result, "rounds published", roundCount)
	requireCount(t, result, "verdicts guilty", 0)
	requireCount(t, result, "verdicts overdue", result.Counts["rounds skipped"])
	if incident := "source " + string(simulation.TacticSilentAccomplice); result.Counts[incident] == 0 {
		t.Errorf("count of %q is 0, expected more", incident)
	}
	t.Log(result.Counts)
}

// The ledger cannot tell this case from the previous one, so the bound of 4f = 4 does not apply.
func TestFalseEdgeToAnOfflineWorkstationConvictsNoHonestHospital(t *testing.T) {
	t.Parallel()
	const roundCount = 6
	schedule := newPoisonedSchedule(4, roundCount, simulation.TacticOfflineNeighbor)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].WorkstationCount = 4
	}
	result := runPoisonedSchedule(t, schedule)
	requireCount(t, result, "rounds skipped", roundCount)
	requireCount(t, result, "verdicts guilty", 0)
	requireCount(t, result, "verdicts overdue", result.Counts["honest strikes"])
	t.Log(result.Counts)
}

// The source hides behind that workstation until it is off rosters, and then takes its own strikes.
func TestOneLostWorkstationAddsTwoSkippedRounds(t *testing.T) {
	t.Parallel()
	const roundCount = 10
	schedule := newPoisonedSchedule(4, roundCount, simulation.TacticLostNeighbor)
	for index := range schedule.Hospitals {
		schedule.Hospitals[index].WorkstationCount = 3
	}
	result := runPoisonedSchedule(t, schedule)
	requireCount(t, result, "rounds published", roundCount)
	requireCount(t, result, "honest strikes", 2)
	requireCount(t, result, "rounds skipped", 2+4)
}

func TestSamplingCatchesAnUpdateBelowTheTrigger(t *testing.T) {
	t.Parallel()
	schedule := newPoisonedSchedule(4, 24, simulation.TacticBelowTrigger)
	schedule.Settings.InvestigationInterval = 4
	result := runPoisonedSchedule(t, schedule)
	requireCount(t, result, "verdicts guilty", 1)
	requireCount(t, result, "investigations skipped", 0)
	requireCount(t, result, "investigations over_budget", 0)
}

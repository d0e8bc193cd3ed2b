package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

// sweepSchedules requires that the first seeds pass with 4 validators, and that each of incidents occurs.
func sweepSchedules(t *testing.T, seedCount uint64, adjust func(*simulation.Schedule), incidents ...string) {
	t.Helper()
	t.Parallel()
	generate := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateSchedule(seed, validatorCount)
		adjust(schedule)
		return schedule
	}
	counts := simulation.Sweep(generate, 1, seedCount, []int{4}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	for _, incident := range incidents {
		if counts[incident] == 0 {
			t.Errorf("count of %q is 0 in %d schedules, expected more", incident, seedCount)
		}
	}
}

func sweepPolicy(t *testing.T, policyCase simulation.PolicyCase, seedCount uint64, incidents ...string) {
	t.Helper()
	sweepSchedules(t, seedCount, func(schedule *simulation.Schedule) { schedule.DrawPolicy(policyCase) }, incidents...)
}

func TestExhaustedBudgetsUnderGeneratedFaults(t *testing.T) {
	sweepPolicy(t, simulation.CaseDifferential, 10, "budget: rounds paused by the ledger", "budget: agent disks lost",
		"budget: rounds refused by an agent's accountant", "policy: check-ins against a refusal",
		"model rollbacks")
}

func TestCohortUnderGeneratedFaults(t *testing.T) {
	sweepPolicy(t, simulation.CaseCohort, 4, "cohort: later releases")
}

func TestRefusalsUnderGeneratedFaults(t *testing.T) {
	sweepPolicy(t, simulation.CaseRefusal, 4, "policy: acceptances", "policy: rounds refused by workstations")
}

func TestRepeatedRoundsUnderGeneratedFaults(t *testing.T) {
	sweepPolicy(t, simulation.CaseRepeats, 4, "rounds repeated", "rounds published")
}

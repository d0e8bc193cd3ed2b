package simulation_test

import (
	"flag"
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

var budgetSeedCount = flag.Uint64("budget-seeds", 2, "the number of schedules with a privacy budget")

func TestNoFaultRefundsThePrivacyBudget(t *testing.T) {
	t.Parallel()
	for seed := range *budgetSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			schedule := simulation.GenerateMetricSchedule(seed, 4)
			schedule.SpendBudget()
			if counts := runSchedule(t, schedule).Counts; counts["budgets checked"] == 0 {
				t.Errorf("the counts are %v, expected a checked budget", counts)
			}
		})
	}
}

func TestSkipAndRollbackRefundNoPrivacyBudget(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.RoundCount = 8
	schedule.Hospitals[0].IsMalicious = true
	schedule.RollsBackModel = true
	schedule.SpendBudget()
	result := runSchedule(t, schedule)
	if result.Counts["rounds skipped"] == 0 || result.Counts["model rollbacks"] == 0 {
		t.Errorf("the counts are %v, expected a skipped round and a rollback", result.Counts)
	}
	if _, err := result.Log.ComputeStatement(); err != nil {
		t.Error(err)
	}
}

package simulation_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/simulation"
)

// Validators 5 and 6 are one flooder of each kind: with invalid messages, and with valid ones only.
func TestCostlyMessagesCostNoCredit(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			schedule := simulation.NewSchedule(seed, 7)
			schedule.RoundCount = 3
			for index := 5; index < 7; index++ {
				schedule.Hospitals[index].Behaviors = []scenario.ValidatorFaultKind{scenario.Flood}
				schedule.Hospitals[index].WorkstationCount = 0
			}
			result := runSchedule(t, schedule)
			requireCount(t, result, "rounds published", 3)
			requireCount(t, result, "receipts", 3*5)
			for _, incident := range []string{"snapshots served", "log segments served", "artifacts served"} {
				if result.Counts[incident] == 0 {
					t.Errorf("count of %q is 0, expected answers to the flood's requests", incident)
				}
			}
		})
	}
}

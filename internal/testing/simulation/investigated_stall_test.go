package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestInvestigatedRoundsEndDespiteStallsAndRestarts(t *testing.T) {
	t.Parallel()
	generateSchedule := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateStallSchedule(seed, validatorCount)
		schedule.Settings.InvestigationInterval = 1
		return schedule
	}
	simulation.Sweep(generateSchedule, 1, 6, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
}

package simulation_test

import (
	"flag"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/testing/simulation"
)

var optimizerSeedCount = flag.Uint64("optimizer-seeds", 8, "seeds of TestOptimizerStateSurvivesGeneratedFaults")

// A validator cannot vote without the state of the previous step, so it must keep or fetch that like the model.
func TestOptimizerStateSurvivesGeneratedFaults(t *testing.T) {
	t.Parallel()
	generateSchedule := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateSchedule(seed, validatorCount)
		schedule.Settings.ServerOptimizer = string(model.FedAdam)
		schedule.RoundCount++
		return schedule
	}
	counts := simulation.Sweep(generateSchedule, 1, *optimizerSeedCount, []int{4}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	if stepCount := counts["optimizer steps"]; stepCount <= counts["schedules"] {
		t.Errorf("%d schedules have %d optimizer steps, expected more", counts["schedules"], stepCount)
	}
}

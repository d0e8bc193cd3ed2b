package simulation_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/simulation"
)

// generateChainSchedule adds long chains to a generated schedule, and to half of them a crash between two batches.
func generateChainSchedule(seed uint64, validatorCount int) *simulation.Schedule {
	schedule := simulation.GenerateSchedule(seed, validatorCount)
	random := rand.New(rand.NewPCG(seed, 3))
	schedule.Settings.MaxBatchSize = 1 + random.IntN(2)
	for index := range validatorCount {
		schedule.Hospitals[index].WorkstationCount = 4
	}
	if seed%2 == 0 {
		schedule.Faults = append(schedule.Faults, simulation.Fault{
			Kind: simulation.FaultCrash, Round: 1, Phase: protocol.PhaseSubmit,
			Delay: time.Duration(random.IntN(800)) * time.Millisecond, Duration: 100 * time.Millisecond,
			Targets: []int{random.IntN(validatorCount)},
		})
	}
	return schedule
}

func TestGeneratedChainSchedules(t *testing.T) {
	t.Parallel()
	counts := simulation.Sweep(generateChainSchedule, 1, 12, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	for _, incident := range []string{"rounds published", "child batches", "repair responses", "crashes"} {
		if counts[incident] == 0 {
			t.Errorf("count of %q is 0 in %d schedules, expected more", incident, counts["schedules"])
		}
	}
}

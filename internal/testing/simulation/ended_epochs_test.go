package simulation_test

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/simulation"
)

// Run itself requires one log, no halted validator and no accepted forgery.
func TestGrowingConsortiumRefusesEndedEpochs(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			schedule := simulation.GenerateGrowthSchedule(seed, 4)
			result := runSchedule(t, schedule)
			requireCount(t, result, "changes: "+string(governance.AddHospital), len(schedule.Changes))
			if result.Counts["forged histories"] == 0 || result.Counts["forged openings"] == 0 {
				t.Errorf("counts are %v, expected forged histories and openings", result.Counts)
			}
		})
	}
}

func TestOnlyTheForgersWorkstationIsPromisedNoCredit(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.RoundCount = 1
	schedule.Hospitals[3].ForgesHistories = true
	requireCount(t, runSchedule(t, schedule), "promised credits", 3)
}

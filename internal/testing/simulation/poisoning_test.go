package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestRoundWithGarbageIsSkipped(t *testing.T) {
	t.Parallel()
	schedule := simulation.NewSchedule(1, 4)
	schedule.RoundCount = 1
	schedule.Hospitals[0].IsMalicious = true
	requireCount(t, runSchedule(t, schedule), "rounds skipped", 1)
}

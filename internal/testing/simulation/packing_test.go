package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestPackedRoundsUnderGeneratedFaults(t *testing.T) {
	t.Parallel()
	appliedCount := 0
	for seed := range uint64(3) {
		schedule := simulation.GenerateShortSchedule(seed, 4)
		schedule.PackUpdates()
		appliedCount += runSchedule(t, schedule).Counts["packed rounds applied"]
	}
	if appliedCount == 0 {
		t.Error("no packed round was applied")
	}
}

// The schedules' own checks require the exact aggregate with its carries, and that only one mask layer is packed.
func TestOverflowingDigitsAreBoundedByTheNormTest(t *testing.T) {
	t.Parallel()
	appliedCount := 0
	for seed := range uint64(4) {
		schedule := simulation.NewSchedule(seed, 4)
		schedule.RoundCount = 5
		schedule.Hospitals[0].IsMalicious = true
		schedule.PackUpdates()
		result := runSchedule(t, schedule)
		if result.Counts["overflowing digits"] == 0 || result.Counts["rounds skipped"] == 0 {
			t.Errorf("seed %d: the counts are %v, expected overflowing digits and a skipped round", seed, result.Counts)
		}
		appliedCount += result.Counts["packed rounds applied"]
		if _, err := result.Log.ComputeStatement(); err != nil {
			t.Error(err)
		}
	}
	if appliedCount == 0 {
		t.Error("no round with a carry was applied")
	}
}

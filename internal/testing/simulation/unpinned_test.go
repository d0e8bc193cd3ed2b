package simulation_test

import (
	"flag"
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

var unpinnedSeedCount = flag.Uint64("unpinned-seeds", 3, "seeds of each kind of schedule with unpinned workstations")

// In a schedule without timed faults, a workstation that is promised a credit usually reaches only its own hospital, so
// that no failover hides a fault of its gateway. Here it may fail over, so that a failover that costs credit shows.
func TestUnpinnedWorkstationsKeepTheirPromisedCredit(t *testing.T) {
	for name, generatePinned := range map[string]func(uint64, int) *simulation.Schedule{
		"validators": simulation.GenerateSchedule,
		"standbys":   simulation.GenerateStandbySchedule,
		"members":    simulation.GenerateMemberSchedule,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			generate := func(seed uint64, validatorCount int) *simulation.Schedule {
				schedule := generatePinned(seed, validatorCount)
				schedule.Faults = nil
				schedule.UsesClientTimeouts = true
				return schedule
			}
			counts := simulation.Sweep(generate, 1, *unpinnedSeedCount, []int{4, 7}, 2, func(result simulation.Result) {
				if result.Err != nil {
					t.Error(result.Err)
				}
			})
			t.Logf("%d schedules, %d promised credits, %d remote uploads",
				counts["schedules"], counts["promised credits"], counts["failover: remote uploads"])
			if counts["promised credits"] == 0 {
				t.Errorf("no credit was promised in %d schedules", counts["schedules"])
			}
		})
	}
}

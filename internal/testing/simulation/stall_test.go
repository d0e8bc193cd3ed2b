package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestGeneratedStallSchedules(t *testing.T) {
	t.Parallel()
	counts := simulation.Sweep(simulation.GenerateStallSchedule, 1, 12, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	for _, incident := range []string{
		"rounds published", "quotas spent early", "log: invalid payload", "crashes", "withheld countersignatures",
	} {
		if counts[incident] == 0 {
			t.Errorf("count of %q is 0 in %d schedules, expected more", incident, counts["schedules"])
		}
	}
}

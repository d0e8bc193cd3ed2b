package simulation_test

import (
	"runtime"
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestGeneratedMemberSchedules(t *testing.T) {
	const seedCount = 12
	report := func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
	workerCount := min(runtime.GOMAXPROCS(0), 8)
	counts := simulation.Sweep(simulation.GenerateMemberSchedule, 1, seedCount, []int{4}, workerCount, report)
	for _, incident := range []string{"promised credits of members", "floods by members", "models served by members"} {
		if counts[incident] == 0 {
			t.Errorf("%d schedules had no %s", counts["schedules"], incident)
		}
	}
}

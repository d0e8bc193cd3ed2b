package simulation_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/simulation"
)

// The restarting validators announce work for their missing workstations, so hospital 1 treats its slow ones as an
// overload. The close needs its notice.
func TestRoundEndsAfterAnOverloadPauseBesideRestartingValidators(t *testing.T) {
	t.Parallel()
	maxSeconds := 0
	for seed := range uint64(3) {
		schedule := simulation.NewSchedule(seed, 4)
		schedule.InvestigateEveryRound()
		schedule.RoundCount = 1
		schedule.WorkstationFaultRate = 1
		schedule.Hospitals[0].Stall = simulation.StallWithheldNotices
		schedule.Hospitals[1].WorkstationCount = 6
		schedule.Hospitals[1].CountersignInterval = 3 * time.Second
		for index, interval := range []time.Duration{2 * time.Second, 3900 * time.Millisecond} {
			schedule.Hospitals[2+index].WorkstationCount = 6
			schedule.Hospitals[2+index].RestartInterval = interval
		}
		maxSeconds = max(maxSeconds, runSchedule(t, schedule).Counts["virtual seconds"])
	}
	if maxSeconds < 70 {
		t.Errorf("maxSeconds=%d, expected at least 70 with the pause", maxSeconds)
	}
}

package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func generateSampledSchedule(seed uint64, validatorCount int) *simulation.Schedule {
	schedule := simulation.GenerateSchedule(seed, validatorCount)
	schedule.InvestigateEveryRound()
	return schedule
}

func TestInvestigationsUnderGeneratedFaultsConvictNobody(t *testing.T) {
	t.Parallel()
	counts := simulation.Sweep(generateSampledSchedule, 1, 6, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	if counts["clearances"] == 0 || counts["verdicts guilty"] != 0 {
		t.Errorf("%d hospitals are cleared and %d guilty, expected some and none",
			counts["clearances"], counts["verdicts guilty"])
	}
}

// One validator is down, and another sends heartbeats for 3 s before it has joined, so nothing can be ordered.
func TestAnswerTimerPausesWhileTheQuorumNeedsAJoiningValidator(t *testing.T) {
	t.Parallel()
	result := runSchedule(t, generateSampledSchedule(4830, 4))
	requireCount(t, result, "verdicts overdue", 0)
}

package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

func TestInvestigatedRoundsEndDespiteStallsAndRestarts(t *testing.T) {
	t.Parallel()
	generateSchedule := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateStallSchedule(seed, validatorCount)
		schedule.InvestigateEveryRound()
		return schedule
	}
	simulation.Sweep(generateSchedule, 1, 6, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
}

// Two faulty leaders order their quotas while honest validators restart, so blocks are abandoned and proposed again.
func TestSpentQuotasKeepTheStoreWithinItsBound(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateStallSchedule(478, 7)
	schedule.Settings.InvestigationInterval = 1
	if count := runSchedule(t, schedule).Counts["quotas spent early"]; count < 2 {
		t.Errorf("%d quotas were spent early, expected at least 2", count)
	}
}

// On slow links, validator 3 votes for several blocks of quota payloads that lose their heights to other blocks.
func TestAbandonedBlocksKeepTheStoreWithinItsBound(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateStallSchedule(9112816, 4)
	schedule.InvestigateEveryRound()
	schedule.DrawLinkRates()
	if count := runSchedule(t, schedule).Counts["quotas spent early"]; count < 2 {
		t.Errorf("%d quotas were spent early, expected at least 2", count)
	}
}

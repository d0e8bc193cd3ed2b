package simulation_test

import (
	"testing"

	"tavora.example/fedledger/internal/testing/simulation"
)

// In this schedule, 2 of 7 validators withhold their notices, and 4 others restart every 2 to 2.7 s.
func TestGracePeriodEndsWhileMostValidatorsKeepRestarting(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateStallSchedule(9101395, 7)
	schedule.InvestigateEveryRound()
	schedule.DrawLinkRates()
	runSchedule(t, schedule)
}

// In this schedule, acceptances wait for an idle timeout of 2 s, and 2 of 4 validators restart every 2 s.
func TestIdleRoundEndsWhileValidatorsKeepRestarting(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateStallSchedule(54000800, 4)
	schedule.DrawPolicy(simulation.CaseDifferential)
	runSchedule(t, schedule)
}

package simulation_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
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

// In this schedule, 1 of 4 validators withholds its notices, and 2 others restart every 2.7 s in a round without a
// check-in.
func TestGracePeriodThatPeersHaveStatedOutlastsRestarts(t *testing.T) {
	t.Parallel()
	schedule := simulation.GenerateStallSchedule(83000218, 4)
	schedule.DrawStudies()
	err := simulation.Run(schedule, nil).Err
	if err != nil && !strings.Contains(err.Error(), "no progress") {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "a timer that adopts a due time before its start saves no time limit",
		func() error { return err })
}

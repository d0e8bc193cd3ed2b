package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestRoundWithTooFewEnrolledWorkstationsLastsAPeriod(t *testing.T) {
	for _, period := range []time.Duration{0, time.Minute} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
				settings.RoundPeriod = membership.Duration(period)
			})
			getRoundAfter := func(delay time.Duration) uint64 {
				cluster.RunFor(delay)
				return cluster.Validators[0].Node.GetStatus().Round
			}
			cluster.Validators[2].SubmitAction(&governance.Action{Revoke: []string{"workstation-2"}})
			cluster.Validators[3].SubmitAction(&governance.Action{Revoke: []string{"workstation-3"}})
			first := getRoundAfter(2 * time.Second)
			cluster.CheckIn(cluster.Workstations[:2]...)
			if actual := getRoundAfter(max(period, nodetest.PhaseTimeout) - 3*time.Second); actual != first {
				t.Fatalf("round %d is open before the period's end, expected %d", actual, first)
			}
			if actual := getRoundAfter(4 * time.Second); actual != first+1 {
				t.Fatalf("round %d is open after the period's end, expected %d", actual, first+1)
			}
			cluster.CheckIn(cluster.Workstations[:2]...)
			cluster.Validators[1].SubmitAction(&governance.Action{Revoke: []string{"workstation-1"}})
			if actual := getRoundAfter(time.Second); actual != first+2 {
				t.Fatalf("round %d is open 1 s after a change, expected %d", actual, first+2)
			}
		})
	}
}

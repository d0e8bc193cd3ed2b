package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestGatewayWithAWrongClockStatesNoLateDeadline(t *testing.T) {
	const period = time.Minute
	for _, offset := range []time.Duration{-8 * time.Second, -time.Hour, 8 * time.Second} {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			cluster := nodetest.NewCluster(t, 4, 2, func(settings *membership.Settings) {
				settings.RoundPeriod = membership.Duration(period)
			})
			own := cluster.Workstations[0]
			own.Home.ClockOffset = offset
			restartValidator(cluster, own.Home.Index)
			cluster.RunFor(15 * time.Second)
			cluster.CheckIn(cluster.Workstations[:7]...)
			// The request waits at the gateway, as a workstation's does, and is answered at the first opportunity.
			var roster *protocol.Response
			var deadline time.Time
			nodetest.OpenSession(own.Home.Core, own.Key.GetPublicKey()).HandleRequest(
				&protocol.Request{Operation: protocol.GetRoster, Round: 1}, func(response *protocol.Response) {
					roster = response
					deadline = cluster.GetTime().Add(response.Remaining)
				})
			cluster.CheckIn(cluster.Workstations[7])
			sealedAt := cluster.GetTime()
			cluster.WaitUntil("the roster", func() bool { return roster != nil })
			if delay := cluster.GetTime().Sub(sealedAt); delay > time.Second {
				t.Errorf("the roster took %v, expected at most 1s", delay)
			}
			cluster.RequireNoError(own.Mask(roster))
			cluster.RunFor(deadline.Sub(cluster.GetTime()) - 200*time.Millisecond)
			cluster.Upload(own)
		})
	}
}

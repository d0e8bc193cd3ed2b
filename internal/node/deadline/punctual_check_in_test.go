package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

const slowIndex = 3

// The check-in is punctual, but the heartbeat that announces it arrives after the other validators' deadlines.
func TestRosterWaitsForAnAnnouncementInTransit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	punctual := cluster.Workstations[slowIndex]
	cluster.CheckIn(cluster.Workstations[:slowIndex]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == slowIndex {
			envelope.Delay = time.Second
		}
	}
	cluster.RunFor(nodetest.PhaseTimeout - 500*time.Millisecond)
	cluster.CheckIn(punctual)
}

// Aborted rounds end without the data of any gateway, so one that lags is still in the last of them when the next
// opens. It counts as ready for 5 s after a heartbeat has shown that, which can outlast a short check-in phase.
func TestRosterWaitsForACheckInAtAGatewayInThePreviousRound(t *testing.T) {
	t.Parallel()
	const checkInTimeout = 6 * time.Second
	cluster := nodetest.NewCluster(t, 4, 1, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(checkInTimeout)
	})
	waitForRound := func(round uint64) {
		cluster.WaitUntil("the abort", func() bool { return cluster.Validators[0].Node.GetStatus().Round == round })
	}
	cluster.CheckIn(cluster.Workstations[0])
	waitForRound(2)
	cluster.CheckIn(cluster.Workstations[0])
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = envelope.To == slowIndex && (kind.IsLedger() || kind == wire.KindSnapshot)
	}
	waitForRound(3)
	punctual := cluster.Workstations[slowIndex]
	punctual.Prepare(cluster.Validators[0])
	punctual.StartCheckIn(punctual.Home)
	cluster.CheckIn(cluster.Workstations[:slowIndex]...)
	cluster.RunFor(checkInTimeout + 200*time.Millisecond)
	cluster.Intercept = nil
	cluster.WaitForResponses(punctual)
	if refusal := punctual.Response.Refusal; refusal != nil && refusal.Code == protocol.RefusalUnavailable {
		cluster.WaitUntil("readiness", func() bool { return punctual.Home.Node.GetStatus().IsReady })
		punctual.StartCheckIn(punctual.Home)
	}
	cluster.RequireSuccess(punctual)
}

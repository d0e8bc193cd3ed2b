package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// runPastPeriodicHeartbeats returns shortly after the periodic heartbeats, so that the next ones are over 1 s away.
func (fixture *fixture) runPastPeriodicHeartbeats() {
	now := fixture.member.Core.GetStatus().Time
	fixture.RunFor(now.Truncate(peers.IdleInterval).Add(2*peers.IdleInterval + time.Second/2).Sub(now))
}

func TestReorderedHeartbeatsDiscardNoCheckIn(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.own[0])
	fixture.RunFor(10 * nodetest.Latency)
	failureCount := 0
	fixture.startRosterRequest(fixture.own[0], &failureCount)
	fixture.stateFewerEvents(validatorCount)
	fixture.RunFor(peers.IdleInterval)
	if failureCount != 0 {
		t.Fatalf("failureCount=%d, expected 0", failureCount)
	}
}

func TestLossWithinTheReorderWindowIsDetectedAtTheNextHeartbeat(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.own[0])
	fixture.RunFor(10 * nodetest.Latency)
	fixture.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.To == memberIndex }
	failureCount := 0
	fixture.startRosterRequest(fixture.own[0], &failureCount)
	for range 2 {
		fixture.stateFewerEvents(validatorCount)
		fixture.RunFor(peers.IdleInterval)
	}
	if failureCount != 1 {
		t.Fatalf("failureCount=%d, expected 1", failureCount)
	}
}

func TestGatewayRegainsFalselyDeniedEventsWithoutPeriodicHeartbeats(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.own[0])
	fixture.runPastPeriodicHeartbeats()
	requireCheckInCount := func(expected int) {
		t.Helper()
		if actual := fixture.member.Core.GetStatus().Rounds[0].RosterCount; actual != expected {
			t.Fatalf("the gateway has %d check-ins, expected %d", actual, expected)
		}
	}
	fixture.stateFewerEvents(2)
	fixture.RunFor(nodetest.Latency)
	requireCheckInCount(0)
	fixture.RunFor(4 * nodetest.Latency)
	requireCheckInCount(1)
}

func TestValidatorResendsEventsOnceInAHeartbeatInterval(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.own[0])
	fixture.runPastPeriodicHeartbeats()
	fixture.Delivered = nil
	for index := range uint64(20) {
		status := peers.Status{Round: fixture.own[0].GetRound(), Phase: protocol.PhaseCheckIn, Height: 1 + index%2}
		fixture.Inject(memberIndex, 0, wire.NewMessage(wire.KindPeerStatus, status))
	}
	fixture.RunFor(4 * nodetest.Latency)
	if count := fixture.countReceived(wire.KindEvents); count != 1 {
		t.Fatalf("the validator sends %d event reports, expected 1", count)
	}
}

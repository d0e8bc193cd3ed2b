package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestLateStatusesOfAnEarlierRoundDoNotHaltTheGateway(t *testing.T) {
	fixture := newFixture(t).startMember()
	var delayed []nodetest.Envelope
	for range 2 {
		fixture.Intercept = nil
		fixture.RunRound(fixture.Workstations...)
		fixture.RunFor(5 * time.Second)
		previousCount := len(delayed)
		// Outdated heartbeats make the gateway poll.
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			switch message := envelope.Message; {
			case envelope.To != fixture.member.Index:
			case message.Kind == wire.KindPeerStatus:
				status := nodetest.Decode[peers.Status](message.Header)
				status.Round = 1
				envelope.Message.Header = wire.Encode(status)
			case message.Kind == wire.KindQueryAnswer &&
				nodetest.Decode[protocol.QueryAnswer](message.Header).Response.Status != nil:
				delayed = append(delayed, *envelope)
				envelope.IsDropped = true
			}
		}
		fixture.WaitUntil("the poll", func() bool { return len(delayed) >= previousCount+validatorCount })
	}
	fixture.Intercept = nil
	for _, envelope := range delayed {
		fixture.Inject(envelope.From, envelope.To, envelope.Message)
	}
	fixture.RunFor(time.Second)
	if conflict := fixture.member.TrustStore.Conflict; conflict != nil {
		t.Errorf("the gateway reports %q, expected no conflict", conflict.Reason)
	}
}

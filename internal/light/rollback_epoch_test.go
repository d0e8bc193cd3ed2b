package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 0 lags in the first epoch, validator 1 lags in the second, and validator 2 is faulty.
func TestDenialsOfDifferentEpochsDoNotHaltTheGateway(t *testing.T) {
	fixture := newFixture(t).startMember()
	isLaterQuery := map[wire.Digest]bool{}
	laterDenialCount := 0
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		switch message := envelope.Message; {
		case message.Kind == wire.KindPeerStatus && envelope.To == memberIndex:
			status := nodetest.Decode[peers.Status](message.Header)
			status.Round = 0
			envelope.Message = wire.NewMessage(message.Kind, status)
		case message.Kind == wire.KindQuery:
			knownEpoch := nodetest.Decode[protocol.Query](message.Header).Request.KnownEpoch
			isLaterQuery[wire.HashBytes(message.Header)] = knownEpoch > fixture.Committee.Epoch
		case message.Kind == wire.KindQueryAnswer:
			answer := nodetest.Decode[protocol.QueryAnswer](message.Header)
			switch isLater := isLaterQuery[answer.Query]; {
			case answer.Response.Status == nil:
				return
			case envelope.From == 0 && isLater:
				answer.Response.Status = nil
			case envelope.From == 0:
				answer.Response.Status.Round = 0
			case envelope.From <= 2 && isLater:
				answer.Response.Status.LogSize = 0
				laterDenialCount++
			}
			envelope.Message = wire.NewMessage(message.Kind, answer)
		}
	}
	fixture.RunFor(10 * time.Second)
	fixture.AddHospital()
	fixture.RunFor(2 * time.Minute)
	if conflict := fixture.member.TrustStore.Conflict; conflict != nil || laterDenialCount == 0 {
		t.Fatalf("halted is %t after %d denials of the second epoch, expected false after at least 1",
			conflict != nil, laterDenialCount)
	}
}

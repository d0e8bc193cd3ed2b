package light_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestFloodOfParticipationRequestsGetsFewBytes(t *testing.T) {
	const maxBytes = 32 << 10
	fixture := newFixture(t)
	fixture.RunRound(fixture.others...)
	sentBytes := 0
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindParticipationReport {
			sentBytes += len(envelope.Message.Header)
		}
	}
	request := statistics.Request{Rounds: slices.Repeat([]uint64{1}, 32)}
	target := fixture.Genesis.GetCommittee().Keys[0]
	for range 1000 {
		fixture.Validators[1].Node.Host.Send(target, wire.NewMessage(wire.KindParticipationRequest, request))
		fixture.RunFor(10 * time.Millisecond)
	}
	if sentBytes == 0 || sentBytes > maxBytes {
		t.Errorf("the reports of 10 s have %d bytes, expected 1 to %d", sentBytes, maxBytes)
	}
	fixture.startMember().waitForEndedRounds(1)
}

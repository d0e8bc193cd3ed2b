package aggregator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The victim cannot decode before the result. The faulty validators then send wrong sums one at a time.
func TestStaggeredSumsDoNotPostponeTheDownloadOfTheModel(t *testing.T) {
	const faultyCount, victim = 4, 4
	const sumInterval, maxDelay = 900 * time.Millisecond, 2 * time.Second
	cluster := startSubmitPhase(t, 3*faultyCount+1, 1)
	var sentAt, requestedAt time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		switch kind := envelope.Message.Kind; {
		case isStripeMessage(envelope):
			envelope.IsDropped = true
		case kind == wire.KindShardSum && envelope.To == victim:
			envelope.IsDropped = envelope.From >= faultyCount
			envelope.Message.Body = make([]byte, len(envelope.Message.Body))
			envelope.Delay = time.Duration(envelope.From+1) * sumInterval
			if sentAt.IsZero() {
				sentAt = cluster.GetTime()
			}
		case kind == wire.KindArtifactRequest && envelope.From == victim && requestedAt.IsZero():
			requestedAt = cluster.GetTime()
		}
	}
	cluster.Upload(cluster.Workstations...)
	cluster.WaitUntil("the request for the model", func() bool { return !requestedAt.IsZero() })
	if delay := requestedAt.Sub(sentAt); delay > maxDelay {
		t.Errorf("the model is requested %v after the first sum was sent, expected at most %v", delay, maxDelay)
	}
}

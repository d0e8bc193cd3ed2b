package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The validator's download of the round's base model ends only after the round.
func TestValidatorWithoutTheModelReceivesTheAggregateOnce(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewClusterOfSize(t, 4, 1, 20_000, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(2 * time.Second)
	})
	lagging, active := cluster.Validators[3], cluster.Workstations[:3]
	lagging.Stop()
	cluster.RunRound(active...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindArtifact
	}
	lagging.Start()
	cluster.RunFor(time.Second)
	cluster.Delivered = nil
	cluster.RunRound(active...)
	cluster.RunFor(5 * time.Second)
	cluster.Intercept = nil
	cluster.RunFor(10 * time.Second)
	published := cluster.GetSnapshot().Published
	digest := published[len(published)-1].Aggregate
	stripeBytes, artifactBytes := 0, 0
	for _, envelope := range cluster.Delivered {
		switch message := envelope.Message; {
		case envelope.To != lagging.Index:
		case message.Kind == wire.KindStripe:
			stripeBytes += len(message.Body)
		case message.Kind == wire.KindArtifact &&
			nodetest.Decode[artifact.Answer](message.Header).Request.Digest == digest:
			artifactBytes += len(message.Body)
		}
	}
	if stripeBytes == 0 || artifactBytes > 0 {
		t.Errorf("the aggregate has arrived as %d bytes of stripes and %d of pieces, expected only stripes",
			stripeBytes, artifactBytes)
	}
	for _, listed := range lagging.Call(lagging.Key, protocol.Request{Operation: protocol.ListModels}).Models {
		if !listed.IsStored {
			t.Errorf("the model %+v is missing, expected all to be stored", listed)
		}
	}
}

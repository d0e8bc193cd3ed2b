package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// requireDecodingWithoutTransfer fails if validator needed a message after the close to decode the sum.
func requireDecodingWithoutTransfer(t *testing.T, validator *nodetest.Validator) {
	t.Helper()
	statistics := getFirstRoundStatistics(validator)
	if elapsed := statistics.DecodedAt.Sub(statistics.ClosedAt); elapsed < 0 || elapsed >= nodetest.Latency {
		t.Errorf("the sum was decoded %v after the close, expected less than %v", elapsed, nodetest.Latency)
	}
}

func TestWithheldAndWrongEarlySumsAreReplacedBeforeTheClose(t *testing.T) {
	const withholder, liar, victim = 0, 1, 2
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		message := &envelope.Message
		envelope.IsDropped = message.Kind == wire.KindShardSum && envelope.From == withholder
		if message.Kind == wire.KindShardSum && envelope.From == liar {
			message.Body = field.AsBytes(slices.Repeat([]uint32{7}, len(message.Body)/field.ElementSize))
		}
	})
	cluster.RequirePublished(credited...)
	requireDecodingWithoutTransfer(t, cluster.Validators[victim])
	for sender := range cluster.Validators {
		if count := countMessages(cluster, wire.KindShardSum, sender, victim); count > 1 {
			t.Errorf("validator %d sent its sum %d times, expected at most once", sender, count)
		}
	}
}

func TestSubstituteIsAskedAgainAfterALateBatch(t *testing.T) {
	const withholder, victim, maxDecodingTime = 0, 2, 500 * time.Millisecond
	cluster, _ := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		isWithheld := envelope.Message.Kind == wire.KindShardSum && envelope.From == withholder
		// Without two votes, the result needs that of the victim.
		envelope.IsDropped = isWithheld || isVote && envelope.From < victim || isStripeMessage(envelope)
	})
	countRequests := func() int { return countMessages(cluster, wire.KindShardSumRequest, victim, 6) }
	cluster.WaitUntil("an early request", func() bool { return countRequests() == 1 })
	cluster.Upload(cluster.Workstations[13])
	cluster.RequirePublished(cluster.Workstations...)
	statistics := getFirstRoundStatistics(cluster.Validators[victim])
	if elapsed := statistics.DecodedAt.Sub(statistics.ClosedAt); countRequests() != 2 || elapsed > maxDecodingTime {
		t.Errorf("decoding took %v and %d requests, expected at most %v and 2",
			elapsed, countRequests(), maxDecodingTime)
	}
}

func TestWithheldShardIsRepairedForTheEarlySum(t *testing.T) {
	// A gateway gets 2.3 s to deliver all shards of this model, and 1.3 s for those beyond its quorum.
	const withholder, victim, parameterCount = 0, 2, 2_000_000
	cluster := nodetest.NewClusterOfSize(t, 4, 2, parameterCount)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardDelivery &&
			envelope.From == withholder && envelope.To == victim
	}
	cluster.RunFor(nodetest.PhaseTimeout - 2*time.Second)
	cluster.Upload(cluster.Workstations[:6]...)
	cluster.RequirePublished(cluster.Workstations[:6]...)
	requireDecodingWithoutTransfer(t, cluster.Validators[victim])
}

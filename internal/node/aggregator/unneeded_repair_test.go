package aggregator_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// The victim lacks a shard, but decodes the sum from the others. Its repair waits, but not for ever, because faulty
// validators may have announced their sums to it alone.
func TestRepairIsPostponedOnceTheSumIsDecoded(t *testing.T) {
	const withholder, victim = 1, 2
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	isVoting := false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		isVoting = isVoting || len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		isWithheld := envelope.Message.Kind == wire.KindShardDelivery && envelope.From == withholder
		envelope.IsDropped = isWithheld && envelope.To == victim || isVoting && envelope.Message.Kind.IsLedger()
	}
	cluster.Upload(cluster.Workstations...)
	for _, expected := range []bool{false, true} {
		cluster.RunFor(7 * transfer.StallTimeout / 4)
		isRepairing := slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
			return envelope.Message.Kind == wire.KindShardRequest
		})
		if isRepairing != expected {
			t.Fatalf("isRepairing=%t at %v, expected %t", isRepairing, cluster.Elapsed, expected)
		}
	}
}

// The victim's repair begins before the other sums are announced, and no shard arrives.
func TestRepairInProgressIsDeclinedOnceTheSumIsDecoded(t *testing.T) {
	const withholder, victim = 1, 2
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	isRepairing, isDeclined := false, false
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		message := envelope.Message
		isRepairing = isRepairing || message.Kind == wire.KindShardRequest
		isDeclined = isDeclined ||
			message.Kind == wire.KindDecline && *nodetest.Decode[wire.Kind](message.Header) == wire.KindShardResponse
		isWithheld := message.Kind == wire.KindShardDelivery && envelope.From == withholder ||
			message.Kind == wire.KindShardResponse || message.Kind == wire.KindShardSumDigest && !isRepairing
		envelope.IsDropped = isWithheld && envelope.To == victim ||
			len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	}
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.WaitUntil("the decoding", func() bool {
		return !getFirstRoundStatistics(cluster.Validators[victim]).DecodedAt.IsZero()
	})
	cluster.RunFor(transfer.StallTimeout / 2)
	if !isRepairing || !isDeclined {
		t.Errorf("isRepairing=%t and isDeclined=%t, expected both", isRepairing, isDeclined)
	}
}

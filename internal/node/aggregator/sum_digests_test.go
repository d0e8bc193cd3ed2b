package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node/aggregator"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestHealthyValidatorReceivesOnlyTheSumsThatItDecodes(t *testing.T) {
	const validatorCount, expected = 7, 2
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	cluster.RequirePublished(credited...)
	for to := range validatorCount {
		count := 0
		for from := range validatorCount {
			count += countMessages(cluster, wire.KindShardSum, from, to)
		}
		if count != expected {
			t.Errorf("validator %d received %d shard sums, expected k-1 = %d", to, count, expected)
		}
	}
}

func TestDigestsThatAreLostUntilAfterTheCloseAreRepeated(t *testing.T) {
	var lossEndsAt time.Time
	cluster, credited := closeStripedRound(t, func(cluster *nodetest.Cluster, envelope *nodetest.Envelope) {
		if lossEndsAt.IsZero() && len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0 {
			lossEndsAt = cluster.GetTime().Add(5 * time.Second)
		}
		isLost := lossEndsAt.IsZero() || cluster.GetTime().Before(lossEndsAt)
		envelope.IsDropped = envelope.Message.Kind == wire.KindShardSumDigest && isLost
	})
	cluster.RequirePublished(credited...)
}

// Validator 2 gets the sums of validators 0 and 1. The faulty validators 1 and 6 announce the shards of a wrong
// codeword through the sums of 0 and 2, so it has k+f-1 matching digests.
func TestWrongCodewordWithOneDigestTooFewIsRejected(t *testing.T) {
	const victim = 2
	isFaulty := func(index int) bool { return index == 1 || index == 6 }
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	layout := cluster.Workstations[0].Opening.GetLayout()
	sums := make([][]uint32, layout.ShardCount)
	sums[1] = slices.Repeat([]uint32{7}, layout.GetShardLength())
	forgers := map[int]bool{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		from, message := envelope.From, &envelope.Message
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		envelope.IsDropped = isFaulty(from) && isVote || isStripeMessage(envelope)
		switch {
		case message.Kind == wire.KindShardSum && from == 1:
			message.Body = field.AsBytes(sums[1])
		case message.Kind == wire.KindShardSum && from <= victim:
			sums[from] = field.AsVector[uint32](message.Body)
		case message.Kind == wire.KindShardSum && envelope.To == victim:
			envelope.Delay += 8 * time.Second // The sums that correct the codeword arrive after the close.
		case message.Kind == wire.KindShardSumDigest && isFaulty(from) && envelope.To == victim:
			announced, err := wire.Decode[protocol.ShardSumDigest](message.Header)
			if err != nil {
				t.Fatal(err)
			}
			forged := layout.RepairShard(sums, from)
			announced.Digest = aggregator.HashShardSum(cluster.Committee.GetDomain(1), forged)
			*message = wire.NewMessage(message.Kind, announced)
			forgers[from] = true
		}
	}
	cluster.RequirePublished(credited...)
	if len(forgers) != 2 {
		t.Errorf("%d validators forged a digest, expected 2", len(forgers))
	}
}

// Only 7 validators deliver right sums, which is k+2. The other right sums are announced, but never arrive.
func TestOneWrongSumIsCorrectedWithoutTheSumsOfSlowValidators(t *testing.T) {
	const liar, firstSlowIndex = 0, 8
	cluster := startSubmitPhase(t, 13, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		message := &envelope.Message
		isSum := message.Kind == wire.KindShardSum
		if isSum && envelope.From == liar {
			message.Body = make([]byte, len(message.Body))
		}
		// The result needs the votes of validators 1 to 4, whose first candidate includes the wrong sum.
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		envelope.IsDropped = isStripeMessage(envelope) || isSum && envelope.From >= firstSlowIndex ||
			isVote && envelope.From > firstSlowIndex
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

// The regular senders of the victim are all faulty, and each sum arrives just before the transfers would count as idle.
func TestStaggeredSumsPostponeTheRequestOnlyOnce(t *testing.T) {
	checkStaggeredSums(t, []int{1, 2, 3, 4})
	// Two sums at once raise the median time of a transfer, which also postpones the substitutes.
	checkStaggeredSums(t, []int{1, 2, 2, 3})
}

// checkStaggeredSums delays the sum of each faulty validator by its element of intervalCounts.
func checkStaggeredSums(t *testing.T, intervalCounts []int) {
	const faultyCount, victim = 4, 4
	const sumInterval, maxDecodingTime = 950 * time.Millisecond, 2500 * time.Millisecond
	cluster := startSubmitPhase(t, 3*faultyCount+1, 1)
	var announcedAt, votedAt time.Time
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		switch {
		case isStripeMessage(envelope):
			envelope.IsDropped = true
		case envelope.From < faultyCount && kind == wire.KindShardSum && envelope.To == victim:
			envelope.Delay = time.Duration(intervalCounts[envelope.From]) * sumInterval
		case envelope.From < faultyCount:
			envelope.IsDropped = isVote
		case envelope.From == victim && kind == wire.KindShardSumDigest && announcedAt.IsZero():
			announcedAt = cluster.GetTime()
		case envelope.From == victim && isVote:
			votedAt = cluster.GetTime()
		}
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	if elapsed := votedAt.Sub(announcedAt); elapsed < sumInterval || elapsed > maxDecodingTime {
		t.Errorf("validator %d voted after %v, expected %v to %v", victim, elapsed, sumInterval, maxDecodingTime)
	}
}

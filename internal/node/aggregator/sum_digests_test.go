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
// codeword through the sums of 0 and 2, so it has k+f-1 matching digests. It is wrong in all stripes, or only in one
// of the victim's quota, which is stripes 2 to 4.
func TestWrongCodewordWithOneDigestTooFewIsRejected(t *testing.T) {
	for _, wrong := range []protocol.StripeRange{{First: 0, End: 7}, {First: 3, End: 4}, {First: 4, End: 5}} {
		closeWithWrongCodeword(t, wrong)
	}
}

func closeWithWrongCodeword(t *testing.T, wrong protocol.StripeRange) {
	const victim, stripeCount = 2, 7
	isFaulty := func(index int) bool { return index == 1 || index == 6 }
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	layout := cluster.Workstations[0].Opening.GetLayout()
	selectColumns := func(sum []uint32, first, end int) []uint32 {
		return sum[first*len(sum)/stripeCount : end*len(sum)/stripeCount]
	}
	maskedSum := make([]uint32, layout.ParameterCount)
	for _, workstation := range credited {
		field.AddVector(maskedSum, workstation.Update.GetVector())
	}
	// The first k shards determine the wrong codeword.
	sums := layout.Encode(maskedSum)
	clear(selectColumns(sums[1], wrong.First, wrong.End))
	forgers, forgedCount := map[int]bool{}, 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		from, message := envelope.From, &envelope.Message
		isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
		envelope.IsDropped = isFaulty(from) && isVote || isStripeMessage(envelope)
		switch {
		case envelope.To != victim:
		case message.Kind == wire.KindShardSum && from <= victim:
			stripes := nodetest.Decode[protocol.ShardSumReference](message.Header).Stripes
			forged := field.AsBytes(selectColumns(sums[from], stripes.First, stripes.End))
			if from == 0 && !slices.Equal(message.Body, forged) {
				t.Fatal("the sum of validator 0 is not on the wrong codeword")
			}
			message.Body = forged
			forgedCount++
		case message.Kind == wire.KindShardSum:
			envelope.Delay += 8 * time.Second // The sums that correct the codeword arrive after the close.
		case message.Kind == wire.KindShardSumDigest && isFaulty(from):
			announced := nodetest.Decode[protocol.ShardSumDigest](message.Header)
			for index := range announced.Digests {
				forged := selectColumns(layout.RepairShard(sums, from), index, index+1)
				announced.Digests[index] = aggregator.HashShardSum(cluster.Committee.GetDomain(1), forged)
			}
			*message = wire.NewMessage(message.Kind, announced)
			forgers[from] = true
		}
	}
	cluster.RequirePublished(credited...)
	if len(forgers) != 2 || forgedCount < 2 {
		t.Errorf("%d validators forged digests and %d sums were checked, expected 2 of each", len(forgers), forgedCount)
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

package aggregator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// A bulk message is presumed lost after minRetryDelay plus its time on a slow link.
const minRetryDelay = time.Second

// maxEarlyCount bounds the work that a validator can cause before the close. An honest one sends two sums at most.
const maxEarlyCount = 2

// sumCollector gathers the validators' shard sums. All slices are by validator index.
type sumCollector struct {
	// getDecoder draws on this validator's secret randomness, because the batch challenges are public by now.
	getDecoder    func() *dispersal.SumDecoder
	received      []receivedSum
	announcements []protocol.ShardSumDigest
	// senders lists the announcers whose sums are on their way after requestSubstitutes.
	senders []int
	// candidate is nil until k sums have arrived.
	candidate *candidate
	// attemptedCount sums of all batches had a fingerprint at the last attempt to decode.
	attemptedCount int
	isDecoding     bool
	// substitutedAt is the time of requestSubstitutes, and requestedAt that of the last request for all sums.
	substitutedAt, requestedAt, receivedAt time.Time
	sentAt                                 []time.Time
}

// receivedSum is one validator's sum of its shards of the first batchCount batches.
type receivedSum struct {
	batchCount int
	// earlyCount counts its sums that arrived before the close was finalized here.
	earlyCount int
	// sum and fingerprint are nil until the sum is checked, and if it is malformed.
	sum, fingerprint []uint32
}

// computeRetryDelay returns the time that shardCount shards take on a slow link, with some slack.
func (aggregator *Aggregator) computeRetryDelay(shardCount int) time.Duration {
	sizeBytes := 4 * aggregator.State.Layout.GetShardLength() * shardCount
	return aggregator.TimeoutFactor.Scale(minRetryDelay) + host.ComputeSlowLinkTime(sizeBytes)
}

// HandleShardSum keeps the shard sum of validator from that covers the most batches. After the close, that must be all.
func (aggregator *Aggregator) HandleShardSum(from identity.ValidatorIndex, batchCount int, body []byte) error {
	collector := &aggregator.decoding
	if expected := 4 * aggregator.State.Layout.GetShardLength(); len(body) != expected {
		return fmt.Errorf("shard sum has %d bytes, expected %d", len(body), expected)
	}
	received := &collector.received[from]
	isUseful := batchCount > received.batchCount && received.earlyCount < maxEarlyCount
	if aggregator.closure != nil {
		isUseful = batchCount == len(aggregator.State.Batches) && batchCount != received.batchCount &&
			aggregator.maskedSum == nil
	}
	if !isUseful {
		return nil
	}
	*received = receivedSum{batchCount: batchCount, earlyCount: received.earlyCount + 1}
	collector.receivedAt = aggregator.Host.Now()
	sum, getDecoder := field.AsVector[uint32](body), collector.getDecoder
	aggregator.runWork(func() func() {
		fingerprint, err := getDecoder().Fingerprint(sum)
		return func() {
			if err == nil && received.batchCount == batchCount && aggregator.maskedSum == nil {
				received.sum, received.fingerprint = sum, fingerprint
			}
		}
	})
	return nil
}

// HandleShardSumRequest sends this validator's shard sum to a peer that lacks it. The peer may see the close first.
func (aggregator *Aggregator) HandleShardSumRequest(from identity.ValidatorIndex) {
	isCurrent := aggregator.ownSum.sum != nil && aggregator.ownSum.sentBatchCount == len(aggregator.State.Batches)
	if isCurrent && aggregator.Host.Now().Sub(aggregator.decoding.sentAt[from]) >= minRetryDelay {
		aggregator.sendShardSum(int(from), aggregator.ownSum.sum)
	}
}

func (aggregator *Aggregator) sendShardSum(to int, sum []uint32) {
	aggregator.decoding.sentAt[to] = aggregator.Host.Now()
	reference := protocol.ShardSumReference{
		Round: aggregator.State.Domain.Round, BatchCount: len(aggregator.State.Batches),
	}
	aggregator.Host.Send(aggregator.State.Committee.Keys[to],
		wire.NewMessage(wire.KindShardSum, reference).WithBody(field.AsBytes(sum)))
}

// updateDecoding accepts the masked sum once k+f shard sums lie on one codeword, of which k are then honest. Their
// digests show that if the first k sums are right. Otherwise it takes the bytes of k+f right ones.
func (aggregator *Aggregator) updateDecoding() {
	collector, layout := &aggregator.decoding, aggregator.State.Layout
	if collector.isDecoding || aggregator.maskedSum != nil {
		return
	}
	sums, fingerprints, checkedCount := make([][]uint32, layout.ShardCount), make([][]uint32, layout.ShardCount), 0
	for index, received := range collector.received {
		if received.batchCount == len(aggregator.State.Batches) && received.sum != nil {
			sums[index], fingerprints[index] = received.sum, received.fingerprint
			checkedCount++
		}
	}
	if collector.candidate == nil && checkedCount >= layout.RowCount {
		aggregator.computeCandidate(sums)
	}
	matchCount, mismatchCount := aggregator.countAnnouncements()
	if matchCount >= 2*layout.RowCount-1 {
		aggregator.setMaskedSum(collector.candidate.maskedSum)
		return
	}
	if collector.candidate != nil && collector.candidate.digests == nil {
		return
	}
	if checkedCount < 2*layout.RowCount-1 || checkedCount == collector.attemptedCount {
		aggregator.requestSubstitutes()
		aggregator.requestAllSums(mismatchCount >= layout.RowCount)
		return
	}
	collector.isDecoding, collector.attemptedCount = true, checkedCount
	getDecoder := collector.getDecoder
	aggregator.runWork(func() func() {
		maskedSum := decodeConsistent(layout, getDecoder(), sums, fingerprints)
		return func() {
			collector.isDecoding = false
			if maskedSum != nil {
				aggregator.setMaskedSum(maskedSum)
			}
		}
	})
}

func (aggregator *Aggregator) setMaskedSum(maskedSum []uint32) {
	aggregator.maskedSum = maskedSum
	aggregator.Statistics.DecodedAt = aggregator.Host.Now()
	aggregator.decoding.candidate = nil
	clear(aggregator.decoding.received)
}

// decodeConsistent returns the vector of the codeword on which k+f of shards lie, or nil.
func decodeConsistent(
	layout dispersal.Layout, decoder *dispersal.SumDecoder, shards, fingerprints [][]uint32,
) []uint32 {
	indexes, isFound := decoder.FindConsistent(fingerprints)
	if !isFound {
		return nil
	}
	consistent := make([][]uint32, len(shards))
	for _, index := range indexes {
		consistent[index] = shards[index]
	}
	return layout.Decode(consistent)
}

// requestAllSums asks for every missing sum: at once when f+1 announcements refute the candidate, and otherwise when
// the expected sums are overdue.
func (aggregator *Aggregator) requestAllSums(isCandidateRefuted bool) {
	collector := &aggregator.decoding
	now := aggregator.Host.Now()
	isFirst := collector.requestedAt.IsZero()
	waitTime := now.Sub(cmp.Or(collector.requestedAt, aggregator.closedAt))
	timeout := aggregator.computeRetryDelay(len(collector.received) / 2)
	if isFirst && !collector.substitutedAt.IsZero() {
		// The senders write to their recipients in turns, so no sum is complete before the time of k sums.
		waitTime = now.Sub(collector.substitutedAt)
		timeout = aggregator.computeRetryDelay(aggregator.State.Layout.RowCount)
	}
	// Sums that are still arriving are not lost. They postpone the first request by one more timeout at most, because
	// each faulty sender could otherwise add a second.
	isLost := waitTime >= timeout && now.Sub(collector.receivedAt) >= aggregator.computeRetryDelay(0)
	if isLost || isFirst && (isCandidateRefuted || waitTime >= 2*timeout) {
		collector.requestedAt = now
		for index := range collector.received {
			// A late sum is more often slow than lost, so the first request goes only to the other validators.
			if !isFirst || !slices.Contains(collector.senders, index) {
				aggregator.requestShardSum(index)
			}
		}
	}
}

func (aggregator *Aggregator) requestShardSum(index int) {
	if aggregator.decoding.received[index].batchCount != len(aggregator.State.Batches) {
		reference := protocol.ShardSumReference{Round: aggregator.State.Domain.Round}
		aggregator.Host.Send(aggregator.State.Committee.Keys[index],
			wire.NewMessage(wire.KindShardSumRequest, reference))
	}
}

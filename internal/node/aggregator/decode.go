package aggregator

import (
	"cmp"
	"fmt"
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
	// expectedSince is when a regular sender announced its sum, or a substitute was asked for it.
	expectedSince []time.Time
	// candidate is nil until k sums have arrived.
	candidate *candidate
	// attemptedCount sums of all batches had a fingerprint at the last attempt to decode.
	attemptedCount int
	isDecoding     bool
	// announcedAt is when k+f sums were announced, and requestedAt the time of the last request for all sums.
	announcedAt, requestedAt, receivedAt time.Time
	sentAt                               []time.Time
}

// receivedSum is one validator's sum of its shards of the first batchCount batches.
type receivedSum struct {
	batchCount int
	// earlyCount counts its sums that arrived before the close was finalized here.
	earlyCount int
	receivedAt time.Time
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
	collector.receivedAt = aggregator.Host.Now()
	*received = receivedSum{
		batchCount: batchCount, earlyCount: received.earlyCount + 1, receivedAt: collector.receivedAt,
	}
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
		wire.NewMessage(wire.KindShardSum, reference).WithBody(field.AsBytes(sum)).WithPriority(wire.PriorityRound))
}

// listCheckedSums returns, by validator index, the well-formed sums of all batches, and how many there are.
func (aggregator *Aggregator) listCheckedSums() (sums, fingerprints [][]uint32, checkedCount int) {
	sums = make([][]uint32, aggregator.State.Layout.ShardCount)
	fingerprints = make([][]uint32, len(sums))
	for index, received := range aggregator.decoding.received {
		if aggregator.hasReceived(index) && received.sum != nil {
			sums[index] = received.sum
			fingerprints[index] = received.fingerprint
			checkedCount++
		}
	}
	return sums, fingerprints, checkedCount
}

// hasReceived reports whether a sum of all batches has arrived from the validator with index.
func (aggregator *Aggregator) hasReceived(index int) bool {
	return aggregator.decoding.received[index].batchCount == len(aggregator.State.Batches)
}

// updateDecoding accepts the masked sum once k+f shard sums lie on one codeword, of which k are then honest. Their
// digests show that if the first k sums are right. Otherwise it takes the bytes of k+f right ones.
func (aggregator *Aggregator) updateDecoding() {
	collector, layout := &aggregator.decoding, aggregator.State.Layout
	if collector.isDecoding || aggregator.maskedSum != nil {
		return
	}
	sums, fingerprints, checkedCount := aggregator.listCheckedSums()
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
	if isFirst && !collector.announcedAt.IsZero() {
		// The senders write to their recipients in turns, so no sum is complete before the time of k sums.
		waitTime = now.Sub(collector.announcedAt)
		timeout = aggregator.computeRetryDelay(aggregator.State.Layout.RowCount)
	}
	// Sums that are still arriving are not lost. They postpone the first request by one more timeout at most, because
	// each faulty sender could otherwise add a second.
	isLost := waitTime >= timeout && now.Sub(collector.receivedAt) >= aggregator.computeRetryDelay(0)
	if isLost || isFirst && (isCandidateRefuted || waitTime >= 2*timeout) {
		collector.requestedAt = now
		for index := range collector.received {
			// A late sum is more often slow than lost, so the first request goes only to the other validators.
			if !isFirst || !aggregator.hasAnnounced(index) || collector.expectedSince[index].IsZero() {
				aggregator.requestShardSum(index)
			}
		}
	}
}

func (aggregator *Aggregator) requestShardSum(index int) {
	if !aggregator.hasReceived(index) {
		reference := protocol.ShardSumReference{Round: aggregator.State.Domain.Round}
		aggregator.Host.Send(aggregator.State.Committee.Keys[index],
			wire.NewMessage(wire.KindShardSumRequest, reference))
	}
}

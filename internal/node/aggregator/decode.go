package aggregator

import (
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
	getDecoder func() *dispersal.SumDecoder
	received   []receivedSum
	// attemptedCount sums of all batches had a fingerprint at the last attempt to decode.
	attemptedCount          int
	isDecoding              bool
	requestedAt, receivedAt time.Time
	sentAt                  []time.Time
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

// HandleShardSumRequest sends this validator's shard sum again, to a peer that lost it.
func (aggregator *Aggregator) HandleShardSumRequest(from identity.ValidatorIndex) {
	if aggregator.ownSum.isComplete && aggregator.Host.Now().Sub(aggregator.decoding.sentAt[from]) >= minRetryDelay {
		aggregator.sendShardSum(int(from), aggregator.ownSum.sum)
	}
}

// broadcastShardSum sends sum, which covers all finalized batches and no longer changes, to every validator.
func (aggregator *Aggregator) broadcastShardSum(sum []uint32) {
	aggregator.ownSum.sentBatchCount = len(aggregator.State.Batches)
	for offset := range aggregator.State.Committee.Keys {
		aggregator.sendShardSum((int(aggregator.Self)+offset)%len(aggregator.State.Committee.Keys), sum)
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

// updateDecoding decodes the masked sum once k+f shard sums lie on one codeword, of which k are then honest.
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
	if checkedCount < 2*layout.RowCount-1 || checkedCount == collector.attemptedCount {
		aggregator.requestShardSums()
		return
	}
	collector.isDecoding, collector.attemptedCount = true, checkedCount
	getDecoder := collector.getDecoder
	aggregator.runWork(func() func() {
		maskedSum := decodeConsistent(layout, getDecoder(), sums, fingerprints)
		return func() {
			if collector.isDecoding, aggregator.maskedSum = false, maskedSum; maskedSum != nil {
				aggregator.Statistics.DecodedAt = aggregator.Host.Now()
				clear(collector.received)
			}
		}
	})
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

func (aggregator *Aggregator) requestShardSums() {
	collector, now := &aggregator.decoding, aggregator.Host.Now()
	if collector.requestedAt.IsZero() {
		collector.requestedAt = aggregator.closedAt
	}
	// Sums that are still arriving are not lost.
	if now.Sub(collector.requestedAt) < aggregator.computeRetryDelay(len(collector.received)/2) ||
		now.Sub(collector.receivedAt) < minRetryDelay {
		return
	}
	collector.requestedAt = now
	request := wire.NewMessage(wire.KindShardSumRequest,
		protocol.ShardSumReference{Round: aggregator.State.Domain.Round})
	for index, key := range aggregator.State.Committee.Keys {
		if collector.received[index].batchCount != len(aggregator.State.Batches) {
			aggregator.Host.Send(key, request)
		}
	}
}

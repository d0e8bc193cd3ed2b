package aggregator

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
)

// maxEarlyCount bounds the work that a validator can cause before the close. It sends that many at most.
const maxEarlyCount = 3

// sumCollector gathers the validators' shard sums. All slices are by validator index.
type sumCollector struct {
	// getDecoder draws on this validator's secret randomness, because the batch challenges are public by now.
	getDecoder    func() *dispersal.SumDecoder
	received      []receivedSum
	announcements []protocol.ShardSumDigest
	// candidate is nil until k sums have arrived. hasNewSums is set if received has changed since it was chosen.
	candidate  *candidate
	hasNewSums bool
	// unannouncedAt is the last time at which fewer than k+f sums were announced.
	unannouncedAt time.Time
	sumFetcher    *transfer.Fetcher
	fetch         sumFetch
}

// receivedSum is one validator's sum of its shards of the first batchCount batches.
type receivedSum struct {
	batchCount int
	// earlyCount counts its sums that arrived before the close was finalized here.
	earlyCount int
	isChecking bool
	// sum and fingerprint are nil until the sum is checked, and if it is malformed.
	sum, fingerprint []uint32
}

// needsMaskedSum is false once the round has its result, because all stripes are smaller than k shard sums.
func (aggregator *Aggregator) needsMaskedSum() bool {
	return aggregator.maskedSum == nil && !aggregator.hasEnded() && !aggregator.isPublishing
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
		isUseful = batchCount == len(aggregator.State.Batches) && batchCount != received.batchCount
	}
	if !isUseful || !aggregator.needsMaskedSum() {
		return nil
	}
	if from != aggregator.Self && batchCount == len(aggregator.State.Batches) {
		collector.sumFetcher.HandleAnswer(aggregator.State.Committee.Keys[from], collector.fetch)
	}
	*received = receivedSum{batchCount: batchCount, earlyCount: received.earlyCount + 1, isChecking: true}
	sum, getDecoder := field.AsVector[uint32](body), collector.getDecoder
	aggregator.runWork(func() func() {
		fingerprint, err := getDecoder().Fingerprint(sum)
		return func() {
			received.isChecking = false
			collector.hasNewSums = true
			if err == nil && received.batchCount == batchCount && aggregator.maskedSum == nil {
				received.sum, received.fingerprint = sum, fingerprint
			}
		}
	})
	return nil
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

// updateDecoding accepts the candidate once k+f validators have announced its shards, of which k are then honest.
func (aggregator *Aggregator) updateDecoding() {
	layout := aggregator.State.Layout
	matchCount, _ := aggregator.countAnnouncements()
	if aggregator.closure != nil && matchCount >= 2*layout.RowCount-1 {
		aggregator.maskedSum = aggregator.decoding.candidate.maskedSum
		aggregator.Statistics.DecodedAt = aggregator.Host.Now()
		aggregator.decoding.releaseSums()
	}
}

// isComputing reports whether a worker is filling a vector of the model's size.
func (collector *sumCollector) isComputing() bool {
	return collector.candidate != nil && collector.candidate.digests == nil
}

// takeVector ends the decoding, and returns the memory of its result for reuse, or nil.
func (aggregator *Aggregator) takeVector() []uint32 {
	vector := aggregator.maskedSum
	if aggregator.decoding.candidate != nil {
		vector = aggregator.decoding.candidate.maskedSum
	}
	aggregator.decoding.releaseSums()
	return vector
}

func (collector *sumCollector) releaseSums() {
	collector.candidate = nil
	clear(collector.received)
}

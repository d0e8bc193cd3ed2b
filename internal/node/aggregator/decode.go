package aggregator

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// maxEarlyCount bounds the work that a validator can cause before the close. It sends that many at most.
const maxEarlyCount = 3

// receivedSum is a block's columns of one validator's sum of its shards of the first batchCount batches.
type receivedSum struct {
	batchCount int
	// earlyCount counts its sums that arrived before the close was finalized here.
	earlyCount int
	isChecking bool
	// sum and fingerprint are nil until the sum is checked, and if it is malformed.
	sum, fingerprint []uint32
}

// candidate is the codeword through k shard sums. A stripe of it is right if k+f validators have announced the digests
// of its shards, because k of those are honest and k shards determine a codeword.
type candidate struct {
	batchCount int
	// basis lists the senders of those sums. fingerprints is by validator index, as of that choice.
	fingerprints [][]uint32
	basis        []int
	// codewords has one element for each stripe of the block. It is nil until a worker has computed it.
	codewords []codeword
}

// HandleShardSum keeps the shard sum of validator from that covers the most batches. After the close, that must be all.
func (aggregator *Aggregator) HandleShardSum(
	from identity.ValidatorIndex, reference *protocol.ShardSumReference, body []byte,
) error {
	current, batchCount := aggregator.getOpenBlock(), reference.BatchCount
	if current == nil || reference.Stripes != current.StripeRange {
		return nil
	}
	sizeBytes := aggregator.countColumnBytes(current.StripeRange)
	if len(body) != sizeBytes {
		return fmt.Errorf("shard sum has %d bytes, expected %d", len(body), sizeBytes)
	}
	received := &current.received[from]
	isUseful := batchCount > received.batchCount && received.earlyCount < maxEarlyCount
	if aggregator.closure != nil {
		isUseful = batchCount == len(aggregator.State.Batches) && batchCount != received.batchCount
	}
	if !isUseful {
		return nil
	}
	if from != aggregator.Self && batchCount == len(aggregator.State.Batches) {
		aggregator.sumFetcher.HandleAnswer(aggregator.State.Committee.Keys[from], current.fetch)
	}
	*received = receivedSum{batchCount: batchCount, earlyCount: received.earlyCount + 1, isChecking: true}
	sum, getDecoder := field.AsVector[uint32](body), aggregator.getDecoder
	aggregator.runWork(func() func() {
		fingerprint, err := getDecoder().Fingerprint(sum, sizeBytes/field.ElementSize)
		return func() {
			received.isChecking = false
			current.hasNewSums = true
			if err == nil && received.batchCount == batchCount {
				received.sum, received.fingerprint = sum, fingerprint
			}
		}
	})
	return nil
}

// listCheckedSums returns, by validator index, the well-formed sums of batchCount batches, and how many there are.
func (block *block) listCheckedSums(batchCount int) (sums, fingerprints [][]uint32, checkedCount int) {
	sums = make([][]uint32, len(block.received))
	fingerprints = make([][]uint32, len(sums))
	for index, received := range block.received {
		if received.batchCount == batchCount && received.sum != nil {
			sums[index] = received.sum
			fingerprints[index] = received.fingerprint
			checkedCount++
		}
	}
	return sums, fingerprints, checkedCount
}

// isComputing reports whether a worker is decoding the candidate.
func (block *block) isComputing() bool {
	return block.candidate != nil && block.candidate.codewords == nil
}

// updateCandidate computes the candidate once k sums of all batches have arrived, and again if further sums
// expose one of those as wrong. Before the close it does so only for the batches of this validator's own early sums.
func (aggregator *Aggregator) updateCandidate() {
	current := aggregator.block
	batchCount := len(aggregator.State.Batches)
	if current.candidate != nil && current.candidate.batchCount != batchCount {
		current.candidate = nil
	}
	isDue := aggregator.closure != nil || aggregator.hasSentSum()
	if !isDue || current.isComputing() || aggregator.hasEnded() {
		return
	}
	checkedSums, fingerprints, checkedCount := current.listCheckedSums(batchCount)
	rowCount, previous := aggregator.State.Layout.RowCount, current.candidate
	if checkedCount < rowCount || previous != nil && !current.hasNewSums {
		return
	}
	current.hasNewSums = false
	// Two further sums locate each wrong one. The choice needs no proof, because the digests decide.
	consistent, isFound := aggregator.getDecoder().FindConsistent(fingerprints, (checkedCount+rowCount+1)/2)
	isWrong := func(index int) bool { return isFound && !slices.Contains(consistent, index) }
	// A faulty validator can withdraw the wrong sum in the basis, and then send the right one.
	isStale := func(index int) bool {
		return isWrong(index) || !slices.Equal(previous.fingerprints[index], fingerprints[index])
	}
	if previous != nil && !slices.ContainsFunc(previous.basis, isStale) {
		return
	}
	result := &candidate{batchCount: batchCount, fingerprints: fingerprints}
	current.candidate = result
	sums := make([][]uint32, len(checkedSums))
	for index, sum := range checkedSums {
		if sum != nil && !isWrong(index) && len(result.basis) < rowCount {
			sums[index] = sum
			result.basis = append(result.basis, index)
		}
	}
	domain := aggregator.State.Domain
	aggregator.runWork(func() func() {
		codewords := make([]codeword, len(current.stripes))
		parallel.ForEach(len(codewords), func(offset int) {
			firstColumn := aggregator.getColumn(current.First+offset) - aggregator.getColumn(current.First)
			codewords[offset] = decodeCodeword(domain, rowCount, sums, firstColumn, current.stripes[offset].columnCount)
		})
		return func() { result.codewords = codewords }
	})
}

// countAnnouncements returns how many validators have announced their shard of the candidate in each stripe of the
// block, and how many another one in any stripe.
func (aggregator *Aggregator) countAnnouncements() (matchCount, mismatchCount int) {
	current := aggregator.block
	if current.candidate == nil || current.isComputing() {
		return 0, 0
	}
	for index, announced := range aggregator.announcements {
		if !aggregator.hasAnnounced(index) {
			continue
		}
		isMatch := slices.EqualFunc(current.stripes, current.candidate.codewords,
			func(part *stripe, decoded codeword) bool {
				return announced.Digests[part.index] == decoded.digests[index]
			})
		if isMatch {
			matchCount++
		} else {
			mismatchCount++
		}
	}
	return matchCount, mismatchCount
}

// acceptCandidate gives the block's stripes their masked sums once k+f validators have announced the candidate's
// shards, of which k are then honest.
func (aggregator *Aggregator) acceptCandidate() (isAccepted bool) {
	current, layout := aggregator.block, aggregator.State.Layout
	if aggregator.closure == nil {
		return false
	}
	matchCount, _ := aggregator.countAnnouncements()
	isAccepted = matchCount >= 2*layout.RowCount-1
	if !isAccepted {
		return false
	}
	for offset, part := range current.stripes {
		if !part.isKnown && !part.isDecoded {
			part.maskedSum = current.candidate.codewords[offset].rows
			part.isDecoded = true
		}
	}
	aggregator.provenSources = current.candidate.basis
	if current.kind == blockQuota {
		aggregator.Statistics.DecodedAt = aggregator.GetWallTime()
	}
	return true
}

package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// candidate is the codeword through k shard sums. It is the right one if k+f validators have announced the
// digests of its shards, because k of those are honest and k shards determine a codeword.
type candidate struct {
	batchCount int
	// basis lists the senders of those sums. fingerprints is by validator index, as of that choice.
	fingerprints [][]uint32
	basis        []int
	maskedSum    []uint32
	// digests is by validator index, and nil until a worker has computed it.
	digests []wire.Digest
}

// broadcastShardSum announces sum, which covers all finalized batches and no longer changes, to every validator. Its
// bytes go only to this validator and the next k−1, so that each receives k sums.
func (aggregator *Aggregator) broadcastShardSum(sum []uint32) {
	context, batchCount := aggregator.State.Context, len(aggregator.State.Batches)
	summer := &aggregator.ownSum
	summer.cancelSentSum()
	sent := &sentSum{batchCount: batchCount, isSentTo: make([]bool, len(context.Committee.Keys))}
	reference := protocol.ShardSumReference{Round: context.Domain.Round, BatchCount: batchCount}
	sent.message = wire.NewMessage(wire.KindShardSum, reference).WithBody(field.AsBytes(sum))
	summer.sent = sent
	summer.sentCount++
	for offset := range context.Layout.RowCount {
		aggregator.SendShardSum(identity.ValidatorIndex((int(aggregator.Self) + offset) % len(sent.isSentTo)))
	}
	aggregator.runWork(func() func() {
		message := wire.NewMessage(wire.KindShardSumDigest, protocol.ShardSumDigest{
			Round: context.Domain.Round, BatchCount: batchCount, Digest: hashShardSum(context.Domain, sum),
		})
		return func() {
			sent.announcement = message
			aggregator.announceSum()
		}
	})
}

// announceSum broadcasts the digest of the sent sum. It repeats that after the close, since peers may have lost it.
func (aggregator *Aggregator) announceSum() {
	sent, now := aggregator.ownSum.sent, aggregator.Host.Now()
	if sent == nil || sent.announcement.Header == nil || now.Before(sent.repeatAt) {
		return
	}
	sent.repeatAt = now.Add(aggregator.TimeoutFactor.Scale(transfer.StallTimeout))
	for _, key := range aggregator.State.Committee.Keys {
		aggregator.Host.Send(key, sent.announcement)
	}
}

// hasSentSum reports whether this validator has announced its sum of all finalized batches.
func (aggregator *Aggregator) hasSentSum() bool {
	return aggregator.ownSum.sent != nil && aggregator.ownSum.sent.batchCount == len(aggregator.State.Batches)
}

// SendShardSum sends the announced sum of all finalized batches, if there is one.
func (aggregator *Aggregator) SendShardSum(to identity.ValidatorIndex) {
	if sent := aggregator.ownSum.sent; aggregator.hasSentSum() {
		message := prioritizeFirst(sent.message.WithTransfer(&sent.transfer), wire.PriorityRound, &sent.isSentTo[to])
		aggregator.Host.Send(aggregator.State.Committee.Keys[to], message)
	}
}

// HandleShardSumDigest keeps the announcement of validator from that covers the most batches.
func (aggregator *Aggregator) HandleShardSumDigest(from identity.ValidatorIndex, announced *protocol.ShardSumDigest) {
	if announced.BatchCount > aggregator.decoding.announcements[from].BatchCount {
		aggregator.decoding.announcements[from] = *announced
		if aggregator.closure != nil && aggregator.hasAnnounced(int(from)) {
			aggregator.RequestUpdate(0)
		}
	}
}

// hasAnnounced reports whether the validator with index has announced a sum of all batches.
func (aggregator *Aggregator) hasAnnounced(index int) bool {
	return aggregator.decoding.announcements[index].BatchCount == len(aggregator.State.Batches)
}

// updateCandidate computes the candidate once k sums of all batches have arrived, and again if further sums
// expose one of those as wrong. Before the close it does so only for the batches of this validator's own early sums.
func (aggregator *Aggregator) updateCandidate() {
	collector := &aggregator.decoding
	context := aggregator.State.Context
	batchCount := len(aggregator.State.Batches)
	if collector.candidate != nil && collector.candidate.batchCount != batchCount {
		collector.candidate = nil
	}
	isDue := aggregator.closure != nil || aggregator.hasSentSum()
	if !isDue || collector.isComputing() || !aggregator.needsMaskedSum() {
		return
	}
	checkedSums, fingerprints, checkedCount := aggregator.listCheckedSums()
	rowCount, previous := context.Layout.RowCount, collector.candidate
	if checkedCount < rowCount || previous != nil && !collector.hasNewSums {
		return
	}
	collector.hasNewSums = false
	// Two further sums locate each wrong one. The choice needs no proof, because the digests decide.
	consistent, isFound := collector.getDecoder().FindConsistent(fingerprints, (checkedCount+rowCount+1)/2)
	isWrong := func(index int) bool { return isFound && !slices.Contains(consistent, index) }
	// A faulty validator can withdraw the wrong sum in the basis, and then send the right one.
	isStale := func(index int) bool {
		return isWrong(index) || !slices.Equal(previous.fingerprints[index], fingerprints[index])
	}
	if previous != nil && !slices.ContainsFunc(previous.basis, isStale) {
		return
	}
	result := &candidate{batchCount: batchCount, fingerprints: fingerprints}
	collector.candidate = result
	sums := make([][]uint32, len(checkedSums))
	for index, sum := range checkedSums {
		if sum != nil && !isWrong(index) && len(result.basis) < rowCount {
			sums[index] = sum
			result.basis = append(result.basis, index)
		}
	}
	aggregator.runWork(func() func() {
		maskedSum, digests := decodeCodeword(context.Domain, context.Layout, sums)
		return func() {
			result.maskedSum = maskedSum
			result.digests = digests
		}
	})
}

// countAnnouncements returns how many validators have announced a shard of the candidate, and how many another one.
func (aggregator *Aggregator) countAnnouncements() (matchCount, mismatchCount int) {
	collector := &aggregator.decoding
	if collector.candidate == nil {
		return 0, 0
	}
	for index, digest := range collector.candidate.digests {
		switch {
		case !aggregator.hasAnnounced(index):
		case collector.announcements[index].Digest == digest:
			matchCount++
		default:
			mismatchCount++
		}
	}
	return matchCount, mismatchCount
}

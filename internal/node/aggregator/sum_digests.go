package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// candidate is the codeword through the first k shard sums. It is the right one if k+f validators have announced the
// digests of its shards, because k of those are honest and k shards determine a codeword.
type candidate struct {
	batchCount int
	maskedSum  []uint32
	// digests is by validator index, and nil until a worker has computed it.
	digests []wire.Digest
}

func hashShardSum(domain wire.Domain, sum []uint32) wire.Digest {
	return domain.HashBulk("shard-sum", field.AsBytes(sum))
}

// broadcastShardSum announces sum, which covers all finalized batches and no longer changes, to every validator. Its
// bytes go only to this validator and the next k−1, so that each receives k sums.
func (aggregator *Aggregator) broadcastShardSum(sum []uint32) {
	context, batchCount := aggregator.State.Context, len(aggregator.State.Batches)
	aggregator.ownSum.sentBatchCount = batchCount
	clear(aggregator.decoding.sentAt)
	for offset := range context.Layout.RowCount {
		aggregator.sendShardSum((int(aggregator.Self)+offset)%len(context.Committee.Keys), sum)
	}
	aggregator.runWork(func() func() {
		message := wire.NewMessage(wire.KindShardSumDigest, protocol.ShardSumDigest{
			Round: context.Domain.Round, BatchCount: batchCount, Digest: hashShardSum(context.Domain, sum),
		})
		return func() {
			for _, key := range context.Committee.Keys {
				aggregator.Host.Send(key, message)
			}
		}
	})
}

// HandleShardSumDigest keeps the announcement of validator from that covers the most batches.
func (aggregator *Aggregator) HandleShardSumDigest(from identity.ValidatorIndex, announced *protocol.ShardSumDigest) {
	if announced.BatchCount > aggregator.decoding.announcements[from].BatchCount {
		aggregator.decoding.announcements[from] = *announced
		aggregator.decoding.expectedSince[from] = time.Time{}
		if aggregator.isRegularSender(int(from)) {
			aggregator.decoding.expectedSince[from] = aggregator.Host.Now()
		}
		if aggregator.closure != nil && aggregator.hasAnnounced(int(from)) {
			aggregator.RequestUpdate(0)
		}
	}
}

// hasAnnounced reports whether the validator with index has announced a sum of all batches.
func (aggregator *Aggregator) hasAnnounced(index int) bool {
	return aggregator.decoding.announcements[index].BatchCount == len(aggregator.State.Batches)
}

// updateCandidate computes the candidate once k sums of all batches have arrived. Before the close it does so only for
// the batches of this validator's own early sum, so at most once.
func (aggregator *Aggregator) updateCandidate() {
	collector := &aggregator.decoding
	context := aggregator.State.Context
	batchCount := len(aggregator.State.Batches)
	if collector.candidate != nil && collector.candidate.batchCount != batchCount {
		collector.candidate = nil
	}
	isDue := aggregator.closure != nil || batchCount > 0 && aggregator.ownSum.sentBatchCount == batchCount
	if !isDue || collector.candidate != nil || aggregator.maskedSum != nil {
		return
	}
	sums, _, checkedCount := aggregator.listCheckedSums()
	if checkedCount < context.Layout.RowCount {
		return
	}
	result := &candidate{batchCount: batchCount}
	collector.candidate = result
	aggregator.runWork(func() func() {
		// Every shard is interpolated from the same k sums. The digest of a further received sum would match its
		// announcement without lying on the codeword.
		digests := make([]wire.Digest, len(sums))
		parallel.ForEach(len(sums), func(index int) {
			digests[index] = hashShardSum(context.Domain, context.Layout.RepairShard(sums, index))
		})
		maskedSum := context.Layout.Decode(sums)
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

// getPredecessor returns the index of the validator at distance before this one. It is its own inverse.
func (aggregator *Aggregator) getPredecessor(distance int) int {
	validatorCount := aggregator.State.Layout.ShardCount
	return (int(aggregator.Self) + validatorCount - distance) % validatorCount
}

func (aggregator *Aggregator) isRegularSender(index int) bool {
	return aggregator.getPredecessor(index) < aggregator.State.Layout.RowCount
}

// replaceEarlySums requests before the close what the decoding needs in place of withheld or wrong early sums.
func (aggregator *Aggregator) replaceEarlySums() {
	collector := &aggregator.decoding
	batchCount := len(aggregator.State.Batches)
	if aggregator.closure != nil || batchCount == 0 || aggregator.ownSum.sentBatchCount != batchCount {
		return
	}
	// Validators send their early sums up to a tick apart, so one counts as missing only when the others have stopped.
	isIdle := aggregator.Host.Now().Sub(collector.receivedAt) >= aggregator.TimeoutFactor.Scale(minRetryDelay)/2
	if collector.candidate == nil && isIdle {
		aggregator.requestSubstitutes()
	}
	_, mismatchCount := aggregator.countAnnouncements()
	if mismatchCount < aggregator.State.Layout.RowCount {
		return
	}
	for index := range collector.announcements {
		if aggregator.hasAnnounced(index) {
			aggregator.expectShardSum(index)
		}
	}
}

// expectShardSum requests the announced sum of the validator with index, unless it is already on its way.
func (aggregator *Aggregator) expectShardSum(index int) {
	if aggregator.decoding.expectedSince[index].IsZero() {
		aggregator.decoding.expectedSince[index] = aggregator.Host.Now()
		aggregator.requestShardSum(index)
	}
}

// requestSubstitutes keeps k sums received or on their way, from the nearest announcers, once k+f validators have
// announced theirs. So a validator that is silent, slow or withholds its sum delays nobody for long.
func (aggregator *Aggregator) requestSubstitutes() {
	collector := &aggregator.decoding
	layout := aggregator.State.Layout
	now := aggregator.Host.Now()
	var announcers []int
	for distance := range layout.ShardCount {
		if index := aggregator.getPredecessor(distance); aggregator.hasAnnounced(index) {
			announcers = append(announcers, index)
		}
	}
	if len(announcers) < 2*layout.RowCount-1 {
		return
	}
	if collector.announcedAt.IsZero() && aggregator.closure != nil {
		collector.announcedAt = now
	}
	timeout, hasTimeout := aggregator.computeTransferTimeout(announcers)
	neededCount := layout.RowCount
	for _, index := range announcers {
		aggregator.expectShardSum(index)
		remaining := timeout - now.Sub(collector.expectedSince[index])
		switch {
		case aggregator.hasReceived(index) || !hasTimeout:
			neededCount--
		case remaining > 0:
			neededCount--
			aggregator.RequestUpdate(remaining)
		default:
			// An overdue sender gets two substitutes, because those may be faulty too.
			neededCount++
		}
		if neededCount == 0 {
			return
		}
	}
}

// computeTransferTimeout returns twice the median time of the sums that have arrived from announcers, with some slack.
// Faulty senders can shorten it, which costs n sums at most, and requestAllSums bounds what they can add.
func (aggregator *Aggregator) computeTransferTimeout(announcers []int) (timeout time.Duration, isKnown bool) {
	collector := &aggregator.decoding
	var transferTimes []time.Duration
	for _, index := range announcers {
		since := collector.expectedSince[index]
		if index != int(aggregator.Self) && aggregator.hasReceived(index) && !since.IsZero() {
			transferTimes = append(transferTimes, max(collector.received[index].receivedAt.Sub(since), 0))
		}
	}
	if len(transferTimes) == 0 {
		return 0, false
	}
	slices.Sort(transferTimes)
	return 2*transferTimes[(len(transferTimes)-1)/2] + aggregator.TimeoutFactor.Scale(minRetryDelay)/4, true
}

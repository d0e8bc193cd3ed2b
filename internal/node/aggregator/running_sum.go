package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/field"
)

// runningSum is the sum of this validator's shards of the heads that have isAdded, and of superseded.
type runningSum struct {
	// vector is nil while the sum is empty. It has room for the columns that sentSum repeats.
	vector []uint32
	// superseded lists the former heads that are still to be subtracted.
	superseded []*headShard
	// isShared is set once vector is sent, so that a change needs a copy. isBusy is set while a worker has it.
	isShared, isBusy bool
}

// sumTerm is a shard that a worker adds or subtracts. read is nil if the shard is missing.
type sumTerm struct {
	head  *headShard
	read  func() []uint32
	apply func(sum, shard []uint32)
}

func (aggregator *Aggregator) getShardReader(head *headShard) func() []uint32 {
	if shard := head.shard; shard != nil {
		return func() []uint32 { return shard }
	}
	return aggregator.Custodian.GetShardReader(head.batch.Digest)
}

// updateRunningSum updates the sum with the available shards. If isDue, it broadcasts the sum once that has all.
func (aggregator *Aggregator) updateRunningSum(isDue bool) {
	summer, running := &aggregator.ownSum, &aggregator.ownSum.running
	if running.isBusy || len(summer.heads) == 0 {
		return
	}
	var terms []sumTerm
	for _, head := range running.superseded {
		terms = append(terms, sumTerm{head, aggregator.getShardReader(head), field.SubtractVector})
	}
	running.superseded = nil
	isComplete := true
	for _, head := range summer.heads {
		if head.isAdded {
			continue
		}
		if read := aggregator.getShardReader(head); read != nil {
			head.isAdded = true
			terms = append(terms, sumTerm{head, read, field.AddVector})
		}
		isComplete = isComplete && head.isAdded
	}
	if len(terms) > 0 || isDue && isComplete {
		aggregator.applyTerms(terms, isDue && isComplete)
	}
}

func (aggregator *Aggregator) applyTerms(terms []sumTerm, isBroadcast bool) {
	running, batchCount := &aggregator.ownSum.running, aggregator.ownSum.seenCount
	vector, isShared, shardLength := running.vector, running.isShared, aggregator.shardLength
	running.isBusy = true
	aggregator.runWork(func() func() {
		if vector == nil || isShared {
			previous := vector
			vector = field.NewAccumulator(aggregator.getColumn(getMaxQuotaEnd(len(aggregator.stripes))))
			copy(vector[:shardLength], previous)
		}
		lostIndex := slices.IndexFunc(terms, func(term sumTerm) bool { return !term.applyTo(vector[:shardLength]) })
		if isBroadcast {
			copy(vector[shardLength:], vector)
		}
		return func() {
			running.isBusy = false
			if lostIndex >= 0 {
				aggregator.restartRunningSum(terms[lostIndex].head)
				return
			}
			running.vector = vector
			for _, term := range terms {
				aggregator.releaseShard(term.head)
			}
			// A batch that was finalized meanwhile has made the sum obsolete.
			running.isShared = isBroadcast && batchCount == len(aggregator.State.Batches)
			if running.isShared {
				aggregator.broadcastShardSum(vector)
			}
		}
	})
}

// applyTo reads the shard only now, so that one is in memory at a time. It returns false if the disk has lost it.
func (term sumTerm) applyTo(sum []uint32) (isApplied bool) {
	const rangeLength = 1 << 18
	if term.read == nil {
		return false
	}
	shard := term.read()
	if shard == nil {
		return false
	}
	parallel.ForEachRange(len(sum), rangeLength, func(start, end int) { term.apply(sum[start:end], shard[start:end]) })
	return true
}

// releaseShard frees a shard that is in the sum. A repaired one is on no disk, so it stays while a child may follow.
func (aggregator *Aggregator) releaseShard(head *headShard) {
	aggregator.Custodian.EvictShard(head.batch.Digest)
	if aggregator.closure != nil && slices.Contains(aggregator.ownSum.heads, head) {
		head.shard = nil
	}
}

// restartRunningSum discards the sum after the disk has lost the shard of lost, which is repaired if it is a head.
func (aggregator *Aggregator) restartRunningSum(lost *headShard) {
	aggregator.Custodian.ForgetShard(lost.batch.Digest)
	aggregator.ownSum.running = runningSum{}
	for _, head := range aggregator.ownSum.heads {
		head.isAdded = false
	}
}

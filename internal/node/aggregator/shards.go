package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// maxRepairCount bounds the repairs in progress, each of which holds k shards.
const maxRepairCount = 4

// shardSummer adds up this validator's shards of the finalized batches.
type shardSummer struct {
	sum []uint32
	// missing lists the batches that are not yet in sum, of the first seenCount of the round.
	missing   []*missingShard
	seenCount int
	// lastBatchAt is when the last of them was finalized. sentBatchCount of them were in the last sum that was
	// broadcast.
	lastBatchAt    time.Time
	sentBatchCount int
	// isAdding is set while a worker owns sum.
	isAdding, isComplete bool
	// failureCounts counts, by validator, the requests for a shard that it failed. Repairs ask those last.
	failureCounts []int
	// maxDelays holds each validator's slowest answer, so that a faulty validator can answer just within the timeout
	// only once.
	maxDelays []time.Duration
	// repairProgressAt is when the last valid shard arrived. No request times out while the link is in use.
	repairProgressAt time.Time
}

type missingShard struct {
	batch        *round.Batch
	finalizedAt  time.Time
	isRebuilding bool
	repair       *repair
	// shard is set once it is stored or repaired.
	shard []uint32
}

func (aggregator *Aggregator) updateShardSum() {
	summer, batches := &aggregator.ownSum, aggregator.State.Batches
	for ; summer.seenCount < len(batches); summer.seenCount++ {
		summer.lastBatchAt = aggregator.Host.Now()
		summer.missing = append(summer.missing, &missingShard{
			batch: batches[summer.seenCount], finalizedAt: aggregator.Host.Now(),
		})
	}
	repairCount := 0
	for _, missing := range summer.missing {
		if missing.shard != nil || missing.isRebuilding {
			continue
		}
		missing.shard = aggregator.Custodian.FindShard(missing.batch.Digest)
		if missing.shard == nil && repairCount < maxRepairCount &&
			(missing.repair != nil || aggregator.needsRepair(missing)) {
			repairCount++
			aggregator.updateRepair(missing)
		}
	}
	aggregator.addShards()
	if aggregator.closure != nil && len(summer.missing) == 0 && !summer.isAdding && !summer.isComplete {
		summer.isComplete = true
		if summer.sentBatchCount != len(batches) {
			aggregator.broadcastShardSum(summer.sum)
		}
	}
}

// SendEarlySum uses the idle links shortly before deadline to exchange the shard sums, once in a round, if uploads
// appear to be over. A sum of masked updates reveals nothing. If another batch follows, the close sends the sum again.
func (aggregator *Aggregator) SendEarlySum(deadline time.Time) {
	summer, state, now := &aggregator.ownSum, aggregator.State, aggregator.Host.Now()
	if summer.sentBatchCount > 0 || summer.sum == nil || len(summer.missing) > 0 || summer.isAdding ||
		summer.seenCount < len(state.Batches) ||
		now.Sub(summer.lastBatchAt) < aggregator.TimeoutFactor.Scale(minRetryDelay) ||
		deadline.Sub(now) > aggregator.computeRetryDelay(len(state.Committee.Keys)) {
		return
	}
	if !aggregator.Peers.IsAnyBusy(state.Committee, state.Domain.Round, state.Phase) {
		aggregator.broadcastShardSum(slices.Clone(summer.sum))
	}
}

// needsRepair reports whether the gateway has had its time to deliver the shard. A repair costs k times the bytes.
func (aggregator *Aggregator) needsRepair(missing *missingShard) bool {
	if aggregator.Custodian.IsHeld(missing.batch.Digest) {
		return false
	}
	delay := aggregator.computeRetryDelay(len(aggregator.State.Committee.Keys))
	if gateway := missing.batch.Certificate.Manifest.Commitment.Gateway; aggregator.closure != nil ||
		!aggregator.Peers.IsConnected(aggregator.State.Committee.Keys[gateway]) {
		delay = aggregator.TimeoutFactor.Scale(minRetryDelay)
	}
	return aggregator.Host.Now().Sub(missing.finalizedAt) >= delay
}

func (aggregator *Aggregator) addShards() {
	summer := &aggregator.ownSum
	if summer.isAdding {
		return
	}
	var shards [][]uint32
	summer.missing = slices.DeleteFunc(summer.missing, func(missing *missingShard) bool {
		if missing.shard != nil {
			shards = append(shards, missing.shard)
			batchShards := &aggregator.sketches.batchShards[missing.batch.Certificate.Manifest.Commitment.Hospital]
			*batchShards = append(*batchShards, missing.shard)
		}
		return missing.shard != nil
	})
	if len(shards) == 0 {
		return
	}
	if summer.sum == nil {
		summer.sum = make([]uint32, aggregator.State.Layout.GetShardLength())
	}
	summer.isAdding = true
	sum := summer.sum
	aggregator.runWork(func() func() {
		for _, shard := range shards {
			field.AddVector(sum, shard)
		}
		return func() { summer.isAdding = false }
	})
}

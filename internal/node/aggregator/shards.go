package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/repair"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// shardSummer adds up this validator's shards of the heads of all chains.
type shardSummer struct {
	fetcher *repair.Fetcher
	// heads holds the heads after the first seenCount batches of the round.
	heads     []*headShard
	seenCount int
	// lastBatchAt is when the last of those batches was finalized.
	lastBatchAt time.Time
	// lastShardAt is when the shard of a head was last found stored.
	lastShardAt time.Time
	// isEarlySumDue is set from the first attempt to send an early sum until the next batch.
	isEarlySumDue bool
	// sentBatchCount batches were finalized at the last broadcast of a sum.
	sentBatchCount int
	isAdding       bool
	// sum is the last one that was broadcast. isComplete is set once it is that of the closed round.
	sum        []uint32
	isComplete bool
}

type headShard struct {
	batch       *round.Batch
	finalizedAt time.Time
	// isRepairing is never cleared, so that a gateway cannot restart a repair with an invalid delivery.
	isRepairing bool
	// shard is set once it is stored or repaired.
	shard []uint32
}

func (aggregator *Aggregator) newFetcher() *repair.Fetcher {
	return repair.NewFetcher(repair.Config{
		Host:          aggregator.Host,
		Round:         aggregator.State.Context,
		TimeoutFactor: aggregator.TimeoutFactor,
		RunWork:       aggregator.runWork,
		UseShards:     aggregator.rebuildShard,
	})
}

func (aggregator *Aggregator) updateShardSum() {
	summer := &aggregator.ownSum
	aggregator.updateHeads()
	var repairs []*round.Batch
	for _, head := range summer.heads {
		if head.shard == nil {
			head.shard = aggregator.Custodian.FindShard(head.batch.Digest)
			if head.shard != nil {
				summer.lastShardAt = aggregator.Host.Now()
			}
		}
		if head.shard == nil && (head.isRepairing || aggregator.needsRepair(head)) {
			head.isRepairing = true
			repairs = append(repairs, head.batch)
		}
	}
	summer.fetcher.Update(repairs)
	switch {
	case aggregator.closure == nil:
	case summer.sentBatchCount == summer.seenCount:
		summer.isComplete = true
	default:
		aggregator.addAndBroadcastShards()
	}
}

func (aggregator *Aggregator) updateHeads() {
	summer := &aggregator.ownSum
	for _, batch := range aggregator.State.Batches[summer.seenCount:] {
		parent := batch.GetCommitment().Parent
		summer.seenCount++
		summer.isEarlySumDue = false
		summer.lastBatchAt = aggregator.Host.Now()
		summer.heads = slices.DeleteFunc(summer.heads, func(head *headShard) bool {
			return head.batch.Digest == parent
		})
		summer.heads = append(summer.heads, &headShard{batch: batch, finalizedAt: summer.lastBatchAt})
	}
}

// SendEarlySum uses the idle links shortly before deadline to exchange the shard sums, once in a round, if uploads
// appear to be over. A sum of masked updates reveals nothing. If another batch follows, the close sends the sum again.
func (aggregator *Aggregator) SendEarlySum(deadline time.Time) {
	state := aggregator.State
	now := aggregator.Host.Now()
	isIdle := now.Sub(aggregator.ownSum.lastBatchAt) >= aggregator.TimeoutFactor.Scale(minRetryDelay)
	isDeadlineNear := deadline.Sub(now) <= aggregator.computeRetryDelay(len(state.Committee.Keys))
	if aggregator.ownSum.sentBatchCount == 0 && isIdle && isDeadlineNear &&
		!aggregator.Peers.IsAnyBusy(state.ListGatewayKeys(), state.Domain.Round, state.Phase) {
		aggregator.ownSum.isEarlySumDue = true
		aggregator.addAndBroadcastShards()
	}
}

// addAndBroadcastShards does nothing while a shard is missing or a worker is adding them.
func (aggregator *Aggregator) addAndBroadcastShards() {
	summer := &aggregator.ownSum
	var shards [][]uint32
	for _, head := range summer.heads {
		if head.shard == nil {
			return
		}
		shards = append(shards, head.shard)
	}
	if summer.isAdding || len(shards) == 0 {
		return
	}
	summer.isAdding = true
	batchCount := summer.seenCount
	aggregator.runWork(func() func() {
		sum := make([]uint32, len(shards[0]))
		field.SumVectors(sum, shards)
		return func() {
			summer.isAdding = false
			// A batch that was finalized meanwhile has made the sum obsolete.
			if batchCount == len(aggregator.State.Batches) {
				summer.sum = sum
				aggregator.broadcastShardSum(sum)
			}
		}
	})
}

// needsRepair reports whether the gateway has had its time to deliver the shard. A repair costs k times the bytes.
func (aggregator *Aggregator) needsRepair(head *headShard) bool {
	if aggregator.Custodian.IsHeld(head.batch.Digest) {
		return false
	}
	committee := aggregator.State.Committee
	shardCount := len(committee.Keys)
	waitStart := head.finalizedAt
	summer := &aggregator.ownSum
	isReceiving := aggregator.Host.Now().Sub(summer.lastShardAt) < aggregator.TimeoutFactor.Scale(minRetryDelay)
	switch {
	case !aggregator.Peers.IsConnected(aggregator.State.GetGatewayKey(head.batch.GetCommitment().Gateway)):
		shardCount = 0
	case aggregator.closure != nil, summer.isEarlySumDue && !isReceiving:
		// The sum now waits for this shard, so the gateway gets only the time for the recipients beyond its quorum.
		shardCount -= committee.GetQuorum()
	default:
		// While batches are being finalized, the shard waits behind their deliveries, and a child may make it obsolete.
		// A repair would delay those deliveries, and so cause further repairs (journal/pacing.md).
		waitStart = summer.lastBatchAt
	}
	return aggregator.Host.Now().Sub(waitStart) >= aggregator.computeRetryDelay(shardCount)
}

// HandleShardResponse passes the shard of validator from to the repair that has asked for it.
func (aggregator *Aggregator) HandleShardResponse(
	from identity.ValidatorIndex, response *protocol.ShardReference, body []byte,
) {
	aggregator.ownSum.fetcher.HandleResponse(from, response, body)
}

// rebuildShard does not compare its result with the root: a Byzantine gateway may have committed to garbage there.
func (aggregator *Aggregator) rebuildShard(batch *round.Batch, shards [][]uint32) (completion func()) {
	shard := aggregator.State.Layout.RepairShard(shards, int(aggregator.Self))
	return func() {
		for _, head := range aggregator.ownSum.heads {
			if head.batch == batch {
				head.shard = shard
			}
		}
	}
}

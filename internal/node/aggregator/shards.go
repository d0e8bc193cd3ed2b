package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/repair"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// shardSummer adds up this validator's shards of the heads of all chains.
type shardSummer struct {
	fetcher *repair.Fetcher
	// heads holds the heads after the first seenCount batches of the round.
	heads     []*headShard
	seenCount int
	// lastBatchAt is when the last of those batches was finalized.
	lastBatchAt time.Time
	// isEarlySumDue is set from the first attempt to send an early sum until the next batch.
	isEarlySumDue bool
	running       runningSum
	// sent is the last of sentCount broadcast sums, or nil.
	sent      *sentSum
	sentCount int
}

type headShard struct {
	batch *round.Batch
	// delivery is nil while the gateway is busy with a later batch.
	delivery *transfer.Watch
	// earlyDelivery is the same, but outlasts the batches of other gateways, and tolerates a slower one.
	earlyDelivery          *transfer.Watch
	isDeclined, isDeferred bool
	// isRepairing is never cleared, so that a gateway cannot restart a repair with an invalid delivery.
	isRepairing bool
	// shard is set once it is repaired, or stored by a custodian that keeps all in memory.
	shard []uint32
	// isAdded is set once the running sum or its worker has the shard.
	isAdded bool
}

func (aggregator *Aggregator) newFetcher() *repair.Fetcher {
	return repair.NewFetcher(repair.Config{
		Host:          aggregator.Host,
		Round:         aggregator.State.Context,
		TimeoutFactor: aggregator.TimeoutFactor,
		IsReachable:   aggregator.Peers.IsReachable,
		FirstIndex:    int(aggregator.Self),
		RunWork:       aggregator.runWork,
		UseShards:     aggregator.rebuildShard,
	})
}

// updateShardSum gets the shard of each head from its gateway, or else repairs it. Once the round has its result,
// nobody needs this validator's sum, and the stripes of its peers cost it less than one repair.
func (aggregator *Aggregator) updateShardSum() {
	summer := &aggregator.ownSum
	isNeeded := !aggregator.hasEnded()
	aggregator.updateHeads()
	isDeferring := aggregator.IsDeferringShards()
	var repairs []*round.Batch
	for _, head := range summer.heads {
		if head.shard == nil && !aggregator.Custodian.KeepsShardsOnDisk() {
			head.shard = aggregator.Custodian.FindShard(head.batch.Digest)
		}
		switch {
		case head.isAdded || !isNeeded || aggregator.getShardReader(head) != nil:
			aggregator.declineDelivery(head)
		case isDeferring:
			aggregator.deferDelivery(head)
		case head.isRepairing || aggregator.updateDelivery(head):
			head.isRepairing = true
			repairs = append(repairs, head.batch)
		}
	}
	// The stripes would wait behind the shards of a repair on their connections.
	if aggregator.isRepairPostponed() {
		repairs = nil
	}
	summer.fetcher.Update(repairs)
	switch {
	case !isNeeded:
		summer.cancelSentSum()
		summer.running.vector = nil
	case aggregator.closure != nil && aggregator.hasSentSum():
		aggregator.announceSum()
	// Shards that stay in memory are added only at the end, when most have been superseded.
	case aggregator.closure != nil || aggregator.Custodian.KeepsShardsOnDisk():
		aggregator.updateRunningSum(aggregator.closure != nil)
	}
}

func (aggregator *Aggregator) getGatewayKey(head *headShard) identity.PublicKey {
	return aggregator.State.GetGatewayKey(head.batch.GetCommitment().Gateway)
}

// IsDeferringShards reports that the shards of finalized batches must leave the link to a download until the close. The
// inputs of both this round and the previous one are then missing, so the validator cannot vote for a result.
func (aggregator *Aggregator) IsDeferringShards() bool {
	isMissing := func(digest wire.Digest) bool {
		return digest != wire.Digest{} && !aggregator.Artifacts.Has(digest) && !aggregator.Artifacts.IsWriting(digest)
	}
	steps := aggregator.State.StudyState.Steps
	if len(steps) == 0 || aggregator.closure != nil {
		return false
	}
	last := &steps[len(steps)-1]
	return last.Model == aggregator.State.StudyState.Model && (isMissing(last.Model) || isMissing(last.State)) &&
		(isMissing(last.Base) || isMissing(last.BaseState))
}

// deferDelivery cancels the shard of head. The gateway sends it again once a probe is answered.
func (aggregator *Aggregator) deferDelivery(head *headShard) {
	if !head.isDeferred && !aggregator.Custodian.IsHeld(head.batch.Digest) {
		head.isDeferred = true
		aggregator.getInbox(wire.KindShardDelivery).Decline(aggregator.getGatewayKey(head))
	}
}

// declineDelivery waits for the close, since it would also cancel the shard of a later batch.
func (aggregator *Aggregator) declineDelivery(head *headShard) {
	if aggregator.closure != nil && !head.isDeclined && !aggregator.Custodian.IsHeld(head.batch.Digest) {
		head.isDeclined = true
		aggregator.getInbox(wire.KindShardDelivery).Decline(aggregator.getGatewayKey(head))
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
			if head.batch.Digest == parent && head.isAdded {
				summer.running.superseded = append(summer.running.superseded, head)
			}
			return head.batch.Digest == parent
		})
		// The earlier heads have waited behind this batch, so that time does not count against their gateways.
		for _, head := range summer.heads {
			head.delivery = nil
		}
		summer.heads = append(summer.heads, &headShard{batch: batch})
	}
}

// SendEarlySum uses the idle links shortly before the deadline to exchange the shard sums, if uploads appear to be
// over. A sum of masked updates reveals nothing. If another batch follows, the sum is sent again.
func (aggregator *Aggregator) SendEarlySum(timeToDeadline time.Duration) {
	state := aggregator.State
	summer := &aggregator.ownSum
	isIdle := aggregator.Host.Now().Sub(summer.lastBatchAt) >= aggregator.TimeoutFactor.Scale(transfer.StallTimeout)
	// The recipients' links may be slower than the own one.
	lead := max(time.Duration(state.Study.Settings.GracePeriod), aggregator.computeDispersalTime())
	if !isIdle || timeToDeadline > lead || aggregator.hasSentSum() || summer.sentCount >= maxEarlyCount-1 {
		return
	}
	// A busy gateway will probably make the sum obsolete. But those that hold the grace period open may be lying.
	maxBusyCount := 0
	if timeToDeadline <= 0 {
		maxBusyCount = state.Committee.GetThreshold() - 1
	}
	busyKeys := slices.DeleteFunc(slices.Clone(state.ListGatewayKeys()), func(key identity.PublicKey) bool {
		return !aggregator.Peers.IsAnyBusy([]identity.PublicKey{key}, state.Domain.Round, state.Phase)
	})
	if len(busyKeys) <= maxBusyCount {
		summer.isEarlySumDue = true
		aggregator.updateRunningSum(true)
	}
}

// computeDispersalTime returns the time in which a link like the own one delivers a batch, with some slack.
func (aggregator *Aggregator) computeDispersalTime() time.Duration {
	sizeBytes := len(aggregator.State.Committee.Keys) * aggregator.getShardSize()
	return aggregator.TimeoutFactor.Scale(transfer.StallTimeout) + transfer.ComputeLinkTime(aggregator.Host, sizeBytes)
}

// updateDelivery reports whether the gateway of head has stopped sending the shard. A repair costs k times the bytes.
func (aggregator *Aggregator) updateDelivery(head *headShard) (isOverdue bool) {
	summer := &aggregator.ownSum
	gateway := aggregator.getGatewayKey(head)
	// While batches are being finalized, the shard waits behind their deliveries, and a child may make it obsolete.
	// A repair would delay those deliveries, and so cause further repairs (journal/pacing.md).
	// On a slow link, a shard can wait behind the others until the close.
	isIdle := summer.isEarlySumDue || aggregator.Host.Now().Sub(summer.lastBatchAt) >= aggregator.computeDispersalTime()
	isDue := aggregator.closure != nil || !aggregator.Peers.IsConnected(gateway) ||
		isIdle && aggregator.quotas.isUnmasker(int(aggregator.Self))
	state := aggregator.State
	isBusy := aggregator.closure == nil &&
		aggregator.Peers.IsAnyBusy([]identity.PublicKey{gateway}, state.Domain.Round, state.Phase)
	if isBusy {
		head.delivery = nil
		head.earlyDelivery = nil
		return false
	}
	if head.delivery == nil {
		head.delivery = aggregator.newDeliveryWatch(head, 0)
	}
	head.delivery.Update(state.Layout.RowCount)
	isWithheld := aggregator.closure == nil && aggregator.updateEarlyDelivery(head)
	isOverdue = isWithheld || isDue && head.delivery.IsOverdue() && !aggregator.expectsEnoughSums()
	return isOverdue && !aggregator.Custodian.IsHeld(head.batch.Digest) && !aggregator.isRepairPostponed()
}

// updateEarlyDelivery reports whether the downlink has been idle for the time of a repair, while the gateway has not
// sent at the rate that its own link allows. The repair is then cheaper now than after the close.
func (aggregator *Aggregator) updateEarlyDelivery(head *headShard) (isOverdue bool) {
	state := aggregator.State
	if head.earlyDelivery == nil {
		repairTime := transfer.ComputeLinkTime(aggregator.Host, state.Layout.RowCount*aggregator.getShardSize())
		head.earlyDelivery = aggregator.newDeliveryWatch(head, transfer.StallTimeout+repairTime)
	}
	hospital := &state.Membership.Hospitals[head.batch.GetCommitment().Gateway.GetHospital()]
	rates := aggregator.Host.GetLinkRates()
	rateRatio := max(float64(min(rates.Send, rates.Receive))/float64(hospital.GetLinkBytesPerSecond()), 1)
	head.earlyDelivery.Update(int(rateRatio * float64(state.Layout.ShardCount)))
	return head.earlyDelivery.IsOverdue()
}

// newDeliveryWatch waits for the shard of head. extraTime is added to its timeout.
func (aggregator *Aggregator) newDeliveryWatch(head *headShard, extraTime time.Duration) *transfer.Watch {
	// A connection carries one message at a time, so the shard may wait for a stripe of the previous round.
	inbox := aggregator.getInbox(wire.KindShardDelivery)
	inbox.PrecedingKind = wire.KindStripe
	timeout := transfer.StallTimeout + extraTime
	if _, isRelayed := aggregator.CountRelayedBytes(head.batch); isRelayed {
		timeout += transfer.StallTimeout // The gateway replaces a missing fragment only once it is overdue.
		inbox.CountRelayedBytes = func() int {
			sizeBytes, _ := aggregator.CountRelayedBytes(head.batch)
			return sizeBytes
		}
	}
	inbox.GetTimeout = func() time.Duration { return aggregator.TimeoutFactor.Scale(timeout) }
	return inbox.NewWatch(aggregator.getGatewayKey(head), aggregator.stripes[0].getMaxSize()+aggregator.getShardSize())
}

// expectsEnoughSums reports that a validator on a slow link can expect k+f sums from the unmaskers. Those that have
// all shards announce theirs at the close, so a longer wait would only serve the faulty ones.
func (aggregator *Aggregator) expectsEnoughSums() bool {
	quotas := aggregator.quotas
	if quotas.isUnmasker(int(aggregator.Self)) || len(quotas.unmaskers) < 2*aggregator.State.Layout.RowCount-1 {
		return false
	}
	return aggregator.closure == nil || !aggregator.hasElapsed(aggregator.closedAt, transfer.StallTimeout)
}

// isRepairPostponed reports that k+f other sums exist, so that the round probably ends without this validator's. Its
// shard may be waiting behind the gateway's sums. But faulty validators may have announced theirs to this one alone,
// so the wait after the close ends at a peer's request, or lasts as long as a trickling gateway could make it.
func (aggregator *Aggregator) isRepairPostponed() bool {
	isDecoded := aggregator.closure != nil && !aggregator.isDecoding(blockQuota) && aggregator.HasEnoughAnnouncedSums()
	sizeBytes := 2 * aggregator.State.Layout.RowCount * aggregator.getShardSize()
	timeout := 2*transfer.StallTimeout + transfer.ComputeLinkTime(aggregator.Host, sizeBytes)
	return isDecoded && !aggregator.isSumNeeded() &&
		aggregator.Host.Now().Sub(aggregator.closedAt) < aggregator.TimeoutFactor.Scale(timeout)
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

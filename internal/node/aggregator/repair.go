package aggregator

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// repair rebuilds this validator's shard of one batch from k others. Slices are by validator index.
type repair struct {
	shards [][]uint32
	// requestedAt is zero for a validator with no request outstanding.
	requestedAt []time.Time
	// askedAt is the time of the last request, answered or not.
	askedAt    []time.Time
	isChecking []bool
}

// updateRepair keeps enough requests outstanding to reach k shards, and rebuilds the shard once it has them.
func (aggregator *Aggregator) updateRepair(missing *missingShard) {
	state, now := aggregator.State, aggregator.Host.Now()
	validatorCount := len(state.Committee.Keys)
	if missing.repair == nil {
		missing.repair = &repair{
			shards: make([][]uint32, validatorCount), requestedAt: make([]time.Time, validatorCount),
			askedAt: make([]time.Time, validatorCount), isChecking: make([]bool, validatorCount),
		}
	}
	work, validCount, awaitedCount := missing.repair, 0, 0
	var candidates []int
	for index := range validatorCount {
		if !work.requestedAt[index].IsZero() && aggregator.isRequestExpired(now.Sub(work.requestedAt[index])) {
			work.requestedAt[index] = time.Time{}
			aggregator.ownSum.failureCounts[index]++
		}
		switch {
		case work.shards[index] != nil:
			validCount++
		case work.isChecking[index] || !work.requestedAt[index].IsZero():
			awaitedCount++
		case index != aggregator.Self && now.Sub(work.askedAt[index]) >= minRetryDelay:
			candidates = append(candidates, index)
		}
	}
	if validCount >= state.Layout.RowCount {
		aggregator.rebuildShard(missing)
		return
	}
	aggregator.sortRepairSources(missing, candidates)
	request := wire.NewMessage(wire.KindShardRequest,
		protocol.ShardReference{Round: state.Domain.Round, Batch: missing.batch.Digest})
	for _, index := range candidates[:min(len(candidates), max(0, state.Layout.RowCount-validCount-awaitedCount))] {
		work.requestedAt[index], work.askedAt[index] = now, now
		aggregator.Host.Send(state.Committee.Keys[index], request)
	}
}

// isRequestExpired reports that a request of age has timed out: no shard is arriving, or a slow link would have carried
// all outstanding shards twice. Without the second limit, faulty validators could take turns to serve one shard per
// timeout.
func (aggregator *Aggregator) isRequestExpired(age time.Duration) bool {
	return min(age, aggregator.Host.Now().Sub(aggregator.ownSum.repairProgressAt)) >
		aggregator.computeRetryDelay(maxRepairCount) ||
		age > aggregator.computeRetryDelay(2*maxRepairCount*aggregator.State.Layout.RowCount)
}

// sortRepairSources puts first the validators that have failed least, are connected and acknowledged the batch.
// Ties go to the fastest, and then follow this validator's index, which spreads the repairs of different validators.
func (aggregator *Aggregator) sortRepairSources(missing *missingShard, candidates []int) {
	keys, maxDelays := aggregator.State.Committee.Keys, aggregator.ownSum.maxDelays
	costs := make([]int, len(keys))
	for index, key := range keys {
		costs[index] = 2*aggregator.ownSum.failureCounts[index] + 1
		if !aggregator.Peers.IsConnected(key) {
			costs[index] += 4
		}
	}
	for _, acknowledgement := range missing.batch.Certificate.Acknowledgements {
		costs[acknowledgement.Attestation.Signer]--
	}
	getDistance := func(index int) int { return (index - aggregator.Self + len(keys)) % len(keys) }
	slices.SortFunc(candidates, func(left, right int) int {
		return cmp.Or(cmp.Compare(costs[left], costs[right]), cmp.Compare(maxDelays[left], maxDelays[right]),
			cmp.Compare(getDistance(left), getDistance(right)))
	})
}

// HandleShardResponse keeps the shard of validator from if it passes both the root and the fingerprint check.
func (aggregator *Aggregator) HandleShardResponse(from int, response *protocol.ShardReference, body []byte) {
	position := slices.IndexFunc(aggregator.ownSum.missing, func(missing *missingShard) bool {
		return missing.batch.Digest == response.Batch
	})
	if position < 0 {
		return
	}
	missing, context := aggregator.ownSum.missing[position], aggregator.State.Context
	work := missing.repair
	if work == nil || work.askedAt[from].IsZero() || work.isChecking[from] || work.shards[from] != nil {
		return
	}
	work.requestedAt[from], work.isChecking[from] = time.Time{}, true
	aggregator.ownSum.maxDelays[from] = max(aggregator.ownSum.maxDelays[from],
		aggregator.Host.Now().Sub(work.askedAt[from]))
	aggregator.runWork(func() func() {
		err := context.CheckShard(&missing.batch.Certificate.Manifest, from, body, response.Proof)
		return func() {
			work.isChecking[from] = false
			if err != nil {
				// An honest validator may lack a shard that it did not acknowledge, and must stay ahead of the faulty
				// validators.
				if len(body) > 0 || hasAcknowledged(missing.batch, from) {
					aggregator.ownSum.failureCounts[from]++
				}
				return
			}
			work.shards[from], aggregator.ownSum.repairProgressAt = field.AsVector[uint32](body), aggregator.Host.Now()
		}
	})
}

// rebuildShard does not compare its result with the root: a Byzantine gateway may have committed to garbage there.
func (aggregator *Aggregator) rebuildShard(missing *missingShard) {
	shards, layout := slices.Clone(missing.repair.shards), aggregator.State.Layout
	missing.isRebuilding, missing.repair = true, nil
	aggregator.runWork(func() func() {
		shard := layout.RepairShard(shards, aggregator.Self)
		return func() { missing.isRebuilding, missing.shard = false, shard }
	})
}

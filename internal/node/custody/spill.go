package custody

import (
	"bytes"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// All members share this memory for the shards of batches that are not yet ordered. Beyond it each has one shard, for
// the head of its chain.
const (
	memberPoolShardCount = 256
	memberPoolBytes      = 256 << 20
)

// spillState says where the shard of a stored batch is.
type spillState uint8

const (
	spillNone spillState = iota
	// spillBusy lasts while a worker writes or reads the shard's own blob.
	spillBusy
	spillDone
)

// limitMemberShards moves shards out of memory, oldest first, while the members exceed their pool. Members that never
// order their batches could otherwise each hold a whole limit of shards.
func (custodian *Custodian) limitMemberShards() {
	state := custodian.State
	memberCount := len(state.Membership.Hospitals) - len(state.Committee.Keys)
	shardBytes := field.ElementSize * state.Layout.GetShardLength()
	limit := memberCount + min(memberPoolShardCount, memberPoolBytes/shardBytes)
	if len(custodian.liveBatches) <= limit {
		return
	}
	var resident []*storedDelivery
	isAwaited := map[*storedDelivery]bool{}
	for _, held := range custodian.liveBatches {
		isLive := !held.isReleased && custodian.deliveries[held.subject] == held
		if isLive && held.spill == spillNone && !state.Committee.HasValidator(held.account.Gateway.GetHospital()) {
			resident = append(resident, held)
		}
		if held.unverified != nil {
			isAwaited[custodian.deliveries[held.commitment.Parent]] = true
		}
	}
	excessCount := len(resident) - limit
	for _, held := range resident {
		parent := custodian.deliveries[held.commitment.Parent]
		isParentUsable := parent != nil && parent.account == held.account && !parent.isReleased
		switch {
		case excessCount <= 0:
			return
		case held.unverified != nil && (!isParentUsable || held.lacksEvidence()):
			// Nothing was acknowledged, and an honest gateway's probe finds the shard missing.
			held.unverified = nil
			delete(custodian.deliveries, held.subject)
			excessCount--
		case held.stored != nil && !isAwaited[held] &&
			round.GetBatchStatus(state, held.subject, held.commitment) == round.BatchPending:
			custodian.spillShard(held)
			excessCount--
		}
	}
}

func (custodian *Custodian) formatSpillName(held *storedDelivery) string {
	return formatBlobName(custodian.State.Domain.Round, held.subject) + spillSuffix
}

// detachShard frees the segment from which a restart has read held. It copies the shard only if the earlier process had
// it in memory.
func (custodian *Custodian) detachShard(held *storedDelivery, isSpilled bool) {
	switch status := round.GetBatchStatus(custodian.State, held.subject, held.commitment); {
	case status == round.BatchUnacceptable || status == round.BatchSuperseded:
		held.releaseShard()
	case isSpilled || held.stored.hasOwnSegment:
		held.spill = spillDone
		held.setShard(nil)
	default:
		held.setShard(bytes.Clone(held.stored.shard))
	}
}

// spillShard writes the shard again, because reading it from its segment would load all others of that segment too.
func (custodian *Custodian) spillShard(held *storedDelivery) {
	if held.stored.hasOwnSegment {
		custodian.EvictShard(held.subject)
		return
	}
	held.spill = spillBusy
	shard := held.stored.shard
	name := custodian.formatSpillName(held)
	custodian.Host.Go(func() func() {
		custodian.Store.WriteBlob(name, shard)
		return func() {
			if custodian.isClosed {
				custodian.deleteLateBlobs(name)
				return
			}
			held.spill = spillDone
			held.setShard(nil)
			custodian.updateBatches()
		}
	})
}

// restoreShard starts reading the shard of held, which may be nil, if it is spilled.
func (custodian *Custodian) restoreShard(held *storedDelivery) {
	if held == nil || held.spill != spillDone || held.isReleased || custodian.isClosed {
		return
	}
	held.spill = spillBusy
	name, sizeBytes := custodian.formatSpillName(held), held.stored.ShardSizeBytes
	if held.stored.hasOwnSegment {
		name = formatBlobName(custodian.State.Domain.Round, held.subject)
	}
	custodian.Host.Go(func() func() {
		data, isFound := custodian.Store.ReadBlob(name)
		return func() {
			held.spill = spillNone
			if !isFound {
				custodian.ForgetShard(held.subject)
			} else if !held.isReleased {
				held.setShard(data[:sizeBytes])
			}
			custodian.updateBatches()
			custodian.OnStored()
		}
	})
}

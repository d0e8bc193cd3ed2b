package custody

import (
	"slices"

	"tavora.example/fedledger/internal/round"
)

// Update follows the ledger's decisions. It verifies the shards that have waited for their parent, and frees the memory
// of those that will not be summed. All shards stay on the disk until the round ends.
func (custodian *Custodian) Update() {
	custodian.updateReservations()
	if custodian.updatedHeight != custodian.State.Height {
		custodian.updatedHeight = custodian.State.Height
		custodian.updateBatches()
	}
}

func (custodian *Custodian) updateBatches() {
	for _, held := range custodian.liveBatches {
		custodian.updateBatch(held)
	}
	custodian.liveBatches = slices.DeleteFunc(custodian.liveBatches, func(held *storedDelivery) bool {
		return held.isReleased || custodian.deliveries[held.subject] != held
	})
	if custodian.keepsShardsOnDisk {
		custodian.evictOldShards()
	}
	custodian.limitMemberShards()
}

func (custodian *Custodian) updateBatch(held *storedDelivery) {
	status := round.GetBatchStatus(custodian.State, held.subject, held.commitment)
	parent := custodian.deliveries[held.commitment.Parent]
	held.isUnacceptable = status == round.BatchUnacceptable || parent != nil && parent.isUnacceptable
	parentShard := custodian.FindShard(held.commitment.Parent)
	switch {
	case held.isUnacceptable || status == round.BatchSuperseded:
		held.releaseShard()
	case held.unverified == nil && status == round.BatchHead && held.stored != nil && !held.stored.hasOwnSegment:
		custodian.restoreShard(held)
	case held.unverified == nil:
	case status != round.BatchHead && held.lacksEvidence():
		// A restarted gateway has no evidence of its finalized head, so the shard waits until this validator executes
		// that.
	case status == round.BatchHead || !held.commitment.HasParent():
		// The signers of a finalized batch have compared it with its parent.
		custodian.verifyShard(held, nil)
	case parentShard != nil:
		custodian.verifyShard(held, parentShard)
	default:
		custodian.restoreShard(parent)
	}
}

func (held *storedDelivery) lacksEvidence() bool {
	return held.unverified.Manifest.Layers != nil && held.unverified.evidence == nil
}

// releaseShard frees the shard, unless a worker has it.
func (held *storedDelivery) releaseShard() {
	held.isReleased = held.unverified != nil || held.stored != nil
	held.unverified = nil
	if held.stored != nil {
		held.setShard(nil)
	}
}

func (held *storedDelivery) setShard(shard []byte) {
	if held.lightAnswers != nil {
		held.lightAnswers.Cancel()
		held.lightAnswers = nil
	}
	replacement := *held.stored
	replacement.shard = shard
	held.stored = &replacement
}

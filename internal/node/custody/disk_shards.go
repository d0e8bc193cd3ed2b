package custody

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// maxDiskAnswerCount bounds the shards that are read or queued for one validator. It has one request outstanding, which
// may overtake the acknowledgement of the previous answer.
const maxDiskAnswerCount = 2

// diskAnswer is an answer to a request for a shard that may have been read for it alone.
type diskAnswer struct {
	batch wire.Digest
	// isDeclined is set only while isReading. The network cancels an answer that it has queued.
	isReading, isDeclined bool
	transfer              wire.Transfer
}

// countMemoryShards returns how many shards fit ShardMemoryBytes.
func (custodian *Custodian) countMemoryShards() int {
	shardBytes := field.ElementSize * custodian.State.Layout.GetShardLength()
	return cmp.Or(custodian.ShardMemoryBytes, core.DefaultShardMemoryBytes) / shardBytes
}

// KeepsShardsOnDisk reports that a shard of each hospital would not fit the memory. Each shard then has a segment of
// its own, and only the latest stay in memory. Any number of small shards stays, to save a sync and reads each.
func (custodian *Custodian) KeepsShardsOnDisk() bool { return custodian.keepsShardsOnDisk }

// evictOldShards frees the shards beyond ShardMemoryBytes.
func (custodian *Custodian) evictOldShards() {
	remainingCount := custodian.countMemoryShards()
	for _, held := range slices.Backward(custodian.liveBatches) {
		if custodian.FindShard(held.subject) != nil {
			if remainingCount <= 0 {
				custodian.EvictShard(held.subject)
			}
			remainingCount--
		}
	}
}

// EvictShard frees the memory of the shard of batch, if it has a segment of its own.
func (custodian *Custodian) EvictShard(batch wire.Digest) {
	if held := custodian.deliveries[batch]; custodian.FindShard(batch) != nil && held.stored.hasOwnSegment {
		held.spill = spillDone
		held.setShard(nil)
	}
}

// GetShardReader returns nil unless the shard of batch is in memory or in a segment of its own. A worker calls read,
// which returns nil if the disk has lost it. The caller must then call ForgetShard.
func (custodian *Custodian) GetShardReader(batch wire.Digest) (read func() []uint32) {
	if shard := custodian.FindShard(batch); shard != nil {
		return func() []uint32 { return shard }
	}
	held := custodian.deliveries[batch]
	if held == nil || held.stored == nil || !held.stored.hasOwnSegment {
		return nil
	}
	name, sizeBytes := formatBlobName(custodian.State.Domain.Round, batch), held.stored.ShardSizeBytes
	return func() []uint32 {
		if data, _ := custodian.Store.ReadBlob(name); len(data) >= sizeBytes {
			return field.AsVector[uint32](data[:sizeBytes])
		}
		return nil
	}
}

// ForgetShard drops the delivery of a shard that the disk has lost, so that it is repaired like any that is missing.
func (custodian *Custodian) ForgetShard(batch wire.Digest) {
	if held := custodian.deliveries[batch]; held != nil && held.stored != nil {
		delete(custodian.deliveries, batch)
	}
}

// serveStoredShard answers a request for the shard of held, which has a segment of its own. It drops the request of a
// peer that has not read its earlier answers, because each of those holds memory.
func (custodian *Custodian) serveStoredShard(from identity.GatewayIndex, held *storedDelivery) {
	answers := slices.DeleteFunc(custodian.diskAnswers[from], func(answer *diskAnswer) bool {
		return !answer.isReading && !answer.transfer.IsPending()
	})
	custodian.diskAnswers[from] = answers
	for _, answer := range answers {
		if answer.isDeclined && answer.batch == held.subject {
			answer.isDeclined = false
			return
		}
	}
	if len(answers) >= maxDiskAnswerCount || len(answers) > 0 && custodian.State.Committee.IsLightGateway(from) {
		return
	}
	answer, read := &diskAnswer{batch: held.subject, isReading: true}, custodian.GetShardReader(held.subject)
	custodian.diskAnswers[from] = append(answers, answer)
	response := protocol.ShardReference{
		Round: custodian.State.Domain.Round, Batch: held.subject, Proof: held.stored.Proof,
	}
	custodian.Host.Go(func() func() {
		shard := read()
		return func() {
			answer.isReading = false
			if answer.isDeclined {
				return
			}
			message := wire.NewMessage(wire.KindShardResponse, response).WithTransfer(&answer.transfer)
			if shard == nil {
				custodian.ForgetShard(held.subject)
			} else {
				priority := custodian.chargeRepair(from, held.subject)
				message = message.WithBody(field.AsBytes(shard)).WithPriority(priority)
			}
			custodian.Host.Send(custodian.State.GetGatewayKey(from), message)
		}
	})
}

// HandleShardDecline cancels the answers for gateway from whose shards are still being read.
func (custodian *Custodian) HandleShardDecline(from identity.GatewayIndex) {
	for _, answer := range custodian.diskAnswers[from] {
		answer.isDeclined = answer.isReading
	}
}

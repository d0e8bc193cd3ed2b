package simulation

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// noteShardDelivery records whether the validator has received its true shard of the batch in message: that of the
// sum of the masked updates that the members have made.
func (validator *validator) noteShardDelivery(message wire.Message) {
	history, delivery := &validator.world.history, decode[protocol.ShardDelivery](message.Header)
	if len(delivery.Manifest.Commitment.Members) == 0 {
		return // A flooder's delivery has no true shard, and may name a round that has not opened.
	}
	committee := history.getCommittee(history.rounds[delivery.Round-1].opening.Epoch)
	subject := delivery.Manifest.ComputeDigest(committee.GetDomain(delivery.Round))
	sum := make([]uint32, validator.world.schedule.ParameterCount)
	for _, member := range delivery.Manifest.Commitment.Members {
		masked := history.updates[member.UpdateDigest].masked
		if masked == nil {
			// Nobody made this update. A stand-in changes every shard but a row of padding, which is zero for any
			// update.
			masked = slices.Repeat([]uint32{1}, len(sum))
		}
		field.AddVector(sum, masked)
	}
	expected := dispersal.NewLayout(len(sum),
		len(committee.Keys)).Encode(sum)[committee.FindIndex(validator.key.GetPublicKey())]
	if bytes.Equal(message.Body, field.AsBytes(expected)) {
		validator.trueShards[subject] = message.Body
	} else if validator.trueShards[subject] == nil {
		validator.trueShards[subject] = nil
	}
}

// checkAcknowledgement requires that the subject is synced and, for a batch, the validator's true shard with it.
func (process *process) checkAcknowledgement(subject wire.Digest) {
	shard, isBatch := process.trueShards[subject]
	if isBatch && shard == nil {
		process.world.fail("validator %d acknowledges a shard that is not of the sum of the members' updates",
			process.index)
	}
	process.requireSyncedBlob("an acknowledgement", func(blob []byte) bool {
		return bytes.Contains(blob, subject[:]) && bytes.Contains(blob, shard)
	})
}

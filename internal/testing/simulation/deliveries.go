package simulation

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// noteBatch records the true cumulative sum of the batch in message: that of its parent plus the masked updates that
// its members have made. It returns the batch's digest and validators, or a nil committee if there is no batch.
func (history *history) noteBatch(message wire.Message) (wire.Digest, *identity.Committee) {
	delivery, err := wire.Decode[protocol.ShardDelivery](message.Header)
	if err != nil || delivery.Round == 0 || delivery.Round > uint64(len(history.rounds)) ||
		len(delivery.Manifest.Commitment.Members) == 0 {
		return wire.Digest{}, nil
	}
	commitment := &delivery.Manifest.Commitment
	committee := history.getCommittee(history.rounds[delivery.Round-1].opening.Epoch)
	subject := delivery.Manifest.ComputeDigest(committee.GetDomain(delivery.Round))
	sum := slices.Clone(history.batchSums[commitment.Parent])
	if !commitment.HasParent() {
		sum = make([]uint32, history.rounds[delivery.Round-1].countElements())
	}
	if history.batchSums[subject] != nil || sum == nil {
		return subject, committee
	}
	for _, member := range commitment.Members {
		masked := history.updates[member.UpdateDigest].masked
		if len(masked) != len(sum) {
			// Nobody made this update for this model. A stand-in changes every shard but a row of padding, which is
			// zero for any update.
			masked = slices.Repeat([]uint32{1}, len(sum))
		}
		field.AddVector(sum, masked)
	}
	if commitment.Gateway.IsStandby() {
		history.world.count("standby batches")
	}
	if commitment.HasParent() {
		history.world.count("child batches")
		if commitment.Hospital == commitment.Gateway.GetHospital() {
			history.world.count("own child batches")
		}
	}
	history.batchSums[subject] = sum
	history.batchShards[subject] = dispersal.NewLayout(len(sum), len(committee.Keys)).Encode(sum)
	return subject, committee
}

// committedShard is a shard with the root under which it is sent.
type committedShard struct {
	root  wire.Digest
	shard string
}

// noteShardDelivery records the shard in message, and the validator's true shard of the batch in it. A message may
// have only one of the two. A batch whose parent was never sent has no true shard.
func (validator *validator) noteShardDelivery(message wire.Message) {
	delivery, err := wire.Decode[protocol.ShardDelivery](message.Header)
	if err != nil {
		return
	}
	root := delivery.Manifest.Commitment.Root
	validator.receivedShards[committedShard{root, string(message.Body)}] = true
	subject, committee := validator.world.history.noteBatch(message)
	if committee == nil {
		return
	}
	expected := committedShard{root: root}
	shards := validator.world.history.batchShards[subject]
	if index := committee.FindIndex(validator.key.GetPublicKey()); shards != nil && index >= 0 {
		expected.shard = string(field.AsBytes(shards[index]))
	}
	validator.trueShards[subject] = expected
	if len(delivery.FragmentDigests) > 0 {
		// The shard arrives in fragments, so only the synced blob shows that it is the true one.
		validator.receivedShards[expected] = true
		validator.world.count("relayed shards")
	}
}

// checkAcknowledgement requires that the subject is synced and, for a batch, the validator's true shard with it.
func (process *process) checkAcknowledgement(subject wire.Digest) {
	expected, isBatch := process.trueShards[subject]
	shard := []byte(expected.shard)
	if isBatch && (len(shard) == 0 || !process.receivedShards[expected]) {
		process.world.fail("validator %d acknowledges a shard that is not of the sum of the members' updates",
			process.index)
	}
	process.requireSyncedBlob("an acknowledgement", func(blob []byte) bool {
		return bytes.Contains(blob, subject[:]) && bytes.Contains(blob, shard)
	})
}

// countFragment tells the fragments that a gateway has to send itself from those of relays.
func (world *world) countFragment(from *validator, message wire.Message) {
	fragment, err := wire.Decode[protocol.Fragment](message.Header)
	process := from.running
	if err != nil || process == nil || process.access == nil {
		return
	}
	if self, _ := process.access.Context.FindGateway(from.key.GetPublicKey()); self == fragment.Gateway {
		world.count("direct fragments")
	} else {
		world.count("relayed fragments")
	}
}

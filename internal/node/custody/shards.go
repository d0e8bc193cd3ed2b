package custody

import (
	"fmt"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// HandleShard verifies and stores this validator's shard of a batch from gateway from.
func (custodian *Custodian) HandleShard(from int, delivery *protocol.ShardDelivery, shard []byte) error {
	state, manifest := custodian.State, &delivery.Manifest
	if delivery.Round > state.Domain.Round || delivery.Round == state.Domain.Round && state.Roster == nil {
		return ErrEarly
	}
	if delivery.Round < state.Domain.Round {
		return nil
	}
	if int(manifest.Commitment.Gateway) != from {
		return fmt.Errorf("batch names gateway %d, expected its sender %d", manifest.Commitment.Gateway, from)
	}
	context, roster := state.Context, state.Roster
	if err := context.CheckBatchMembers(roster, manifest); err != nil {
		return err
	}
	subject := manifest.ComputeDigest(state.Domain)
	if verdict := state.GetVerdict(subject); verdict == round.VerdictRejected ||
		verdict == round.VerdictPending && state.Phase == protocol.PhaseRecovery {
		return nil
	}
	account := Account{
		Phase: protocol.PhaseSubmit, Gateway: uint16(from), IsGuest: int(manifest.Commitment.Hospital) != from,
	}
	custodian.accept(account, subject, func() (*record, error) {
		if invalid := context.FindInvalidCountersignatures(roster, manifest); len(invalid) > 0 {
			return nil, fmt.Errorf("the countersignature of workstation %d is invalid",
				manifest.Commitment.Members[invalid[0]].Workstation)
		}
		if err := context.CheckShard(manifest, custodian.Self, shard, delivery.Proof); err != nil {
			return nil, err
		}
		return &record{Manifest: manifest, Proof: delivery.Proof, shard: shard}, nil
	})
	return nil
}

// FindShard returns this validator's verified and synced shard of batch, or nil. The caller must not modify it.
func (custodian *Custodian) FindShard(batch wire.Digest) []uint32 {
	if held := custodian.holdings[batch]; held != nil && held.stored != nil && held.stored.Manifest != nil {
		return field.AsVector[uint32](held.stored.shard)
	}
	return nil
}

// HandleShardRequest serves a shard for a peer's repair. A response without a body says that it is not held.
func (custodian *Custodian) HandleShardRequest(from int, request *protocol.ShardReference) {
	if request.Round != custodian.State.Domain.Round {
		return
	}
	response := protocol.ShardReference{Round: request.Round, Batch: request.Batch}
	shard := custodian.FindShard(request.Batch)
	if shard != nil {
		response.Proof = custodian.holdings[request.Batch].stored.Proof
	}
	custodian.Host.Send(custodian.State.Committee.Keys[from],
		wire.NewMessage(wire.KindShardResponse, response).WithBody(field.AsBytes(shard)))
}

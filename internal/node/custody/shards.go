package custody

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// HandleShard verifies and stores this validator's shard of a batch from gateway from.
func (custodian *Custodian) HandleShard(
	from identity.GatewayIndex, delivery *protocol.ShardDelivery, shard []byte,
) error {
	state := custodian.State
	if delivery.Round > state.Domain.Round || delivery.Round == state.Domain.Round && state.Roster == nil {
		return ErrEarly
	}
	if delivery.Round < state.Domain.Round {
		return nil
	}
	delivery, shard = custodian.joinDelivery(from, delivery, shard)
	if delivery == nil {
		return nil
	}
	if err := custodian.CheckDelivery(from, delivery); err != nil {
		return err
	}
	manifest := new(delivery.Manifest) // A pointer into delivery would keep its evidence in memory.
	subject := manifest.ComputeDigest(state.Domain)
	custodian.Update() // A rejection that was just finalized returns its slot.
	status := round.GetBatchStatus(state, subject, &manifest.Commitment)
	isNeeded := status == round.BatchHead || status == round.BatchPending && state.Phase == protocol.PhaseSubmit
	if !isNeeded {
		return nil
	}
	account := gateway.Account{
		Phase: protocol.PhaseSubmit, Gateway: from, IsRemote: manifest.Commitment.Hospital != from.GetHospital(),
	}
	held := custodian.reserveSlot(account, subject, &manifest.Commitment)
	if held != nil {
		held.commitment = &manifest.Commitment
		held.unverified = &record{Manifest: manifest, Proof: delivery.Proof, shard: shard, evidence: delivery.Evidence}
		custodian.liveBatches = append(custodian.liveBatches, held)
		custodian.updateBatch(held)
		custodian.limitMemberShards()
	}
	return nil
}

// verifyShard checks held.unverified, and also its difference from parentShard if that is not nil.
func (custodian *Custodian) verifyShard(held *storedDelivery, parentShard []uint32) {
	context := custodian.State.Context
	roster := custodian.State.Roster
	received := held.unverified
	manifest := received.Manifest
	held.unverified = nil
	held.verifyingSince = custodian.Host.Now()
	evidence := received.evidence
	received.evidence = nil
	// The signers of a finalized batch have verified its evidence.
	needsEvidence := roster.HasTwoLayers() && custodian.State.GetVerdict(held.subject) != round.VerdictAccepted
	custodian.verifyAndStore(held, func() (*record, error) {
		if invalid := context.FindInvalidCountersignatures(roster, manifest); len(invalid) > 0 {
			workstation := manifest.Commitment.Members[invalid[0]].Workstation
			return nil, fmt.Errorf("the countersignature of workstation %d is invalid", workstation)
		}
		err := context.CheckShard(manifest, int(custodian.Self), received.shard, received.Proof)
		if err != nil {
			return nil, err
		}
		increment := field.AsVector[uint32](received.shard)
		if parentShard != nil {
			increment = slices.Clone(increment)
			field.SubtractVector(increment, parentShard)
			err = context.CheckShardIncrement(manifest, int(custodian.Self), increment)
		}
		if err == nil && needsEvidence {
			batch := context.NewLayerBatch(roster, &manifest.Commitment)
			err = batch.VerifyEvidence(manifest.Layers, evidence, int(custodian.Self), increment)
		}
		return received, err
	})
}

// IsVerifyingShardSince reports whether a shard whose verification began before start is not yet verified and synced.
func (custodian *Custodian) IsVerifyingShardSince(start time.Time) bool {
	return slices.ContainsFunc(custodian.liveBatches, func(held *storedDelivery) bool {
		return held.stored == nil && !held.verifyingSince.IsZero() && held.verifyingSince.Before(start) &&
			custodian.deliveries[held.subject] == held
	})
}

// FindShard returns this validator's verified and synced shard of batch, or nil if that is not in memory. The
// caller must not modify it.
func (custodian *Custodian) FindShard(batch wire.Digest) []uint32 {
	if held := custodian.deliveries[batch]; held != nil && held.stored != nil && len(held.stored.shard) > 0 {
		return field.AsVector[uint32](held.stored.shard)
	}
	return nil
}

// HandleShardRequest serves a shard for a peer's repair. A response without a body says that it is not held.
func (custodian *Custodian) HandleShardRequest(from identity.GatewayIndex, request *protocol.ShardReference) {
	if request.Round != custodian.State.Domain.Round {
		return
	}
	response := protocol.ShardReference{Round: request.Round, Batch: request.Batch}
	shard := custodian.FindShard(request.Batch)
	isLight := custodian.State.Committee.IsLightGateway(from)
	held := custodian.deliveries[request.Batch]
	hasOwnSegment := held != nil && held.stored != nil && held.stored.hasOwnSegment && !held.isReleased
	if (shard != nil || hasOwnSegment) && isLight && held.account.Gateway != from {
		return // A light gateway needs only the head of its own chain, after a restart.
	}
	if hasOwnSegment {
		custodian.serveStoredShard(from, held)
		return
	}
	if shard != nil {
		response.Proof = held.stored.Proof
	}
	message := wire.NewMessage(wire.KindShardResponse, response)
	if shard != nil {
		message = message.WithBody(field.AsBytes(shard)).WithPriority(custodian.chargeRepair(from, request.Batch))
	}
	if shard != nil && isLight {
		held.lightAnswers = cmp.Or(held.lightAnswers, &wire.Transfer{})
		message = message.WithTransfer(held.lightAnswers)
	}
	custodian.Host.Send(custodian.State.GetGatewayKey(from), message)
}

package relay

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// maxForwarderBytes bounds the fragments that a relay encodes or has queued. One validator gets a k-th of it, so f that
// do not read cannot use it up.
const maxForwarderBytes = 1 << 30

// Forwarder is a validator's role as a relay. It verifies nothing, and drops what exceeds its limits, because the
// receivers check each fragment and the gateway replaces the missing ones.
type Forwarder struct {
	Config
	plan  *plan
	state *round.State
	// usedBytes counts the pieces of each hospital.
	usedBytes map[identity.HospitalIndex]int
	// encodingBytes is the size of the fragments that workers are computing for each hospital.
	encodingBytes map[identity.HospitalIndex]int
	queued        []queuedFragment
	updatedHeight uint64
	// timeAfterDeadline is negative before the deadline of the uploads.
	timeAfterDeadline time.Duration
	// isYielding is set while the relay's own batches need its whole link.
	isYielding, isStopped bool
}

type queuedFragment struct {
	hospital  identity.HospitalIndex
	batch     wire.Digest
	recipient int
	message   wire.Message
	transfer  *wire.Transfer
}

// NewForwarder returns the forwarder of the round of state.
func NewForwarder(config Config, state *round.State) *Forwarder {
	return &Forwarder{
		Config: config, plan: newPlan(config.Round), state: state, usedBytes: map[identity.HospitalIndex]int{},
		encodingBytes: map[identity.HospitalIndex]int{},
	}
}

// HandlePiece extends a piece of gateway from to n fragments, and sends each validator its own.
func (forwarder *Forwarder) HandlePiece(from identity.GatewayIndex, piece *protocol.Piece, rows []byte) error {
	planned := forwarder.plan
	hospital := from.GetHospital()
	switch {
	case piece.Round != forwarder.Round.Domain.Round || forwarder.state.Phase == protocol.PhaseRecovery ||
		forwarder.isStopped:
		return nil
	case !planned.isRelayed[hospital] || !slices.Contains(planned.relays, forwarder.Self.GetHospital().GetValidator()):
		return fmt.Errorf("the approved link rates do not make this validator a relay of gateway %d", from)
	case piece.Index < 0 || piece.Index >= planned.pieceCount ||
		len(rows) != planned.getPieceBytes(piece.Index):
		return fmt.Errorf("piece %d with %d bytes is none of the %d of a batch",
			piece.Index, len(rows), planned.pieceCount)
	case forwarder.usedBytes[hospital]+len(rows) > planned.budgetBytes:
		return nil // An honest gateway does not know what its standby or an earlier process has used.
	case !forwarder.hasTimeForPiece(hospital):
		return nil
	}
	forwarder.usedBytes[hospital] += len(rows)
	layout := forwarder.Round.Layout
	layout.ParameterCount = len(rows) / field.ElementSize
	sizeBytes := layout.ShardCount * planned.getFragmentBytes(piece.Index)
	if totalBytes, _ := forwarder.countQueuedBytes(); totalBytes+sizeBytes > maxForwarderBytes {
		return nil
	}
	forwarder.encodingBytes[hospital] += sizeBytes
	forwarder.Host.Go(func() func() {
		fragments := layout.Encode(field.AsVector[uint32](rows))
		// A fragment that waits for a slow validator must not keep the whole piece in memory.
		for index := range layout.RowCount {
			fragments[index] = slices.Clone(fragments[index])
		}
		return func() {
			forwarder.encodingBytes[hospital] -= sizeBytes
			if !forwarder.isStopped {
				forwarder.sendFragments(from, piece, fragments)
			}
		}
	})
	return nil
}

// hasTimeForPiece keeps the fragments of a faulty gateway from delaying the close. Of the three B in its bound H, the
// last is left for those that are queued, which are at most a third of its budget. An honest gateway sends no piece
// in that B.
func (forwarder *Forwarder) hasTimeForPiece(hospital identity.HospitalIndex) bool {
	if forwarder.timeAfterDeadline <= 0 {
		return true
	}
	planned := forwarder.plan
	shardCount := forwarder.Round.Layout.ShardCount
	queuedBytes := forwarder.encodingBytes[hospital] + shardCount*planned.getFragmentBytes(0)
	for _, fragment := range forwarder.queued {
		if fragment.hospital == hospital && fragment.transfer.IsPending() {
			queuedBytes += len(fragment.message.Body)
		}
	}
	return queuedBytes <= planned.budgetBytes*shardCount/(3*planned.rowCount) &&
		forwarder.timeAfterDeadline < planned.bounds.GetDeliveryLimit(&forwarder.Round.Membership.Hospitals[hospital])
}

// countQueuedBytes forgets the fragments that have left. recipientBytes is by validator index.
func (forwarder *Forwarder) countQueuedBytes() (totalBytes int, recipientBytes []int) {
	forwarder.queued = slices.DeleteFunc(forwarder.queued, func(fragment queuedFragment) bool {
		return !fragment.transfer.IsPending()
	})
	for _, sizeBytes := range forwarder.encodingBytes {
		totalBytes += sizeBytes
	}
	recipientBytes = make([]int, len(forwarder.Round.Committee.Keys))
	for _, fragment := range forwarder.queued {
		totalBytes += len(fragment.message.Body)
		recipientBytes[fragment.recipient] += len(fragment.message.Body)
	}
	return totalBytes, recipientBytes
}

func (forwarder *Forwarder) sendFragments(from identity.GatewayIndex, piece *protocol.Piece, fragments [][]uint32) {
	_, recipientBytes := forwarder.countQueuedBytes()
	header := protocol.Fragment{Gateway: from, Batch: piece.Batch, Index: piece.Index}
	message := wire.NewMessage(wire.KindFragment, header)
	for index, key := range forwarder.Round.Committee.Keys {
		body := field.AsBytes(fragments[index])
		hasRoom := recipientBytes[index]+len(body) <= maxForwarderBytes/forwarder.plan.rowCount
		// The validator of the gateway's own hospital gets its shard on the local network.
		if !hasRoom || index == int(from.GetHospital()) || !forwarder.IsReachable(key) {
			continue
		}
		priority := wire.PrioritySpare
		if piece.Preferred.IsSet(index) {
			priority = wire.PriorityQuorum
		}
		queued := queuedFragment{
			hospital: from.GetHospital(), batch: piece.Batch, recipient: index,
			message: message.WithBody(body).WithPriority(priority),
		}
		forwarder.sendFragment(&queued)
		forwarder.queued = append(forwarder.queued, queued)
	}
}

func (forwarder *Forwarder) sendFragment(fragment *queuedFragment) {
	fragment.transfer = &wire.Transfer{}
	message := fragment.message.WithTransfer(fragment.transfer)
	if forwarder.isYielding {
		message = message.WithPriority(wire.PrioritySpeculative)
	}
	forwarder.Host.Send(forwarder.Round.Committee.Keys[fragment.recipient], message)
}

// UpdateDeadline takes the time since the deadline of the uploads, and whether the bound of the relay's own batches
// has no time left for those of others. Fragments then get only idle links.
func (forwarder *Forwarder) UpdateDeadline(timeAfterDeadline time.Duration, isYielding bool) {
	forwarder.timeAfterDeadline = timeAfterDeadline
	if isYielding == forwarder.isYielding {
		return
	}
	forwarder.isYielding = isYielding
	forwarder.countQueuedBytes()
	for index := range forwarder.queued {
		forwarder.queued[index].transfer.Cancel()
		forwarder.sendFragment(&forwarder.queued[index])
	}
}

// Update withdraws the fragments of batches that the ledger has rejected or superseded, or can no longer accept.
func (forwarder *Forwarder) Update() {
	state := forwarder.state
	if forwarder.updatedHeight == state.Height {
		return
	}
	forwarder.updatedHeight = state.Height
	forwarder.withdrawFragments(func(batch wire.Digest) bool {
		isPending := state.GetVerdict(batch) == round.VerdictPending && state.Phase != protocol.PhaseRecovery
		isHead := func(head *round.Batch) bool { return head.Digest == batch }
		return !isPending && !slices.ContainsFunc(state.Heads, isHead)
	})
	if state.Phase == protocol.PhaseRecovery {
		forwarder.UpdateDeadline(forwarder.timeAfterDeadline, false)
	}
}

// WithdrawBatch withdraws the fragments of a batch that its gateway has abandoned.
func (forwarder *Forwarder) WithdrawBatch(abandoned wire.Digest) {
	forwarder.withdrawFragments(func(batch wire.Digest) bool { return batch == abandoned })
}

func (forwarder *Forwarder) withdrawFragments(isObsolete func(batch wire.Digest) bool) {
	forwarder.queued = slices.DeleteFunc(forwarder.queued, func(fragment queuedFragment) bool {
		if fragment.transfer.IsPending() && !isObsolete(fragment.batch) {
			return false
		}
		fragment.transfer.Cancel()
		return true
	})
}

// Stop withdraws all fragments, and drops further pieces.
func (forwarder *Forwarder) Stop() {
	forwarder.isStopped = true
	forwarder.withdrawFragments(func(wire.Digest) bool { return true })
}

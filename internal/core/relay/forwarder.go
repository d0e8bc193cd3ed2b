package relay

import (
	"fmt"
	"slices"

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
	// encodingBytes is the size of the fragments that workers are computing.
	encodingBytes    int
	queued           []queuedFragment
	updatedHeight    uint64
	isDue, isStopped bool
}

type queuedFragment struct {
	batch     wire.Digest
	recipient int
	sizeBytes int
	transfer  *wire.Transfer
}

// NewForwarder returns the forwarder of the round of state.
func NewForwarder(config Config, state *round.State) *Forwarder {
	return &Forwarder{
		Config: config, plan: newPlan(config.Round), state: state, usedBytes: map[identity.HospitalIndex]int{},
	}
}

// HandlePiece extends a piece of gateway from to n fragments, and sends each validator its own.
func (forwarder *Forwarder) HandlePiece(from identity.GatewayIndex, piece *protocol.Piece, rows []byte) error {
	planned := forwarder.plan
	hospital := from.GetHospital()
	switch {
	case piece.Round != forwarder.Round.Domain.Round || forwarder.isDue || forwarder.isStopped:
		return nil
	case !planned.isRelayed[hospital] || !slices.Contains(planned.relays, forwarder.Self.GetHospital().GetValidator()):
		return fmt.Errorf("the approved link rates do not make this validator a relay of gateway %d", from)
	case piece.Index < 0 || piece.Index >= planned.pieceCount ||
		len(rows) != planned.rowCount*planned.getFragmentBytes(piece.Index):
		return fmt.Errorf("piece %d with %d bytes is none of the %d of a batch",
			piece.Index, len(rows), planned.pieceCount)
	case forwarder.usedBytes[hospital]+len(rows) > planned.budgetBytes:
		return nil // An honest gateway does not know what its standby or an earlier process has used.
	}
	forwarder.usedBytes[hospital] += len(rows)
	layout := forwarder.Round.Layout
	layout.ParameterCount = len(rows) / field.ElementSize
	sizeBytes := layout.ShardCount * planned.getFragmentBytes(piece.Index)
	if totalBytes, _ := forwarder.countQueuedBytes(); totalBytes+sizeBytes > maxForwarderBytes {
		return nil
	}
	forwarder.encodingBytes += sizeBytes
	forwarder.Host.Go(func() func() {
		fragments := layout.Encode(field.AsVector[uint32](rows))
		// A fragment that waits for a slow validator must not keep the whole piece in memory.
		for index := range layout.RowCount {
			fragments[index] = slices.Clone(fragments[index])
		}
		return func() {
			forwarder.encodingBytes -= sizeBytes
			if !forwarder.isStopped {
				forwarder.sendFragments(from, piece, fragments)
			}
		}
	})
	return nil
}

// countQueuedBytes forgets the fragments that have left. recipientBytes is by validator index.
func (forwarder *Forwarder) countQueuedBytes() (totalBytes int, recipientBytes []int) {
	forwarder.queued = slices.DeleteFunc(forwarder.queued, func(fragment queuedFragment) bool {
		return !fragment.transfer.IsPending()
	})
	totalBytes = forwarder.encodingBytes
	recipientBytes = make([]int, len(forwarder.Round.Committee.Keys))
	for _, fragment := range forwarder.queued {
		totalBytes += fragment.sizeBytes
		recipientBytes[fragment.recipient] += fragment.sizeBytes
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
		queued := queuedFragment{batch: piece.Batch, recipient: index, sizeBytes: len(body), transfer: &wire.Transfer{}}
		forwarder.queued = append(forwarder.queued, queued)
		forwarder.Host.Send(key, message.WithBody(body).WithPriority(priority).WithTransfer(queued.transfer))
	}
}

// Update withdraws the fragments of batches that the ledger has rejected or superseded.
func (forwarder *Forwarder) Update() {
	state := forwarder.state
	if forwarder.updatedHeight == state.Height || len(forwarder.queued) == 0 {
		return
	}
	forwarder.updatedHeight = state.Height
	forwarder.countQueuedBytes()
	for _, fragment := range forwarder.queued {
		isHead := func(head *round.Batch) bool { return head.Digest == fragment.batch }
		if state.GetVerdict(fragment.batch) != round.VerdictPending && !slices.ContainsFunc(state.Heads, isHead) {
			fragment.transfer.Cancel()
		}
	}
}

// RefusePieces drops further pieces, at the deadline. An honest gateway sends none from then on, so the fragments that
// faulty ones can queue leave within the drain bound, and do not delay the close.
func (forwarder *Forwarder) RefusePieces() { forwarder.isDue = true }

// Stop withdraws all fragments, and drops further pieces.
func (forwarder *Forwarder) Stop() {
	forwarder.isStopped = true
	for _, fragment := range forwarder.queued {
		fragment.transfer.Cancel()
	}
	forwarder.queued = nil
}

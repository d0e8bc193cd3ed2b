package relay

import (
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// The unsent bytes of windowPieceCount pieces keep about twice as many connections busy, each at another stage.
	// Fewer would not fill a link with a long round trip, and more would deliver the last pieces all at once.
	windowPieceCount = 4
	// windowTime keeps a link with small pieces busy until the next tick.
	windowTime = 4 * tickInterval
	// A relay is overdue while it lags by maxLag behind a rateDivisor-th of its share of the link.
	maxLag      = 2 * transfer.StallTimeout
	rateDivisor = 4
)

// pieceWindow sends the pieces of one batch to the relays in turn, and only as fast as the link takes them.
type pieceWindow struct {
	sender *Sender
	header protocol.Piece
	rows   [][]byte
	// unassigned holds the indexes of the pieces that no relay has.
	unassigned []int
	// flows is parallel to plan.relays.
	flows     []relayFlow
	updatedAt time.Time
}

// relayFlow is the transfer to one relay.
type relayFlow struct {
	pending []*pendingPiece
	// lag is the time that the sent bytes do not account for.
	lag       time.Duration
	isOverdue bool
}

type pendingPiece struct {
	index, sizeBytes, sentBytes int
	transfer                    wire.Transfer
}

func (sender *Sender) newPieceWindow(digest wire.Digest, disperser *transfer.Disperser) *pieceWindow {
	validatorCount := len(sender.Round.Committee.Keys)
	window := &pieceWindow{sender: sender, flows: make([]relayFlow, len(sender.plan.relays))}
	window.header = protocol.Piece{
		Round: sender.Round.Domain.Round, Batch: digest, Preferred: protocol.NewBitmap(validatorCount),
	}
	for index := range sender.plan.rowCount {
		window.rows = append(window.rows, disperser.GetPart(index).Body)
	}
	for index := range sender.plan.pieceCount {
		window.unassigned = append(window.unassigned, index)
	}
	return window
}

// setPreferred follows the start of disperser.
func (window *pieceWindow) setPreferred(disperser *transfer.Disperser) {
	for index := range window.sender.Round.Committee.Keys {
		if disperser.IsPreferred(index) {
			window.header.Preferred.Set(index)
		}
	}
}

// update refills the window, and reports whether each piece has left or no relay remains.
func (window *pieceWindow) update(now time.Time) (isDone bool) {
	sender := window.sender
	window.updateLags(now)
	unsentBytes := 0
	for position := range window.flows {
		flow := &window.flows[position]
		// The own link may be at fault, so an overdue relay keeps its pieces while there are others to send.
		switch {
		case !flow.isOverdue:
			for _, piece := range flow.pending {
				unsentBytes += piece.sizeBytes - piece.sentBytes
			}
		case len(flow.pending) == 0:
		case !sender.IsReachable(sender.Round.Committee.Keys[sender.plan.relays[position]]),
			len(window.unassigned) == 0 && window.selectRelay() >= 0:
			window.withdrawPieces(flow)
		}
	}
	pieceBytes := sender.plan.rowCount * sender.plan.getFragmentBytes(0)
	windowBytes := max(windowPieceCount*pieceBytes, int(float64(sender.Host.GetLinkRates().Send)*windowTime.Seconds()))
	for unsentBytes < windowBytes && len(window.unassigned) > 0 {
		position := window.selectRelay()
		if position < 0 {
			break
		}
		unsentBytes += window.sendPiece(position)
	}
	return window.countBusyFlows() == 0
}

func (window *pieceWindow) updateLags(now time.Time) {
	sender := window.sender
	// A single connection may be limited by its round trip, so it is expected to fill at most half of the link.
	shareCount := rateDivisor * max(window.countBusyFlows(), 2)
	rate := min(sender.Host.GetLinkRates().Send, getApprovedRate(sender.Round, sender.Self.GetHospital()))
	timeout := sender.TimeoutFactor.Scale(maxLag)
	for position := range window.flows {
		if flow := &window.flows[position]; len(flow.pending) > 0 {
			earned := sender.TimeoutFactor.Scale(rate.ComputeTime(shareCount * flow.collectSentBytes()))
			// The limit lets a relay recover at once after a long outage.
			flow.lag = min(max(flow.lag+now.Sub(window.updatedAt)-earned, 0), 2*timeout)
			flow.isOverdue = flow.lag > timeout
		}
	}
	window.updatedAt = now
}

func (window *pieceWindow) countBusyFlows() (count int) {
	for _, flow := range window.flows {
		if len(flow.pending) > 0 {
			count++
		}
	}
	return count
}

// collectSentBytes forgets the pieces that have left, and returns what was sent since its last call.
func (flow *relayFlow) collectSentBytes() (addedBytes int) {
	flow.pending = slices.DeleteFunc(flow.pending, func(piece *pendingPiece) bool {
		// A copy after a reconnection earns no time, or a relay could keep a piece by starting over.
		sentBytes := min(piece.transfer.CountSentBytes(), piece.sizeBytes)
		if !piece.transfer.IsPending() {
			sentBytes = piece.sizeBytes
		}
		addedBytes += sentBytes - piece.sentBytes
		piece.sentBytes = sentBytes
		return !piece.transfer.IsPending()
	})
	return addedBytes
}

// withdrawPieces takes back the pieces of flow, so that other relays get them next.
func (window *pieceWindow) withdrawPieces(flow *relayFlow) {
	for _, piece := range flow.pending {
		piece.transfer.Cancel()
		window.unassigned = slices.Insert(window.unassigned, 0, piece.index)
	}
	flow.pending = nil
}

func (window *pieceWindow) cancel() {
	for position := range window.flows {
		window.withdrawPieces(&window.flows[position])
	}
}

// selectRelay returns the position of the next usable relay with the fewest pending pieces, or -1. An overdue one comes
// last, and only if it has none.
func (window *pieceWindow) selectRelay() (selected int) {
	sender := window.sender
	selected = -1
	minCost := math.MaxInt
	for offset := range window.flows {
		position := (sender.nextRelay + offset) % len(window.flows)
		flow := &window.flows[position]
		cost := len(flow.pending)
		if flow.isOverdue {
			cost = sender.plan.pieceCount
		}
		isAvailable := !flow.isOverdue || len(flow.pending) == 0
		if cost < minCost && isAvailable && sender.isRelayUsable(sender.plan.relays[position]) {
			selected = position
			minCost = cost
		}
	}
	return selected
}

// sendPiece sends the next piece to the relay at position.
func (window *pieceWindow) sendPiece(position int) (sizeBytes int) {
	sender := window.sender
	relay := sender.plan.relays[position]
	header := window.header
	header.Index = window.unassigned[0]
	window.unassigned = window.unassigned[1:]
	body := make([]byte, 0, len(window.rows)*sender.plan.getFragmentBytes(header.Index))
	for _, row := range window.rows {
		body = append(body, sender.plan.getFragment(row, header.Index)...)
	}
	message := wire.NewMessage(wire.KindPiece, header).WithBody(body).WithPriority(wire.PriorityQuorum)
	piece := &pendingPiece{index: header.Index, sizeBytes: message.GetSize()}
	flow := &window.flows[position]
	if flow.isOverdue {
		*flow = relayFlow{}
	}
	flow.pending = append(flow.pending, piece)
	sender.usedBytes[relay] += len(body)
	sender.nextRelay = position + 1
	sender.Host.Send(sender.Round.Committee.Keys[relay], message.WithTransfer(&piece.transfer))
	return piece.sizeBytes
}

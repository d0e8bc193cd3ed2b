package relay

import (
	"cmp"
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
	// reportTimeout is the time in which the validators should report the fragments of a piece that has left.
	reportTimeout = transfer.StallTimeout
	// maxAttemptCount copies of a piece cost as much as its n direct fragments.
	maxAttemptCount = 3
)

// pieceWindow sends the pieces of one batch to the relays in turn, and only as fast as the link takes them. A piece
// that more than k validators still lack after the last one goes to another relay.
type pieceWindow struct {
	sender *Sender
	batch  *relayedBatch
	header protocol.Piece
	// rows is nil once at most k validators have yet to acknowledge.
	rows [][]byte
	// pieces holds the latest copy of each piece, or nil if no relay has it.
	pieces []*sentPiece
	// flows is parallel to plan.relays.
	flows     []relayFlow
	updatedAt time.Time
}

// relayFlow is the transfer to one relay.
type relayFlow struct {
	pending []*sentPiece
	// lag is the time that the sent bytes do not account for.
	lag       time.Duration
	isOverdue bool
}

// sentPiece is one copy of a piece, for the relay at position in plan.relays.
type sentPiece struct {
	index, position, attemptCount int
	sizeBytes, sentBytes          int
	transfer                      wire.Transfer
	// reportDueAt is zero while transfer is pending.
	reportDueAt time.Time
	// lostCount validators with an idle downlink lack their fragment of a piece that has left. It is final once the
	// gateway has sent the piece again or, with hasDirectFragment, a part of it.
	lostCount         int
	hasDirectFragment bool
}

func newPieceWindow(batch *relayedBatch) *pieceWindow {
	sender := batch.sender
	window := &pieceWindow{
		sender: sender, batch: batch,
		pieces: make([]*sentPiece, sender.plan.pieceCount), flows: make([]relayFlow, len(sender.plan.relays)),
	}
	window.header = protocol.Piece{
		Round: sender.Round.Domain.Round, Batch: batch.digest, Preferred: protocol.NewBitmap(len(batch.recipients)),
	}
	for index := range sender.plan.rowCount {
		window.rows = append(window.rows, batch.disperser.GetPart(index).Body)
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

// update follows the pieces in transit, and counts the losses of those that have left.
func (window *pieceWindow) update(now time.Time) {
	batch := window.batch
	window.updateLags(now)
	for _, piece := range window.pieces {
		if piece != nil && !piece.reportDueAt.IsZero() && !piece.hasDirectFragment {
			_, piece.lostCount = batch.countRecipients(piece.index)
			if !window.isReportOverdue(piece) {
				piece.lostCount = min(piece.lostCount, window.sender.plan.rowCount) // The reports may be on their way.
			}
		}
	}
	if window.rows != nil && len(batch.recipients)-batch.countAcknowledgements() <= window.sender.plan.rowCount {
		window.cancel()
		window.rows = nil
	}
}

func (window *pieceWindow) isReportOverdue(piece *sentPiece) bool {
	return !piece.reportDueAt.IsZero() && !window.updatedAt.Before(piece.reportDueAt)
}

// groupPieces returns the indexes of the pieces that no relay has, of those that are overdue at their relay or at the
// validators, and of the others. Each list descends, because the relays get the pieces in ascending order.
func (window *pieceWindow) groupPieces() (unassigned, overdue, inTransit []int) {
	for index, piece := range slices.Backward(window.pieces) {
		switch {
		case piece == nil:
			unassigned = append(unassigned, index)
		case window.isReportOverdue(piece), piece.reportDueAt.IsZero() && window.flows[piece.position].isOverdue:
			overdue = append(overdue, index)
		default:
			inTransit = append(inTransit, index)
		}
	}
	return unassigned, overdue, inTransit
}

func (window *pieceWindow) recordDirectFragment(index int) {
	if piece := window.pieces[index]; piece != nil {
		piece.hasDirectFragment = true
	}
}

// listCandidates returns the pieces that cost less than their direct fragments: those that no relay has, and those
// that their relay has lost.
func (window *pieceWindow) listCandidates() (unassigned, lost []int) {
	rowCount := window.sender.plan.rowCount
	for index, piece := range window.pieces {
		if piece != nil && (!window.isReportOverdue(piece) || piece.attemptCount >= maxAttemptCount) {
			continue
		}
		switch totalCount, idleCount := window.batch.countRecipients(index); {
		case piece == nil && totalCount > rowCount:
			unassigned = append(unassigned, index)
		case idleCount > rowCount:
			lost = append(lost, index)
		}
	}
	return unassigned, lost
}

// refill sends pieces of up to maxBytes, and returns their size.
func (window *pieceWindow) refill(maxBytes int) (addedBytes int) {
	if window.rows == nil {
		return 0
	}
	sender := window.sender
	lostCounts := sender.countLosses()
	unassigned, _ := window.listCandidates()
	queuedBytes := 0
	for position := range window.flows {
		flow := &window.flows[position]
		// The own link may be at fault, so an overdue relay keeps its pieces while there are others to send.
		switch {
		case !flow.isOverdue:
			queuedBytes += flow.countQueuedBytes()
		case len(flow.pending) == 0:
		case !sender.IsReachable(sender.Round.Committee.Keys[sender.plan.relays[position]]),
			len(unassigned) == 0 && window.selectRelay(lostCounts, false) >= 0:
			window.withdrawPieces(flow)
		}
	}
	// A busy relay is late but loses nothing, so the lost pieces come last.
	unassigned, lost := window.listCandidates()
	windowBytes := max(windowPieceCount*sender.plan.getPieceBytes(0), sender.computeWindowBytes())
	for _, index := range append(unassigned, lost...) {
		if queuedBytes+addedBytes >= windowBytes || addedBytes+sender.plan.getPieceBytes(index) > maxBytes {
			break
		}
		position := window.selectRelay(lostCounts, window.pieces[index] != nil)
		if position < 0 {
			break
		}
		addedBytes += window.sendPiece(index, position)
	}
	return addedBytes
}

// countLosses returns, by position in plan.relays, the most fragments of one piece that the relay has not delivered,
// or -1 if it has not got a piece yet.
func (sender *Sender) countLosses() []int {
	lostCounts := slices.Repeat([]int{-1}, len(sender.plan.relays))
	for _, piece := range sender.sentPieces {
		if !piece.reportDueAt.IsZero() {
			lostCounts[piece.position] = max(lostCounts[piece.position], piece.lostCount)
		}
	}
	return lostCounts
}

func (window *pieceWindow) updateLags(now time.Time) {
	sender := window.sender
	// A single connection may be limited by its round trip, so it is expected to fill at most half of the link.
	shareCount := rateDivisor * max(window.countBusyFlows(), 2)
	rate := min(sender.Host.GetLinkRates().Send, getApprovedRate(sender.Round, sender.Self.GetHospital()))
	timeout := sender.TimeoutFactor.Scale(maxLag)
	for position := range window.flows {
		if flow := &window.flows[position]; len(flow.pending) > 0 {
			relayRate := getApprovedRate(sender.Round, sender.plan.relays[position].GetHospital())
			forwardTime := relayRate.ComputeTime(len(window.batch.recipients) * sender.plan.getFragmentBytes(0))
			sentBytes := flow.collectSentBytes(now.Add(sender.TimeoutFactor.Scale(reportTimeout + forwardTime)))
			earned := sender.TimeoutFactor.Scale(rate.ComputeTime(shareCount * sentBytes))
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

// isBusy reports whether a relay that is not overdue has yet to receive a piece.
func (window *pieceWindow) isBusy() bool {
	return slices.ContainsFunc(window.flows, func(flow relayFlow) bool {
		return !flow.isOverdue && flow.countQueuedBytes() > 0
	})
}

func (flow *relayFlow) countQueuedBytes() (sizeBytes int) {
	for _, piece := range flow.pending {
		sizeBytes += piece.sizeBytes - piece.sentBytes
	}
	return sizeBytes
}

// countQueuedBytes returns the unsent bytes of the pieces in transit.
func (window *pieceWindow) countQueuedBytes() (sizeBytes int) {
	for position := range window.flows {
		sizeBytes += window.flows[position].countQueuedBytes()
	}
	return sizeBytes
}

// countUnsentBytes adds to countQueuedBytes the pieces that have yet to go to a first relay.
func (window *pieceWindow) countUnsentBytes() int {
	sizeBytes := window.countQueuedBytes()
	unassigned, _ := window.listCandidates()
	for _, index := range unassigned {
		sizeBytes += window.sender.plan.getPieceBytes(index)
	}
	return sizeBytes
}

// collectSentBytes gives the pieces that have left their reportDueAt, and returns what was sent since its last call.
func (flow *relayFlow) collectSentBytes(reportDueAt time.Time) (addedBytes int) {
	flow.pending = slices.DeleteFunc(flow.pending, func(piece *sentPiece) bool {
		// A copy after a reconnection earns no time, or a relay could keep a piece by starting over.
		sentBytes := min(piece.transfer.CountSentBytes(), piece.sizeBytes)
		hasLeft := !piece.transfer.IsPending()
		if hasLeft {
			sentBytes = piece.sizeBytes
			piece.reportDueAt = reportDueAt
		}
		addedBytes += sentBytes - piece.sentBytes
		piece.sentBytes = sentBytes
		return hasLeft
	})
	return addedBytes
}

// withdrawPieces takes back the pieces of flow, so that other relays get them next.
func (window *pieceWindow) withdrawPieces(flow *relayFlow) {
	for _, piece := range flow.pending {
		piece.transfer.Cancel()
		window.pieces[piece.index] = nil
	}
	flow.pending = nil
}

func (window *pieceWindow) cancel() {
	window.sender.sentPieces = slices.DeleteFunc(window.sender.sentPieces, func(piece *sentPiece) bool {
		// Its reports may have been on their way, so the piece says nothing about its relay.
		return window.pieces[piece.index] == piece && !window.isReportOverdue(piece)
	})
	for position := range window.flows {
		window.withdrawPieces(&window.flows[position])
	}
}

// selectRelay returns the position of the next usable relay with the fewest pending pieces and losses, or -1. An
// overdue one comes last, and only if it has none. lostCounts is the result of countLosses. A repeated piece needs a
// relay that has lost no piece, and prefers one that has delivered some.
func (window *pieceWindow) selectRelay(lostCounts []int, isRepeated bool) (selected int) {
	sender := window.sender
	rowCount := sender.plan.rowCount
	selected = -1
	minCost := math.MaxInt
	for offset := range window.flows {
		position := (sender.nextRelay + offset) % len(window.flows)
		flow := &window.flows[position]
		relay := sender.plan.relays[position]
		lostCount := lostCounts[position]
		if isRepeated && lostCount < 0 {
			lostCount = rowCount
		}
		// The loss of k fragments costs a piece, and outweighs a full window.
		cost := len(flow.pending) + windowPieceCount*max(lostCount, 0)/rowCount
		// A whole shard has a lower priority, and would hold up the piece on their connection.
		target := &window.batch.recipients[relay]
		if flow.isOverdue || target.isShardSent && !target.isAcknowledged {
			cost = math.MaxInt - 1
		}
		isAvailable := (!flow.isOverdue || len(flow.pending) == 0) && (!isRepeated || lostCount <= rowCount)
		if cost < minCost && isAvailable && sender.isRelayUsable(relay) {
			selected = position
			minCost = cost
		}
	}
	return selected
}

// sendPiece sends the piece with index to the relay at position.
func (window *pieceWindow) sendPiece(index, position int) (sizeBytes int) {
	sender := window.sender
	relay := sender.plan.relays[position]
	header := window.header
	header.Index = index
	body := make([]byte, 0, sender.plan.getPieceBytes(index))
	for _, row := range window.rows {
		body = append(body, sender.plan.getFragment(row, index)...)
	}
	message := wire.NewMessage(wire.KindPiece, header).WithBody(body).WithPriority(wire.PriorityQuorum)
	previous := cmp.Or(window.pieces[index], &sentPiece{})
	piece := &sentPiece{
		index: index, position: position, attemptCount: previous.attemptCount + 1, sizeBytes: message.GetSize(),
	}
	window.pieces[index] = piece
	sender.sentPieces = append(sender.sentPieces, piece)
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

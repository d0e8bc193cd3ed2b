package ratednet

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

const (
	// A connection's turn on the slower link of its route lasts 1/segmentRate seconds, or for minTurnBytes.
	segmentRate  = 400
	minTurnBytes = 16 << 10
	// grantBytes includes the headers of a packet.
	grantBytes = 130
)

type transfer struct {
	message                      wire.Message
	sizeBytes, sentBytes         int
	latency                      time.Duration
	deliver                      func()
	offer                        pacing.Offer
	isCanceled, isChunkRequested bool
}

func (queued *transfer) isWithdrawn() bool { return queued.isCanceled || queued.message.IsCanceled() }

// connection follows the rules of the transport's queue, sender and receiver for one lane.
type connection struct {
	from, to *Endpoint
	route    Route
	outflow  *pacing.Outflow
	inflow   *pacing.Inflow
	// queue includes current, which is nil between messages.
	queue   []*transfer
	current *transfer
	// socket holds the frames that have not wholly entered the network.
	socket    []*frame
	isSending bool
	// inFlight holds the segments that have no time of arrival yet, and arrivalTime is that of the last other one.
	inFlight    []frame
	arrivalTime time.Duration
}

func newConnection(from, to *Endpoint) *connection {
	route := Route{Clock: from.Clock, From: from.Site, To: to.Site, Latency: from.Latency}
	reverse := Route{Clock: from.Clock, From: to.Site, To: from.Site, Latency: to.Latency}
	opened := &connection{from: from, to: to, route: route}
	opened.outflow = from.getPeer(to).pacer.NewOutflow(func(chunk pacing.Chunk) {
		current := opened.current
		from.Clock.RunAfter(0, func() { opened.writeChunk(current, chunk) })
	})
	var grants []pacing.Grant // They arrive in order, whatever the jitter.
	opened.inflow = to.getPeer(from).pacer.NewInflow(func(grant pacing.Grant) {
		if to.ForgeGrant != nil {
			to.ForgeGrant(&grant)
		}
		grants = append(grants, grant)
		reverse.TransferBytes(grantBytes, func() {
			opened.outflow.HandleGrant(grants[0])
			grants = grants[1:]
		})
	})
	return opened
}

func (opened *connection) pushTransfer(added *transfer) {
	for _, queued := range opened.queue {
		isEqual := queued.message.Kind == added.message.Kind && bytes.Equal(queued.message.Header, added.message.Header)
		if isEqual && !queued.isWithdrawn() {
			return
		}
		if queued.message.GetPriority() == wire.PrioritySpeculative {
			queued.isCanceled = queued.isCanceled || added.message.GetPriority() > wire.PrioritySpeculative
		}
	}
	added.message.RecordQueued()
	opened.queue = append(opened.queue, added)
	opened.advanceQueue()
}

func (opened *connection) cancelKind(kind wire.Kind) {
	for _, queued := range opened.queue {
		queued.isCanceled = queued.isCanceled || queued.message.IsDeclinedBy(kind)
	}
	opened.advanceQueue()
}

// advanceQueue ends the current message if it is written or withdrawn, and then begins the next.
func (opened *connection) advanceQueue() {
	for len(opened.queue) > 0 {
		if opened.current == nil {
			opened.current = slices.MaxFunc(opened.queue, func(left, right *transfer) int {
				return cmp.Compare(left.message.GetPriority(), right.message.GetPriority())
			})
			opened.current.offer = opened.outflow.Begin(opened.current.message.GetPriority(), opened.current.sizeBytes)
			opened.requestChunk()
		}
		ended := opened.current
		if ended.sentBytes < ended.sizeBytes && !ended.isWithdrawn() {
			return
		}
		if ended.sentBytes < ended.sizeBytes {
			ended.message.RecordEnded()
			opened.writeFrame(0, opened.inflow.End, func() {})
		}
		opened.outflow.End()
		opened.queue = slices.DeleteFunc(opened.queue, func(queued *transfer) bool { return queued == ended })
		opened.current = nil
	}
}

func (opened *connection) requestChunk() {
	unsentBytes := 0
	for _, unsent := range opened.socket {
		unsentBytes += unsent.sizeBytes
	}
	if unsentBytes < pacing.MaxUnsentBytes && opened.current != nil && !opened.current.isChunkRequested {
		opened.current.isChunkRequested = true
		opened.outflow.RequestChunk()
	}
}

func (opened *connection) writeChunk(written *transfer, chunk pacing.Chunk) {
	opened.advanceQueue()
	if written != opened.current {
		return
	}
	if opened.from.ForgeStamp != nil {
		opened.from.ForgeStamp(&chunk.Stamp)
	}
	isFirst := written.sentBytes == 0
	// The sender counts in the bytes of its message, of which sizeBytes may be a multiple.
	countUnscaledBytes := func() int { return written.sentBytes * written.message.GetSize() / written.sizeBytes }
	previousBytes := countUnscaledBytes()
	written.sentBytes += chunk.SizeBytes
	written.message.RecordSent(countUnscaledBytes() - previousBytes)
	isLast := written.sentBytes == written.sizeBytes
	opened.writeFrame(chunk.SizeBytes, func() { opened.receiveChunk(written, chunk, isFirst) }, func() {
		if isLast {
			opened.inflow.End()
			opened.route.Clock.RunAfter(written.latency-opened.route.Latency, func() {
				written.message.RecordEnded()
				written.deliver()
			})
		}
	})
	written.isChunkRequested = false
	opened.advanceQueue()
	opened.requestChunk()
}

// frame has the callbacks for the arrival of the first and the last of sizeBytes.
type frame struct {
	sizeBytes      int
	onStart, onEnd func()
}

func (opened *connection) writeFrame(sizeBytes int, onStart, onEnd func()) {
	opened.socket = append(opened.socket, &frame{sizeBytes, onStart, onEnd})
	if !opened.isSending {
		opened.sendTurn()
	}
}

// sendSegment returns how much of maxBytes it has sent.
func (opened *connection) sendSegment(maxBytes int) int {
	oldest := opened.socket[0]
	segment := frame{min(oldest.sizeBytes, maxBytes), oldest.onStart, oldest.onEnd}
	oldest.sizeBytes -= segment.sizeBytes
	oldest.onStart = func() {}
	if oldest.sizeBytes > 0 {
		segment.onEnd = func() {}
	} else {
		opened.socket = opened.socket[1:]
	}
	opened.inFlight = append(opened.inFlight, segment)
	opened.route.transferBytes(segment.sizeBytes, opened.scheduleArrival)
	return segment.sizeBytes
}

// sendTurn lets the connections of a link take turns, as TCP does. Their share does not depend on their chunks' size.
func (opened *connection) sendTurn() {
	route := opened.route
	turnBytes := math.MaxInt
	for _, queue := range []*Queue{&route.From.Uplink, &route.To.Downlink} {
		if queue.BytesPerSecond > 0 {
			turnBytes = min(turnBytes, max(queue.BytesPerSecond/segmentRate, minTurnBytes))
		}
	}
	for turnBytes > 0 && len(opened.socket) > 0 {
		turnBytes -= opened.sendSegment(turnBytes)
	}
	now := route.Clock.Elapsed
	opened.isSending = true
	route.runAt(max(route.From.Uplink.getRoomTime(now), route.To.Downlink.getRoomTime(now)), func() {
		opened.isSending = false
		if len(opened.socket) > 0 {
			opened.sendTurn()
		}
		opened.requestChunk()
	})
}

// scheduleArrival keeps the segments in order, whatever the jitter.
func (opened *connection) scheduleArrival(start, end time.Duration) {
	segment := opened.inFlight[0]
	opened.inFlight = opened.inFlight[1:]
	opened.route.runAt(max(start, opened.arrivalTime), segment.onStart)
	opened.arrivalTime = max(end, opened.arrivalTime)
	opened.route.runAt(opened.arrivalTime, func() {
		opened.to.ingressBytes += segment.sizeBytes
		segment.onEnd()
	})
}

func (opened *connection) receiveChunk(received *transfer, chunk pacing.Chunk, isFirst bool) {
	if !pacing.NeedsOffer(received.sizeBytes) {
		opened.to.getPeer(opened.from).pacer.ChargeReceived(received.sizeBytes)
		return
	}
	if kind := received.message.Kind; isFirst {
		opened.inflow.Begin(received.offer, kind, opened.to.MessageTypes[kind], received.sizeBytes)
	}
	opened.inflow.HandleChunk(chunk, opened.to.ingressBytes)
}

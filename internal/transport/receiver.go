package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

// receive reads a peer's messages from connection until it fails.
func (mesh *Mesh) receive(ctx context.Context, connection *Connection) error {
	peer, lane := mesh.getPeer(connection.Key), connection.lane
	if peer == nil {
		return fmt.Errorf("key %v is no longer a peer", connection.Key)
	}
	peer.links[lane].redial.notify()
	acknowledger := &acknowledger{
		interval: mesh.config.TimeoutFactor.Scale(acknowledgementInterval), due: newSignal(), isStarved: mesh.isStarved,
	}
	connection.socket.egressBytes.Store(&mesh.egressBytes)
	limitRead := peer.downlink.limitReads(ctx, connection)
	connection.socket.onRead = func(length int) {
		if !peer.isLocal {
			mesh.ingressBytes.Add(int64(length))
		}
		acknowledger.recordRead(length)
		limitRead(length)
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	defer connection.Close()
	writing.Go(func() {
		acknowledger.writeHeartbeats(ctx, connection.Writer)
		connection.Close()
	})
	receiver := &receiver{mesh: mesh, peer: peer, connection: connection, acknowledger: acknowledger}
	if lane != wire.LaneConsensus {
		receiver.inflow = peer.pacer.NewInflow(acknowledger.sendGrant)
	}
	for {
		err := receiver.receiveFrame(ctx)
		if errors.Is(err, ErrInvalidFrame) {
			mesh.warnOfInvalidFrame(peer, err)
		}
		if err != nil {
			return err
		}
	}
}

func (mesh *Mesh) warnOfInvalidFrame(peer *peer, cause error) {
	peer.warnings.Do(func() { mesh.config.Logger.Warn("peer sent an invalid frame", "peer", peer.key, "cause", cause) })
}

// receiver reads one incoming connection of a peer.
type receiver struct {
	mesh         *Mesh
	peer         *peer
	connection   *Connection
	acknowledger *acknowledger
	// inflow is nil on the consensus lane.
	inflow *pacing.Inflow
}

// readPrefix waits for the next frame for idleTimeout, or with 0 without end.
func (receiver *receiver) readPrefix(
	idleTimeout time.Duration, getLimits func() FrameLimits,
) (frame Frame, headerLength int, err error) {
	connection := receiver.connection
	connection.SetReadTimeout(idleTimeout)
	stopWatch := receiver.watchIdleRead(idleTimeout)
	defer stopWatch()
	return connection.Reader.readPrefix(func() FrameLimits {
		stopWatch()
		connection.SetReadTimeout(StallTimeout)
		return getLimits()
	})
}

// receiveFrame reads one message.
func (receiver *receiver) receiveFrame(ctx context.Context) error {
	announced, err := receiver.readAnnouncement()
	if err != nil {
		return err
	}
	receiver.closeReplacedConnection(ctx)
	receiver.acknowledger.isFrameLarge = announced.getSize() >= minLargeFrameBytes
	cost := ratelimit.MessageCost + ratelimit.ComputeFrameCost(announced.headerLength, announced.bodyLength)
	err = receiver.chargeWork(ctx, cost)
	if err == nil {
		err = receiver.receiveContent(ctx, announced)
	}
	if err != nil && !errors.Is(err, errCanceledBySender) {
		return err
	}
	receiver.acknowledger.recordProgress(1)
	return nil
}

// chargeWork charges the peer cost, once it has paid for its earlier frames.
func (receiver *receiver) chargeWork(ctx context.Context, cost time.Duration) error {
	peer := receiver.peer
	lane := receiver.connection.lane
	work := peer.limiters[lane].work
	if work.GetDelay() == 0 {
		work.Charge(cost)
		return nil
	}
	// An honest member often needs the pool.
	if _, isMember := peer.getMemberQuota(); !isMember {
		peer.warnings.Do(func() {
			receiver.mesh.config.Logger.Warn("peer exceeds its rate limit", "peer", peer.key, "lane", lane)
		})
	}
	receiver.acknowledger.setKeepAlive(true)
	defer receiver.acknowledger.setKeepAlive(false)
	return work.WaitAndCharge(ctx, cost)
}

// closeReplacedConnection leaves a member one incomplete message on each lane. An honest sender has closed its old
// connection before it uses a new one.
func (receiver *receiver) closeReplacedConnection(ctx context.Context) {
	connection := receiver.connection
	if _, isMember := receiver.peer.getMemberQuota(); !isMember || ctx.Err() != nil {
		return
	}
	replaced := receiver.peer.limiters[connection.lane].latest.Swap(connection)
	if replaced != nil && replaced != connection {
		replaced.Close()
	}
}

// receiveContent reads the rest of a message, and hands it on or drops it.
func (receiver *receiver) receiveContent(ctx context.Context, announced announcement) error {
	messageType := receiver.mesh.config.MessageTypes[announced.kind]
	isAdmitted := receiver.admitMessage(announced)
	if !isAdmitted {
		// The sender repeats an answer that largeAnswers has closed. Discarding it would take a whole transfer.
		if isLargeAnswer(messageType, announced.getSize()) {
			return errUnexpectedLargeAnswer
		}
		messageType = wire.MessageType{MaxPriority: wire.PrioritySpeculative}
	}
	var source io.Reader = receiver.connection.Reader
	if announced.offer == nil {
		receiver.peer.pacer.ChargeReceived(announced.getSize())
	} else {
		receiver.inflow.Begin(*announced.offer, announced.kind, messageType, announced.getSize())
		defer receiver.inflow.End()
		source = &chunkReader{
			receiver: receiver, ctx: ctx, unframedBytes: announced.getSize(), isRequested: messageType.IsSolicited,
		}
	}
	if !isAdmitted {
		_, err := io.CopyN(io.Discard, source, int64(announced.getSize()))
		return err
	}
	handle := func(source io.Reader) error {
		message, err := receiver.readContent(source, announced)
		// The socket closes some time after ctx ends, so a removed peer's message can still arrive.
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		// The answer to a declined request can arrive after the next request, whose allowance it must leave.
		if !receiver.peer.expected.hasAnswer(message.Kind) {
			receiver.peer.downlink.recordReceived(message.Kind)
		}
		return receiver.routeMessage(ctx, message)
	}
	if receiver.isPooled(announced.getSize()) {
		return receiver.mesh.receivePool.runWithMemory(ctx, arrival{
			source: source, sizeBytes: announced.getSize(), setWaiting: receiver.acknowledger.setKeepAlive,
			isHeldBack: func() bool { return receiver.peer.pacer.GetProgress(announced.kind).IsDownlinkFull },
			abort:      func() { receiver.connection.Close() },
		}, handle)
	}
	return handle(source)
}

func (receiver *receiver) isPooled(sizeBytes int) bool {
	_, isMember := receiver.peer.getMemberQuota()
	return sizeBytes > maxUnpooledBytes && (isMember || receiver.mesh.config.IsDialOnly)
}

func (receiver *receiver) routeMessage(ctx context.Context, message wire.Message) error {
	mesh := receiver.mesh
	peer := receiver.peer
	if message.Kind == wire.KindDecline {
		kind, err := wire.DecodeHeader[wire.Kind](message)
		if err != nil {
			return nil
		}
		link := peer.links[kind.GetLane()]
		link.builds.recordDecline(*kind)
		link.queue.cancelKind(*kind)
		link.requestCounts[*kind].Add(1)
		// A shard may still be being read from the disk. Among the requests, the decline cannot cancel a later one.
		if *kind == wire.KindShardResponse {
			link.addFetchRequest(fetchRequest{Message: message})
		}
		return nil
	}
	if answerKind := mesh.config.MessageTypes[message.Kind].AnswerKind; answerKind != 0 {
		link := peer.links[answerKind.GetLane()]
		link.addFetchRequest(fetchRequest{message, link.requestCounts[answerKind].Add(1)})
		return nil
	}
	inbound := peer.limiters[receiver.connection.lane]
	sizeBytes := message.GetSize()
	if receiver.isPooled(sizeBytes) {
		receiver.acknowledger.setKeepAlive(true)
		defer receiver.acknowledger.setKeepAlive(false)
		return mesh.deliverAndWait(peer, message, inbound.work)
	}
	limits := limitsByLane[receiver.connection.lane]
	weight := int64(min(max(sizeBytes, limits.maxPendingBytes/limits.maxPendingCount), limits.maxPendingBytes))
	if _, isMember := peer.getMemberQuota(); isMember {
		weight = int64(limits.maxPendingBytes) // A member has one message at a time.
	}
	if !inbound.pending.TryAcquire(weight) {
		receiver.acknowledger.setKeepAlive(true)
		defer receiver.acknowledger.setKeepAlive(false)
		err := inbound.pending.Acquire(ctx, weight)
		if err != nil {
			return err
		}
	}
	mesh.deliverMessage(peer, message, inbound.work, func() { inbound.pending.Release(weight) })
	return nil
}

// admitMessage reports whether a message is worth memory. A peer that sends any other need not be faulty, because it
// may be in a round with larger shards, or answer a request from before a restart.
func (receiver *receiver) admitMessage(announced announcement) bool {
	types := receiver.mesh.config.MessageTypes
	messageType, isKnown := types[announced.kind]
	quota, isMember := receiver.peer.getMemberQuota()
	switch {
	case isMember && announced.headerLength > baseMemberHeaderBytes+quota*memberHeaderBytesPerWorkstation:
		return false
	case isMember && messageType.AnswerKind != 0 && announced.getSize() > maxUnpooledBytes:
		return false // A request waits outside the receivePool.
	case types == nil:
		return true
	case !isKnown, announced.headerLength > messageType.Limits.MaxBytes:
		return false
	case messageType.Body == wire.BodyNone && announced.bodyLength > 0:
		return false
	case messageType.MaxBodyBytes > 0 && announced.bodyLength > messageType.MaxBodyBytes:
		return false
	case messageType.Body == wire.BodyShard && int64(announced.bodyLength) > receiver.mesh.maxShardBytes.Load():
		return false
	}
	return !messageType.IsSolicited || receiver.peer.expected.takeAnswer(announced.kind, announced.bodyLength)
}

func (receiver *receiver) readContent(source io.Reader, announced announcement) (message wire.Message, err error) {
	mesh, connection := receiver.mesh, receiver.connection
	messageType := mesh.config.MessageTypes[announced.kind]
	if sizeBytes := announced.getSize(); isLargeAnswer(messageType, sizeBytes) {
		maxFrameBytes := messageType.Limits.MaxBytes
		if messageType.Body == wire.BodyArtifact {
			maxFrameBytes += min(int(mesh.maxBodyBytes.Load()), receiver.peer.expected.getMaxBodyBytes(announced.kind))
		}
		mesh.largeAnswers.addRead(largeAnswer{connection, announced.kind, sizeBytes}, 2*maxFrameBytes)
		defer mesh.largeAnswers.removeRead(connection)
	}
	message.Kind = announced.kind
	message.Header, err = readAligned(source, announced.headerLength)
	if err == nil {
		message.Body, err = readAligned(source, announced.bodyLength)
	}
	return message, err
}

// deliverMessage decodes message on the caller's goroutine, charges work for its items, and hands it on if it is valid.
func (mesh *Mesh) deliverMessage(peer *peer, message wire.Message, work *ratelimit.Work, release func()) {
	if types := mesh.config.MessageTypes; types != nil {
		itemCount, err := types.DecodeMessage(&message)
		work.Charge(time.Duration(itemCount) * (ratelimit.ItemCost + types[message.Kind].ItemCost))
		if err != nil {
			mesh.warnOfInvalidFrame(peer, err)
			release()
			return
		}
	}
	mesh.config.HandleMessage(peer.key, message, release)
}

// deliverAndWait returns once message is handled or its sender is no longer a peer.
func (mesh *Mesh) deliverAndWait(peer *peer, message wire.Message, work *ratelimit.Work) error {
	handled := newSignal()
	mesh.deliverMessage(peer, message, work, handled.notify)
	return handled.wait(peer.ctx)
}

// inboundLimiter counts the work and the unhandled messages of one lane of one peer, across its connections.
type inboundLimiter struct {
	work    *ratelimit.Work
	pending *semaphore.Weighted
	// latest is the connection of a member's latest message.
	latest atomic.Pointer[Connection]
}

func newInboundLimiter(limits laneLimits, share ratelimit.Share) *inboundLimiter {
	return &inboundLimiter{
		work: ratelimit.NewWork(share), pending: semaphore.NewWeighted(int64(limits.maxPendingBytes)),
	}
}

package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tavora.example/fedledger/internal/transport/budget"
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
		connection: connection, interval: mesh.config.TimeoutFactor.Scale(acknowledgementInterval),
	}
	connection.socket.egressBytes = &mesh.egressBytes
	connection.socket.onRead = acknowledger.recordRead
	receiver := &receiver{mesh: mesh, peer: peer, connection: connection, acknowledger: acknowledger}
	receiver.startedAt = time.Now()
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
	startedAt    time.Time
}

// receiveFrame reads one message or probe, once the peer has paid for the earlier ones.
func (receiver *receiver) receiveFrame(ctx context.Context) error {
	mesh, peer, connection := receiver.mesh, receiver.peer, receiver.connection
	frame, headerLength, err := connection.Reader.readPrefix(func() FrameLimits {
		connection.SetReadTimeout(StallTimeout)
		return mesh.getFrameLimits(connection.lane)
	})
	defer connection.SetReadTimeout(0)
	if err != nil {
		return err
	}
	if frame.Type == FrameHeartbeat || frame.Kind.GetLane() != connection.lane {
		return fmt.Errorf("%w: type %d with kind %d on lane %d",
			ErrInvalidFrame, frame.Type, frame.Kind, connection.lane)
	}
	receiver.acknowledger.isFrameLarge = headerLength+frame.BodyLength >= minLargeFrameBytes
	inbound := peer.budgets[connection.lane]
	for delay := inbound.work.GetDelay(); delay > 0; delay = inbound.work.GetDelay() {
		peer.warnings.Do(func() {
			mesh.config.Logger.Warn("peer exceeds its work budget", "peer", peer.key, "lane", connection.lane)
		})
		if err := receiver.pauseReading(ctx, delay, nil); err != nil {
			return err
		}
	}
	inbound.work.Charge(budget.MessageCost + budget.ComputeFrameCost(headerLength, frame.BodyLength))
	if frame.Type == FrameProbe {
		return receiver.answerProbe(headerLength)
	}
	err = receiver.receiveContent(ctx, frame, headerLength)
	if err == nil {
		receiver.acknowledger.recordProgress(1)
	}
	return err
}

// receiveContent reads the rest of a message, and hands it on or drops it.
func (receiver *receiver) receiveContent(ctx context.Context, frame Frame, headerLength int) error {
	mesh, peer, connection := receiver.mesh, receiver.peer, receiver.connection
	inbound := peer.budgets[connection.lane]
	if !receiver.admitFrame(frame, headerLength) {
		// The sender repeats an answer that largeAnswers has closed. Discarding it would take a whole transfer.
		if isLargeAnswer(mesh.config.MessageTypes[frame.Kind], headerLength+frame.BodyLength) {
			return errUnexpectedLargeAnswer
		}
		_, err := io.Copy(io.Discard, connection.Reader)
		return err
	}
	message, err := receiver.readContent(frame, headerLength)
	// The socket closes some time after ctx ends, so a removed peer's message can still arrive.
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if answerKind := mesh.config.MessageTypes[frame.Kind].AnswerKind; answerKind != 0 {
		select {
		case peer.links[answerKind.GetLane()].fetchRequests <- message:
		default:
		}
		return nil
	}
	sizeBytes := getMessageSize(message)
	for !inbound.tryAcquire(sizeBytes) {
		if err := receiver.pauseReading(ctx, receiver.acknowledger.interval, inbound.released); err != nil {
			return err
		}
	}
	mesh.deliverMessage(peer, message, inbound.work, func() { inbound.release(sizeBytes) })
	return nil
}

// pauseReading tells the peer that the link is alive although it carries nothing. It returns after delay, when the
// next heartbeat is due or when resumed is notified, whichever is first.
func (receiver *receiver) pauseReading(ctx context.Context, delay time.Duration, resumed signal) error {
	receiver.acknowledger.recordProgress(0)
	select {
	case <-resumed:
	case <-time.After(min(delay, receiver.acknowledger.interval)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// admitFrame reports whether frame is worth memory. A peer that sends any other need not be faulty, because it
// may be in a round with larger shards, or answer a request from before a restart.
func (receiver *receiver) admitFrame(frame Frame, headerLength int) bool {
	types := receiver.mesh.config.MessageTypes
	messageType, isKnown := types[frame.Kind]
	switch {
	case types == nil:
		return true
	case !isKnown, headerLength > messageType.Limits.MaxBytes:
		return false
	case messageType.Body == wire.BodyNone && frame.BodyLength > 0:
		return false
	case messageType.Body == wire.BodyShard && int64(frame.BodyLength) > receiver.mesh.maxShardBytes.Load():
		return false
	}
	return !messageType.IsSolicited || receiver.peer.expected.takeAnswer(frame.Kind)
}

func (receiver *receiver) readContent(frame Frame, headerLength int) (message wire.Message, err error) {
	mesh, connection := receiver.mesh, receiver.connection
	messageType := mesh.config.MessageTypes[frame.Kind]
	if sizeBytes := headerLength + frame.BodyLength; isLargeAnswer(messageType, sizeBytes) {
		maxFrameBytes := messageType.Limits.MaxBytes
		if messageType.Body == wire.BodyArtifact {
			maxFrameBytes += int(mesh.maxBodyBytes.Load())
		}
		mesh.largeAnswers.addRead(largeAnswer{connection, frame.Kind, sizeBytes}, 2*maxFrameBytes)
		defer mesh.largeAnswers.removeRead(connection)
	}
	message.Kind = frame.Kind
	message.Header, err = connection.Reader.readHeader(headerLength)
	if err == nil {
		message.Body, err = connection.Reader.ReadBody()
	}
	return message, err
}

// deliverMessage decodes message on the caller's goroutine, charges work for its items, and hands it on if it is valid.
func (mesh *Mesh) deliverMessage(peer *peer, message wire.Message, work *budget.Work, release func()) {
	if types := mesh.config.MessageTypes; types != nil {
		itemCount, err := types.DecodeMessage(&message)
		work.Charge(time.Duration(itemCount) * (budget.ItemCost + types[message.Kind].ItemCost))
		if err != nil {
			mesh.warnOfInvalidFrame(peer, err)
			release()
			return
		}
	}
	mesh.config.HandleMessage(peer.key, message, release)
}

// inboundBudget counts the work and the unhandled messages of one lane of one peer, across its connections.
type inboundBudget struct {
	limits   laneLimits
	work     *budget.Work
	released signal

	mutex            sync.Mutex
	count, sizeBytes int
}

func newInboundBudget(limits laneLimits, share budget.Share) *inboundBudget {
	return &inboundBudget{limits: limits, work: budget.NewWork(share), released: newSignal()}
}

// tryAcquire admits a message of any size while the budget is not used up.
func (inbound *inboundBudget) tryAcquire(sizeBytes int) bool {
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	if inbound.count >= inbound.limits.maxPendingCount || inbound.sizeBytes >= inbound.limits.maxPendingBytes {
		return false
	}
	inbound.count++
	inbound.sizeBytes += sizeBytes
	return true
}

func (inbound *inboundBudget) release(sizeBytes int) {
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	inbound.count--
	inbound.sizeBytes -= sizeBytes
	inbound.released.notify()
}

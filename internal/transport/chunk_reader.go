package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport/ratelimit"
	"tavora.example/fedledger/internal/wire"
)

var errCanceledBySender = errors.New("the sender has canceled the message")

// announcement is all that precedes the header of a message.
type announcement struct {
	kind                     wire.Kind
	headerLength, bodyLength int
	// offer is nil unless the message follows in chunks.
	offer *pacing.Offer
}

func (announced announcement) getSize() int { return announced.headerLength + announced.bodyLength }

// getIdleTimeout returns 0 unless the connection is a reverse one. The sender replaces any other that is dead.
func (receiver *receiver) getIdleTimeout() time.Duration {
	if !receiver.connection.isReverse {
		return 0
	}
	timeout := receiver.mesh.config.TimeoutFactor.Scale(reverseIdleTimeout)
	if receiver.peer.links[receiver.connection.lane].isStarved() {
		// A validator sends no heartbeat until the other direction has connected, which another handshake would delay.
		return max(timeout, 2*handshakeTimeout)
	}
	return timeout
}

// watchIdleRead closes a reverse connection whose idleTimeout starvation has extended, once the normal timeout has
// passed and either the starvation has ended or the other direction had to be replaced.
func (receiver *receiver) watchIdleRead(idleTimeout time.Duration) (stop func()) {
	normalTimeout := receiver.mesh.config.TimeoutFactor.Scale(reverseIdleTimeout)
	if idleTimeout <= normalTimeout {
		return func() {}
	}
	replacementCount := receiver.peer.replacementCount.Load()
	ctx, stop := context.WithCancel(receiver.peer.ctx)
	go func() {
		for delay := normalTimeout; ; delay = reverseHeartbeatInterval {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
				return
			}
			if !receiver.peer.links[receiver.connection.lane].isStarved() ||
				receiver.peer.replacementCount.Load() != replacementCount {
				receiver.connection.Close()
				return
			}
		}
	}()
	return stop
}

func (receiver *receiver) readAnnouncement() (announcement, error) {
	lane := receiver.connection.lane
	frame, headerLength, err := receiver.readPrefix(receiver.getIdleTimeout(), func() FrameLimits {
		return receiver.mesh.getFrameLimits(lane)
	})
	switch {
	case err != nil:
		return announcement{}, err
	case frame.Kind.GetLane() == lane && frame.Type == FrameContent:
		return announcement{kind: frame.Kind, headerLength: headerLength, bodyLength: frame.BodyLength}, nil
	case frame.Kind.GetLane() != lane || frame.Type != FrameOffer || receiver.inflow == nil:
		return announcement{}, fmt.Errorf("%w: type %d with kind %d on lane %d",
			ErrInvalidFrame, frame.Type, frame.Kind, lane)
	}
	header, err := decodeControlHeader[offerHeader](receiver.connection.Reader, headerLength)
	if err != nil {
		return announcement{}, err
	}
	announced := announcement{
		kind: frame.Kind, headerLength: int(header.HeaderLength), bodyLength: int(header.BodyLength),
		offer: &header.Offer,
	}
	return announced, receiver.mesh.getFrameLimits(lane).check(announced.headerLength, announced.bodyLength)
}

func decodeControlHeader[T any](reader *FrameReader, headerLength int) (*T, error) {
	encoded, err := reader.readHeader(headerLength)
	if err != nil {
		return nil, err
	}
	header, err := wire.Decode[T](encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFrame, err)
	}
	return header, nil
}

// chunkReader returns the bytes of an offered message without the frames around its chunks.
type chunkReader struct {
	*receiver
	ctx context.Context
	// unframedBytes of the message follow the current chunk.
	unframedBytes int
	// isRequested is true for the answer to an outstanding request.
	isRequested bool
}

// Read implements io.Reader. It fails with errCanceledBySender if the message ends early.
func (reader *chunkReader) Read(buffer []byte) (int, error) {
	for reader.connection.Reader.remainingBytes == 0 {
		err := reader.beginChunk()
		if err != nil {
			return 0, err
		}
	}
	return reader.connection.Reader.Read(buffer)
}

func (reader *chunkReader) beginChunk() error {
	// Between chunks the sender waits for its uplink or for a grant, which takes any time and is no silence.
	reader.acknowledger.setKeepAlive(true)
	frame, headerLength, err := reader.readPrefix(reader.getIdleTimeout(), func() FrameLimits {
		return FrameLimits{MaxBodyBytes: reader.unframedBytes}
	})
	reader.acknowledger.setKeepAlive(false)
	switch {
	case err != nil:
		return err
	case frame.Type == FrameHeartbeat && reader.connection.isReverse:
		_, err := reader.connection.Reader.readHeader(headerLength)
		if err != nil {
			return err
		}
		return reader.chargeWork(reader.ctx, ratelimit.MessageCost)
	case frame.Type == FrameCancel:
		// The own requests bound how many buffers a peer can waste in this way. Without the refund, each declined
		// answer would add more debt than the wait for it has paid.
		if reader.isRequested {
			work := reader.peer.limiters[reader.connection.lane].work
			work.Refund(ratelimit.ComputeFrameCost(0, reader.unframedBytes))
		}
		return errCanceledBySender
	case frame.Type != FrameChunk || frame.BodyLength == 0:
		return fmt.Errorf("%w: type %d with %d bytes, expected a chunk of 1 to %d bytes",
			ErrInvalidFrame, frame.Type, frame.BodyLength, reader.unframedBytes)
	}
	stamp, err := decodeControlHeader[pacing.Stamp](reader.connection.Reader, headerLength)
	if err != nil {
		return err
	}
	reader.unframedBytes -= frame.BodyLength
	reader.mesh.chunkCount.Add(1)
	chunk := pacing.Chunk{Stamp: *stamp, SizeBytes: frame.BodyLength}
	reader.inflow.HandleChunk(chunk, int(reader.mesh.ingressBytes.Load()))
	// A message that waited for its own price would become overdue, and its receiver would decline it.
	if frame.BodyLength >= pacing.MinChunkBytes || reader.unframedBytes == 0 {
		return nil
	}
	// A message is priced by its bytes, which does not cover the work of many tiny chunks.
	return reader.chargeWork(reader.ctx, ratelimit.ComputeFrameCost(0, pacing.MinChunkBytes-frame.BodyLength))
}

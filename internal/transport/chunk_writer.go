package transport

import (
	"cmp"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// offerHeader is the header of a FrameOffer.
type offerHeader struct {
	_                        struct{} `cbor:",toarray"`
	HeaderLength, BodyLength uint32
	Offer                    pacing.Offer
}

// writePacedMessage writes message as the uplink and the receiver's grants allow, or as much of it as precedes its
// cancellation. isBegun is false if it has written nothing.
func (sender *sender) writePacedMessage(writer *FrameWriter, message wire.Message) (isBegun bool, err error) {
	sizeBytes := max(message.GetSize(), 1)
	offer := sender.outflow.Begin(message.GetPriority(), sizeBytes)
	defer sender.endOutflow()
	for offset := 0; offset < sizeBytes && err == nil; {
		chunk, isAdmitted := sender.waitForChunk(writer, isBegun)
		if !isAdmitted {
			if isBegun {
				err = writer.WriteFrame(Frame{Type: FrameCancel})
			}
			return isBegun, cmp.Or(sender.ctx.Err(), err)
		}
		message.RecordSent(chunk.SizeBytes)
		if !isBegun {
			isBegun = true
			sender.recordSend()
			if !pacing.NeedsOffer(sizeBytes) {
				return true, writer.WriteMessage(message)
			}
			// Each chunk takes at most a grant and a report of its arrival.
			sender.expectedGrantCount.Add(int64(2 * (sizeBytes/pacing.MinChunkBytes + 1)))
			header := offerHeader{
				HeaderLength: uint32(len(message.Header)), BodyLength: uint32(len(message.Body)), Offer: offer,
			}
			err = writer.WriteFrame(Frame{Type: FrameOffer, Kind: message.Kind, Header: wire.Encode(header)})
		}
		err = cmp.Or(err, writer.writeChunk(message, offset, chunk))
		offset += chunk.SizeBytes
	}
	return isBegun, err
}

// waitForChunk returns false if the message is canceled or the connection ends. It flushes writer before a wait.
func (sender *sender) waitForChunk(writer *FrameWriter, isBegun bool) (chunk pacing.Chunk, isAdmitted bool) {
	queue := sender.link.queue
	sender.outflow.RequestChunk()
	if len(sender.chunks) == 0 {
		err := writer.Flush()
		if err != nil {
			sender.end(err)
		}
	}
	// Only the receiver can replace a reverse connection, so it must be able to tell this wait from a dead one.
	var heartbeats <-chan time.Time
	if isBegun && *sender.link.peer.address.Load() == "" {
		heartbeats = time.Tick(reverseHeartbeatInterval)
	}
	for !isAdmitted {
		select {
		case <-heartbeats:
			err := writer.SendHeartbeat(Heartbeat{})
			if err != nil {
				sender.end(err)
			}
		case chunk = <-sender.chunks:
			isAdmitted = true
		case <-queue.nonEmpty: // A message that follows must not wait for the turn of a canceled one.
		case <-sender.ctx.Done():
			return chunk, false
		}
		if queue.isTakenCanceled() {
			return chunk, false
		}
	}
	return chunk, true
}

func (sender *sender) endOutflow() {
	sender.outflow.End()
	select {
	case <-sender.chunks:
	default:
	}
}

// writeChunk writes the bytes of chunk from offset in the header and the body of message.
func (writer *FrameWriter) writeChunk(message wire.Message, offset int, chunk pacing.Chunk) error {
	err := writer.WriteFrame(Frame{Type: FrameChunk, Header: wire.Encode(chunk.Stamp), BodyLength: chunk.SizeBytes})
	// The stamp has its own TLS record. Otherwise its transit time would include that of 16 KiB, which TCP may pace.
	err = cmp.Or(err, writer.Flush())
	end := offset + chunk.SizeBytes
	for _, part := range [][]byte{message.Header, message.Body} {
		if err == nil && offset < len(part) && end > 0 {
			_, err = writer.destination.Write(part[max(offset, 0):min(end, len(part))])
		}
		offset -= len(part)
		end -= len(part)
	}
	return err
}

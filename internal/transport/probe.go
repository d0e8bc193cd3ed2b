package transport

import (
	"fmt"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// delayProbe is the header of a FrameProbe. Each time counts from the start of the connection on its own side.
type delayProbe struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	SentAt   time.Duration
	// ReceivedAt is set in the reply.
	ReceivedAt time.Duration
}

// sendProbes uses the consensus lane, because its connections have no data of their own to wait behind.
func (mesh *Mesh) sendProbes(sequence uint64) {
	for _, peer := range *mesh.peers.Load() {
		if !peer.isProbed {
			continue
		}
		select {
		case peer.links[wire.LaneConsensus].dueProbes <- sequence:
		default:
		}
	}
}

func (writer *FrameWriter) sendProbe(probe delayProbe) error {
	err := writer.WriteFrame(Frame{Type: FrameProbe, Header: wire.Encode(probe)})
	if err != nil {
		return err
	}
	return writer.Flush()
}

// answerProbe reads the header of a probe, and returns it with the time of its arrival.
func (receiver *receiver) answerProbe(headerLength int) error {
	header, err := receiver.connection.Reader.readHeader(headerLength)
	if err != nil {
		return err
	}
	probe, err := wire.Decode[delayProbe](header)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidFrame, err)
	}
	// With all cores busy, Go polls its sockets every 10 to 20 ms, which the sender would take for a queue on the link.
	readDelay := getReadDelay(receiver.connection.socket.Conn)
	receivedAt := time.Since(receiver.startedAt) - readDelay
	reply := delayProbe{Sequence: probe.Sequence, SentAt: probe.SentAt, ReceivedAt: receivedAt}
	receiver.acknowledger.mutex.Lock()
	defer receiver.acknowledger.mutex.Unlock()
	return receiver.connection.Writer.sendProbe(reply)
}

func (sender *sender) recordProbeReply(header []byte) error {
	reply, err := wire.Decode[delayProbe](header)
	peer := sender.link.peer
	if err != nil || !peer.isProbed {
		return err
	}
	delay := sender.delays.AddSample(reply.SentAt, reply.ReceivedAt, time.Since(sender.startedAt))
	peer.path.RecordDelay(reply.Sequence, delay)
	return nil
}

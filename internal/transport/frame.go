// Package transport carries frames between validators and clients over one TCP port.
//
// A connection is TLS 1.3 in which each side proves a pinned Ed25519 identity key. An HTTP/1.1 request then upgrades
// it to a stream of frames, all integers big-endian:
//
//	| type: uint8 | kind: uint8 | header length: uint32 | body length: uint32 | CBOR header | raw body |
//
// A Client sends one request frame and reads heartbeats until the response frame. A Mesh sends messages on one
// connection for each peer and lane, and reads the heartbeats that acknowledge them. Except on the consensus lane, a
// large message is an offer followed by chunks, which the receiver grants in its heartbeats (package pacing).
package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// FrameType tells content from the frames that control its transfer.
type FrameType uint8

// Frame types.
const (
	// FrameContent is a protocol.Request, a protocol.Response or a wire.Message.
	FrameContent FrameType = 1 + iota
	// FrameHeartbeat has a Heartbeat as its header, and no body.
	FrameHeartbeat
	// FrameOffer announces a wire.Message, whose header and body follow in chunks. It has no body.
	FrameOffer
	// FrameChunk has a pacing.Stamp as its header, and the next bytes of the offered message as its body.
	FrameChunk
	// FrameCancel takes the place of the remaining chunks. It is empty.
	FrameCancel
)

const (
	framePrefixSize    = 10
	maxControlBytes    = 96
	frameBufferSize    = 64 << 10
	maxFramePartLength = math.MaxInt32
)

// ErrInvalidFrame reports a frame that breaks the format or a size limit.
var ErrInvalidFrame = errors.New("invalid frame")

// Frame is all of a frame but its body.
type Frame struct {
	Type FrameType
	// Kind is set between validators only.
	Kind       wire.Kind
	Header     []byte
	BodyLength int
}

// Heartbeat shows that the receiver of requests or messages is alive.
type Heartbeat struct {
	_ struct{} `cbor:",toarray"`
	// NextDelay is the time until the next heartbeat to a client.
	NextDelay time.Duration
	// IsUnready tells a client that the gateway is not ready, although it keeps the request.
	IsUnready bool
	// IsStarved tells a client or a peer that the sender lacks CPU time, so that the next heartbeat may take
	// StarvationAllowance longer.
	IsStarved bool
	// ReceivedCount is the number of messages that a validator has read from this connection. For a client that waits
	// for a model, it is 1 if the gateway has received chunks from its peers since the last heartbeat. For one that
	// uploads or waits to, it is 1 if any upload has advanced.
	ReceivedCount uint64
	// Grant is nil if it has not changed.
	Grant *pacing.Grant
}

// FrameLimits bounds the content frames that a reader accepts.
type FrameLimits struct{ MaxHeaderBytes, MaxBodyBytes int }

// FrameReader reads frames. As an io.Reader it returns the body of the last frame.
type FrameReader struct {
	source         io.Reader
	prefix         [framePrefixSize]byte
	remainingBytes int
}

// NewFrameReader returns a reader that never reads source beyond the current frame.
func NewFrameReader(source io.Reader) *FrameReader { return &FrameReader{source: source} }

// ReadFrame reads the next frame up to its body. It checks limits before it allocates. The previous body must have
// been read to its end.
func (reader *FrameReader) ReadFrame(limits FrameLimits) (Frame, error) {
	frame, headerLength, err := reader.readPrefix(func() FrameLimits { return limits })
	if err == nil {
		frame.Header, err = reader.readHeader(headerLength)
	}
	return frame, err
}

// readPrefix reads a frame up to its header. It calls getLimits once the frame begins to arrive, so that limits may
// change during the wait.
func (reader *FrameReader) readPrefix(getLimits func() FrameLimits) (frame Frame, headerLength int, err error) {
	if reader.remainingBytes != 0 {
		return Frame{}, 0, fmt.Errorf("%w: %d bytes of the previous body are unread",
			ErrInvalidFrame, reader.remainingBytes)
	}
	prefix := reader.prefix[:]
	if _, err := io.ReadFull(reader.source, prefix); err != nil {
		return Frame{}, 0, err
	}
	frame = Frame{Type: FrameType(prefix[0]), Kind: wire.Kind(prefix[1])}
	limits := getLimits()
	switch frame.Type {
	case FrameContent:
	case FrameHeartbeat, FrameOffer:
		limits = FrameLimits{MaxHeaderBytes: maxControlBytes}
	case FrameChunk:
		limits = FrameLimits{MaxHeaderBytes: maxControlBytes, MaxBodyBytes: limits.MaxBodyBytes}
	case FrameCancel:
		limits = FrameLimits{}
	default:
		return Frame{}, 0, fmt.Errorf("%w: unknown type %d", ErrInvalidFrame, frame.Type)
	}
	headerLength = int(binary.BigEndian.Uint32(prefix[2:]))
	frame.BodyLength = int(binary.BigEndian.Uint32(prefix[6:]))
	if err := limits.check(headerLength, frame.BodyLength); err != nil {
		return Frame{}, 0, err
	}
	reader.remainingBytes = headerLength + frame.BodyLength
	return frame, headerLength, nil
}

func (reader *FrameReader) readHeader(headerLength int) ([]byte, error) {
	header := make([]byte, headerLength)
	_, err := io.ReadFull(reader, header)
	return header, err
}

func (limits FrameLimits) check(headerLength, bodyLength int) error {
	if headerLength > limits.MaxHeaderBytes {
		return fmt.Errorf("%w: header has %d bytes, expected at most %d",
			ErrInvalidFrame, headerLength, limits.MaxHeaderBytes)
	}
	if bodyLength < 0 || bodyLength > limits.MaxBodyBytes {
		return fmt.Errorf("%w: body has %d bytes, expected at most %d",
			ErrInvalidFrame, bodyLength, limits.MaxBodyBytes)
	}
	return nil
}

// Read returns io.EOF at the end of the body, and io.ErrUnexpectedEOF if the stream ends before it.
func (reader *FrameReader) Read(buffer []byte) (int, error) {
	if reader.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := reader.source.Read(buffer[:min(len(buffer), reader.remainingBytes)])
	reader.remainingBytes -= count
	if errors.Is(err, io.EOF) && reader.remainingBytes > 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// ReadBody returns the rest of the body in a new 4-byte-aligned slice, or nil if it is empty.
func (reader *FrameReader) ReadBody() ([]byte, error) {
	return readAligned(reader, reader.remainingBytes)
}

func readAligned(source io.Reader, sizeBytes int) ([]byte, error) {
	if sizeBytes == 0 {
		return nil, nil
	}
	// The runtime packs only allocations under 16 bytes.
	data := make([]byte, sizeBytes, max(sizeBytes, 16))
	_, err := io.ReadFull(source, data)
	return data, err
}

var frameBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, frameBufferSize) }}

// FrameWriter writes frames. It holds a buffer only between a write and the next Flush, and large writes bypass it.
type FrameWriter struct {
	destination io.Writer
	buffer      *bufio.Writer
}

// NewFrameWriter returns a writer of frames to destination.
func NewFrameWriter(destination io.Writer) *FrameWriter {
	return &FrameWriter{destination: destination}
}

// WriteFrame buffers frame. The caller then passes exactly frame.BodyLength bytes to Write.
func (writer *FrameWriter) WriteFrame(frame Frame) error {
	if err := (FrameLimits{maxFramePartLength, maxFramePartLength}).check(len(frame.Header),
		frame.BodyLength); err != nil {
		return err
	}
	prefix := append(make([]byte, 0, framePrefixSize), byte(frame.Type), byte(frame.Kind))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(frame.Header)))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(frame.BodyLength))
	if _, err := writer.Write(prefix); err != nil {
		return err
	}
	_, err := writer.Write(frame.Header)
	return err
}

// Write appends data to the body of the last frame.
func (writer *FrameWriter) Write(data []byte) (int, error) {
	if writer.buffer == nil {
		writer.buffer = frameBuffers.Get().(*bufio.Writer)
		writer.buffer.Reset(writer.destination)
	}
	return writer.buffer.Write(data)
}

// WriteMessage buffers a whole content frame.
func (writer *FrameWriter) WriteMessage(message wire.Message) error {
	frame := Frame{Type: FrameContent, Kind: message.Kind, Header: message.Header, BodyLength: len(message.Body)}
	if err := writer.WriteFrame(frame); err != nil {
		return err
	}
	_, err := writer.Write(message.Body)
	return err
}

// SendHeartbeat writes heartbeat and flushes.
func (writer *FrameWriter) SendHeartbeat(heartbeat Heartbeat) error {
	if err := writer.WriteFrame(Frame{Type: FrameHeartbeat, Header: wire.Encode(heartbeat)}); err != nil {
		return err
	}
	return writer.Flush()
}

// Flush sends what is buffered.
func (writer *FrameWriter) Flush() error {
	buffer := writer.buffer
	if buffer == nil {
		return nil
	}
	err := buffer.Flush()
	writer.buffer = nil
	buffer.Reset(nil)
	frameBuffers.Put(buffer)
	return err
}

package transport

import (
	"net"
	"testing"
	"time"

	"tavora.example/fedledger/internal/wire"
)

// This test needs the kernel's sockets. Load can only lengthen the time that it bounds from below.
func TestProbeReplyExcludesTheTimeInTheReceiversSocket(t *testing.T) {
	const busyTime = 400 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer func() { _ = listener.Close() }()
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	defer func() { _ = outgoing.Close() }()
	incoming, err := listener.Accept()
	requireSuccess(t, err)
	defer func() { _ = incoming.Close() }()
	busy := &receiver{startedAt: time.Now(), acknowledger: &acknowledger{}, connection: &Connection{
		Reader: NewFrameReader(incoming), Writer: NewFrameWriter(incoming), socket: newBufferedSocket(incoming),
	}}

	requireSuccess(t, NewFrameWriter(outgoing).sendProbe(delayProbe{}))
	_, headerLength, err := busy.connection.Reader.readPrefix(func() FrameLimits { return FrameLimits{} })
	requireSuccess(t, err)
	time.Sleep(busyTime)
	requireSuccess(t, busy.answerProbe(headerLength))

	frame, err := NewFrameReader(outgoing).ReadFrame(FrameLimits{})
	requireSuccess(t, err)
	reply, err := wire.Decode[delayProbe](frame.Header)
	requireSuccess(t, err)
	if age := time.Since(busy.startedAt) - reply.ReceivedAt; age < busyTime/2 {
		t.Errorf("the reply states an arrival %v ago, expected at least %v", age, busyTime/2)
	}
}

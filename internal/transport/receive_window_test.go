//go:build linux

package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tavora.example/fedledger/internal/protocol"
)

// connectSockets returns both ends of a TCP connection. mss, unless it is 0, limits its packets.
func connectSockets(t *testing.T, mss int) (sender, receiver net.Conn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, mss)
		})
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	sender, err = net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	receiver, err = listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
	return sender, receiver
}

func TestShareOfTheReceiveWindowHoldsFourPacketsAndAtMostTheLimitedSize(t *testing.T) {
	for _, test := range []struct{ mss, shareBytes, minBytes, maxBytes int }{
		{1400, 30_000, 30_000, 30_000},
		{9000, 1, 35_000, 36_000},
		{1400, 1 << 20, limitedReceiveBufferBytes, limitedReceiveBufferBytes},
		{0, 1, limitedReceiveBufferBytes, limitedReceiveBufferBytes},
	} {
		_, receiver := connectSockets(t, test.mss)
		(&Connection{socket: newBufferedSocket(receiver)}).ShareReceiveWindow(test.shareBytes)
		controlSocket(receiver, func(descriptor int) {
			actual, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			requireSuccess(t, err)
			// On a starved machine, the round trip decides.
			if info.Min_rtt < 5000 && (actual < 2*test.minBytes || actual > 2*test.maxBytes) {
				t.Errorf("%+v: SO_RCVBUF is %d, expected twice a size in that range", test, actual)
			}
		})
	}
}

func TestUploadThatEndsInSilenceResetsItsConnection(t *testing.T) {
	for operation, expected := range map[protocol.Operation]error{
		protocol.BeginUpload: unix.ECONNRESET, protocol.GetStatus: nil,
	} {
		sender, receiver := connectSockets(t, 0)
		socket := newBufferedSocket(sender)
		client := &Client{
			body: socket, socket: socket, reader: NewFrameReader(socket), writer: NewFrameWriter(&socket.timedSocket),
			silenceTimeout: 50 * time.Millisecond,
		}
		if _, err := client.Call(t.Context(), &protocol.Request{Operation: operation}); !errors.Is(err, ErrSilent) {
			t.Fatalf("operation %d fails with %v, expected ErrSilent", operation, err)
		}
		if _, err := io.Copy(io.Discard, receiver); !errors.Is(err, expected) {
			t.Errorf("after operation %d the server reads %v, expected %v", operation, err, expected)
		}
	}
}

func TestLimitedReceiveWindowDoesNotGrowUntilItIsLifted(t *testing.T) {
	sender, receiver := connectSockets(t, 0)
	var err error
	connection := &Connection{socket: newBufferedSocket(receiver)}
	getOption := func(option int) (value int) {
		controlSocket(receiver, func(descriptor int) {
			value, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, option)
		})
		requireSuccess(t, err)
		return value
	}

	connection.LimitReceiveWindow(true)
	const sizeBytes = 8 << 20
	go func() { _, _ = sender.Write(make([]byte, sizeBytes)) }() // A failure ends the read below too.
	_, err = io.CopyN(io.Discard, receiver, sizeBytes)
	requireSuccess(t, err)
	if actual := getOption(unix.SO_RCVBUF); actual != 2*limitedReceiveBufferBytes {
		t.Errorf("SO_RCVBUF is %d, expected %d", actual, 2*limitedReceiveBufferBytes)
	}
	connection.LimitReceiveWindow(false)
	if actual := getOption(unix.SO_BUF_LOCK); actual != 0 {
		t.Errorf("SO_BUF_LOCK is %d, expected 0", actual)
	}

	const unknownOption = 1 << 20
	connection.LimitReceiveWindow(true)
	connection.restoreReceiveWindow(unknownOption)
	if actual := getOption(unix.SO_RCVBUF); actual <= 2*limitedReceiveBufferBytes {
		t.Errorf("without SO_BUF_LOCK, SO_RCVBUF stays at %d, expected more", actual)
	}
}

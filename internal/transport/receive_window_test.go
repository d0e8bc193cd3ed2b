//go:build linux

package transport

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLimitedReceiveWindowDoesNotGrowUntilItIsLifted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	sender, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	receiver, err := listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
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
	connection.limitReceiveWindow(false, unknownOption)
	if actual := getOption(unix.SO_RCVBUF); actual <= 2*limitedReceiveBufferBytes {
		t.Errorf("without SO_BUF_LOCK, SO_RCVBUF stays at %d, expected more", actual)
	}
}

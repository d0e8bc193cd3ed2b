//go:build linux || darwin

package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"tavora.example/fedledger/internal/transfer/pacing"
)

// limitUnsentBytes keeps a connection that TCP is slowing from collecting megabytes, which it would later send at a
// rate of its own. A failure only makes the pacing less exact.
func limitUnsentBytes(connection net.Conn) {
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, pacing.MaxUnsentBytes)
	})
}

// controlSocket calls use with the descriptor of connection, if that is an open TCP connection.
func controlSocket(connection net.Conn, use func(descriptor int)) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
}

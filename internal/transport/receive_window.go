//go:build linux

package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// limitedReceiveBufferBytes, which the kernel doubles, holds two of the largest packets.
	limitedReceiveBufferBytes = 64 << 10
	// Up to maxLimitedRoundTrip, that buffer still carries 25 Mbit/s.
	maxLimitedRoundTrip = 20 * time.Millisecond
)

// LimitReceiveWindow bounds the bytes that a sender on the local network has in transit. With isLimited false, the
// kernel sizes the window again. A failure only leaves the window as it is.
func (connection *Connection) LimitReceiveWindow(isLimited bool) {
	controlSocket(connection.socket.Conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if isLimited && err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxLimitedRoundTrip {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, limitedReceiveBufferBytes)
		} else {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
		}
	})
}

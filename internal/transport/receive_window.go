//go:build linux

package transport

import (
	"math"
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
	connection.limitReceiveWindow(isLimited, unix.SO_BUF_LOCK)
}

// limitReceiveWindow takes the number of SO_BUF_LOCK, so that a test can pass one that the kernel lacks.
func (connection *Connection) limitReceiveWindow(isLimited bool, lockOption int) {
	controlSocket(connection.socket.Conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if isLimited && err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxLimitedRoundTrip {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, limitedReceiveBufferBytes)
			connection.wasWindowLimited = true
			return
		}
		// A kernel before 5.14 never sizes a limited buffer again, so that gets the largest size, net.core.rmem_max.
		if connection.wasWindowLimited && unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, lockOption, 0) != nil {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, math.MaxInt32)
		}
	})
}

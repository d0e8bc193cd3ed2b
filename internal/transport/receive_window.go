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
	// Up to maxLimitedRoundTrip, that buffer still carries 25 Mbit/s. A smaller one needs a shorter round trip.
	maxLimitedRoundTrip = 20 * time.Millisecond
	// A smaller buffer has minWindowPacketCount packets, so that TCP repairs a loss without a timeout.
	minWindowPacketCount = 4
)

// LimitReceiveWindow bounds the bytes that a sender on the local network has in transit. With isLimited false, the
// kernel sizes the window again. A failure only leaves the window as it is.
func (connection *Connection) LimitReceiveWindow(isLimited bool) {
	if isLimited {
		connection.ShareReceiveWindow(limitedReceiveBufferBytes)
	} else {
		connection.restoreReceiveWindow(unix.SO_BUF_LOCK)
	}
}

// ShareReceiveWindow is LimitReceiveWindow(true) for a link that holds only shareBytes of this connection. With 0 it
// does nothing.
func (connection *Connection) ShareReceiveWindow(shareBytes int) {
	if shareBytes == 0 {
		return
	}
	controlSocket(connection.socket.Conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || int64(info.Min_rtt) > maxLimitedRoundTrip.Microseconds() {
			return
		}
		roundTripBytes := limitedReceiveBufferBytes * int64(info.Min_rtt) / maxLimitedRoundTrip.Microseconds()
		sizeBytes := max(shareBytes, minWindowPacketCount*int(info.Advmss), int(roundTripBytes))
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, min(sizeBytes, limitedReceiveBufferBytes))
		connection.wasWindowLimited = true
	})
}

// restoreReceiveWindow takes the number of SO_BUF_LOCK, so that a test can pass one that the kernel lacks.
func (connection *Connection) restoreReceiveWindow(lockOption int) {
	if !connection.wasWindowLimited {
		return
	}
	controlSocket(connection.socket.Conn, func(descriptor int) {
		// The kernel's sizing starts from this buffer, which equals its default.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, limitedReceiveBufferBytes)
		// A kernel before 5.14 never sizes a limited buffer again, so that gets the largest size, net.core.rmem_max.
		if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, lockOption, 0) != nil {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, math.MaxInt32)
		}
	})
}

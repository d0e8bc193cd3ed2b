//go:build linux

package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// countRetransmissionTimeouts returns how often in a row the oldest unacknowledged packet has timed out. A receiver
// that reads nothing causes no such timeout. It returns 0 beyond the local network, where a failed upload starts
// again at another gateway.
func countRetransmissionTimeouts(connection net.Conn) (count int) {
	controlSocket(connection, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && int64(info.Min_rtt) <= maxLimitedRoundTrip.Microseconds() {
			count = int(info.Retransmits)
		}
	})
	return count
}

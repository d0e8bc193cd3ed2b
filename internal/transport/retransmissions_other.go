//go:build !linux

package transport

import "net"

// countRetransmissionTimeouts returns 0 on a system without TCP_INFO.
func countRetransmissionTimeouts(net.Conn) int { return 0 }

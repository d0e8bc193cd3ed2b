//go:build !linux && !darwin

package transport

import "net"

// limitUnsentBytes does nothing on a system without TCP_NOTSENT_LOWAT.
func limitUnsentBytes(net.Conn) {}

//go:build !linux

package transport

import (
	"net"
	"time"
)

func getReadDelay(net.Conn) time.Duration { return 0 }

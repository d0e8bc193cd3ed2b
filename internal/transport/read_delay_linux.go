package transport

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// getKernelTick returns the resolution of the times in unix.TCPInfo.
var getKernelTick = sync.OnceValues(func() (time.Duration, error) {
	var resolution unix.Timespec
	err := unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &resolution)
	return time.Duration(resolution.Nano()), err
})

// getReadDelay returns a lower bound on the time since the kernel last received data on connection.
func getReadDelay(connection net.Conn) (delay time.Duration) {
	controlSocket(connection, func(descriptor int) {
		tick, tickErr := getKernelTick()
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && tickErr == nil {
			delay = max(time.Duration(info.Last_data_recv)*time.Millisecond-tick, 0)
		}
	})
	return delay
}

package localcluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the ephemeral range of Linux and macOS, even where it is widened to start at 16384, so no
// outgoing connection takes one.
const (
	firstPort = 10_240
	portCount = 16_384 - firstPort
)

// Ports is a set of loopback TCP ports that no other Ports on this machine holds.
//
// The lock on a TCP port is the UDP port with the same number. It stays held while a validator restarts, and the
// kernel releases it when this process ends.
type Ports struct {
	Addresses []string
	locks     []net.PacketConn
}

// ReservePorts returns count unused addresses.
func ReservePorts(count int) (*Ports, error) {
	ports, start := &Ports{}, rand.IntN(portCount)
	var lastError error
	for offset := 0; len(ports.Addresses) < count; offset++ {
		if offset == portCount {
			ports.Release()
			return nil, fmt.Errorf("found %d free loopback ports, expected %d: %w",
				len(ports.Addresses), count, lastError)
		}
		port := firstPort + (start+offset)%portCount
		lastError = cmp.Or(ports.reserveAddress(net.JoinHostPort("127.0.0.1", strconv.Itoa(port))), lastError)
	}
	return ports, nil
}

func (ports *Ports) reserveAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = lock.Close()
		return err
	}
	_ = listener.Close()
	ports.Addresses, ports.locks = append(ports.Addresses, address), append(ports.locks, lock)
	return nil
}

// Release makes the ports available to other clusters.
func (ports *Ports) Release() {
	for _, lock := range ports.locks {
		_ = lock.Close()
	}
}

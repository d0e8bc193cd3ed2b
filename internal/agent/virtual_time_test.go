package agent

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/memorynet"
)

// networkLatency makes a round take virtual time. Without it, rounds would follow each other at one instant forever.
const networkLatency = 10 * time.Millisecond

// runInVirtualTime runs test in parallel with others, on a clock that advances only while all its goroutines wait.
// Computation, disk writes and child processes therefore take no time, however loaded the machine is.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops after the last cleanup, and the goroutines of closed connections must end before that.
		t.Cleanup(func() { time.Sleep(longTimeout) })
		test(t)
	})
}

// dialMemoryOrTCP reaches the validators of both kinds of cluster.
func dialMemoryOrTCP(ctx context.Context, network, address string) (net.Conn, error) {
	if strings.HasPrefix(address, memorynet.Host+":") {
		return memorynet.DialContext(ctx, network, address)
	}
	return (&net.Dialer{}).DialContext(ctx, network, address)
}

func (cluster *testCluster) reserveAddress() string {
	if !cluster.usesRealTime {
		return memorynet.NewAddress()
	}
	ports, err := localcluster.ReservePorts(1)
	requireNoError(cluster.t, err)
	cluster.t.Cleanup(ports.Release)
	return ports.Addresses[0]
}

// getTrainerAddress returns the address at which the agent of workstation index serves its trainer.
func (cluster *testCluster) getTrainerAddress(index int) string {
	if cluster.usesRealTime {
		return cluster.getDirectory(index).GetSocketPath()
	}
	if cluster.trainerAddresses[index] == "" {
		cluster.trainerAddresses[index] = memorynet.NewAddress()
	}
	return cluster.trainerAddresses[index]
}

// listenInMemory returns nil if address is empty, or if the product is to open its own socket.
func (cluster *testCluster) listenInMemory(address string) net.Listener {
	if cluster.usesRealTime || address == "" {
		return nil
	}
	return memorynet.Listen(address, networkLatency)
}

// newTrainerListener returns Options.listen for study 0 of workstation index.
func (cluster *testCluster) newTrainerListener(index int) func(Directory) net.Listener {
	listener := cluster.listenInMemory(cluster.getTrainerAddress(index))
	return func(Directory) net.Listener { return listener }
}

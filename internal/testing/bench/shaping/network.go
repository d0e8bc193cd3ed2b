// Package shaping emulates the hospitals' wide-area links in user space: a rate, a delay and a FIFO queue for each
// direction. It loses no data. A connection that finds a queue full is blocked, where TCP would back off.
package shaping

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

// Topology is the same in all processes that share the links.
type Topology struct {
	// StatePath is a file through which they share the queues.
	StatePath string
	// Addresses and Links are by hospital. A nil link is unlimited.
	Addresses [][]string
	Links     []*scenario.Link
}

// Network holds the links of all hospitals. A nil Network limits nothing.
type Network struct {
	uplinks, downlinks map[string]*queue
}

// queue is one direction of a link.
type queue struct {
	link *scenario.Link
	// drainedAt is when all queued bytes will have left, in Unix nanoseconds.
	drainedAt *atomic.Int64
	// totalSendTime is the time in nanoseconds that all bytes so far need.
	totalSendTime *atomic.Int64
}

// Open maps the shared state, for the lifetime of the process.
func Open(topology Topology) (_ *Network, err error) {
	file, err := os.OpenFile(topology.StatePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	counterCount := 4 * len(topology.Links)
	sizeBytes := counterCount * int(unsafe.Sizeof(atomic.Int64{}))
	err = file.Truncate(int64(sizeBytes))
	if err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, sizeBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	times := unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), counterCount)
	network := &Network{uplinks: map[string]*queue{}, downlinks: map[string]*queue{}}
	for index, link := range topology.Links {
		if link == nil {
			continue
		}
		uplink := &queue{link, &times[4*index], &times[4*index+1]}
		downlink := &queue{link, &times[4*index+2], &times[4*index+3]}
		for _, address := range topology.Addresses[index] {
			network.uplinks[address] = uplink
			network.downlinks[address] = downlink
		}
	}
	return network, nil
}

// GetRoute returns the route between the hospitals with two addresses. Within one hospital it is empty.
func (network *Network) GetRoute(from, to string) (route Route) {
	if network == nil || network.uplinks[from] == network.uplinks[to] {
		return nil
	}
	for _, hop := range []*queue{network.uplinks[from], network.downlinks[to]} {
		if hop != nil {
			route = append(route, hop)
		}
	}
	return route
}

// GetBusyTimes returns how long each direction of the link of address has carried data, or 0 if it is unlimited.
func (network *Network) GetBusyTimes(address string) (sending, receiving time.Duration) {
	if network == nil || network.uplinks[address] == nil {
		return 0, 0
	}
	return network.uplinks[address].getBusyTime(), network.downlinks[address].getBusyTime()
}

func (queue *queue) getBusyTime() time.Duration {
	return time.Duration(queue.totalSendTime.Load() - max(0, queue.drainedAt.Load()-time.Now().UnixNano()))
}

// enqueueBytes returns when sizeBytes arrive at the far end. It blocks until they fit into the queue.
func (queue *queue) enqueueBytes(sizeBytes int) (arrivesAt time.Time) {
	sendTime := int64(float64(sizeBytes) * 8e3 / queue.link.MbitPerSecond)
	for {
		previous := queue.drainedAt.Load()
		next := max(previous, time.Now().UnixNano()) + sendTime
		isStored := queue.drainedAt.CompareAndSwap(previous, next)
		if isStored {
			queue.totalSendTime.Add(sendTime)
			leavesAt := time.Unix(0, next)
			time.Sleep(time.Until(leavesAt) - queue.link.Queue.GetDuration())
			return leavesAt.Add(queue.link.Delay.GetDuration())
		}
	}
}

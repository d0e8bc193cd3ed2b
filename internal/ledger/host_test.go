package ledger

import (
	"container/heap"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (queue eventQueue) Len() int { return len(queue) }
func (queue eventQueue) Less(first, second int) bool {
	return queue[first].at < queue[second].at ||
		queue[first].at == queue[second].at && queue[first].sequence < queue[second].sequence
}
func (queue eventQueue) Swap(first, second int) {
	queue[first], queue[second] = queue[second], queue[first]
}
func (queue *eventQueue) Push(value any) { *queue = append(*queue, value.(event)) }
func (queue *eventQueue) Pop() any {
	last := (*queue)[len(*queue)-1]
	*queue = (*queue)[:len(*queue)-1]
	return last
}

func (cluster *cluster) schedule(delay time.Duration, run func()) {
	cluster.eventCount++
	heap.Push(&cluster.events, event{cluster.now + delay, cluster.eventCount, run})
}

// runUntil runs events until condition holds or timeout passes, and reports whether it holds.
func (cluster *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	deadline := cluster.now + timeout
	for !condition() {
		if len(cluster.events) == 0 || cluster.events[0].at > deadline {
			cluster.now = deadline
			return false
		}
		next := heap.Pop(&cluster.events).(event)
		cluster.now = next.at
		next.run()
	}
	return true
}

func (cluster *cluster) runFor(duration time.Duration) {
	cluster.runUntil(duration, func() bool { return false })
}

func (cluster *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(cluster.random.Int64N(int64(limit) + 1))
}

// process implements host.Host for one run of a node. A crash ends all of its events.
type process struct{ node *node }

func (process *process) Now() time.Time {
	return time.Unix(1e9, 0).Add(process.node.cluster.now + process.node.clockOffset)
}

func (process *process) After(delay time.Duration, callback func()) func() {
	isCanceled := false
	process.node.cluster.schedule(delay, func() {
		if !isCanceled && process.node.process == process {
			callback()
		}
	})
	return func() { isCanceled = true }
}

// Go delays both the work and its completion, so a crash can fall before or after a sync.
func (process *process) Go(work func() func()) {
	cluster := process.node.cluster
	delay := cluster.drawDuration(cluster.maxWorkDelay)
	if cluster.random.Float64() < cluster.stallRate {
		delay += cluster.drawDuration(cluster.maxStall)
	}
	process.After(delay, func() {
		if completion := work(); completion != nil {
			process.After(cluster.drawDuration(cluster.maxWorkDelay/4), completion)
		}
	})
}

func (process *process) Send(to identity.PublicKey, message wire.Message) {
	sender, cluster := process.node, process.node.cluster
	cluster.messageCount++
	cluster.checkMessage(sender, message)
	for _, receiver := range cluster.nodesByKey[to] {
		altered := message
		if sender.alterMessage != nil && !sender.alterMessage(receiver, &altered) {
			continue
		}
		cluster.transmit(sender, receiver, func() {
			if err := receiver.ledger.HandleMessage(sender.key.GetPublicKey(), altered); err != nil &&
				!sender.isByzantine {
				cluster.test.Fatalf("node %d rejected a message of honest node %d: %v",
					receiver.index, sender.index, err)
			}
		})
	}
}

func (process *process) ReadRandom(buffer []byte) {
	for index := range buffer {
		buffer[index] = byte(process.node.cluster.random.Uint32())
	}
}

// transmit runs deliver on receiver, unless the network loses it. It may run it twice.
func (cluster *cluster) transmit(sender, receiver *node, deliver func()) {
	if sender.side != receiver.side || cluster.random.Float64() < cluster.lossRate {
		return
	}
	for isFirst := true; isFirst || cluster.random.Float64() < cluster.duplicateRate; isFirst = false {
		cluster.schedule(cluster.latency+cluster.drawDuration(cluster.maxJitter), func() {
			if receiver.process != nil {
				deliver()
			}
		})
	}
}

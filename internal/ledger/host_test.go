package ledger

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

func (cluster *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(cluster.random.Int64N(int64(limit) + 1))
}

// process implements host.Host for one run of a node. A crash ends all of its events.
type process struct {
	virtualtime.Host
	node *node
}

func newProcess(node *node) *process {
	cluster := node.cluster
	started := &process{node: node}
	started.Host = virtualtime.Host{
		Clock:     &cluster.Clock,
		StartTime: time.Unix(1e9, 0).Add(node.clockOffset),
		RunEvent: func(handle func()) {
			if node.process == started {
				handle()
			}
		},
		DrawWorkDelay:       cluster.drawWorkDelay,
		DrawCompletionDelay: func() time.Duration { return cluster.drawDuration(cluster.maxWorkDelay / 4) },
	}
	return started
}

func (cluster *cluster) drawWorkDelay() time.Duration {
	delay := cluster.drawDuration(cluster.maxWorkDelay)
	if cluster.random.Float64() < cluster.stallRate {
		delay += cluster.drawDuration(cluster.maxStall)
	}
	return delay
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

func (process *process) GetProgress(from identity.PublicKey, _ wire.Kind) (progress host.Progress) {
	if link := process.node.downlink; link != nil {
		progress.ReceivedBytes = link.totalBytes[process.node.cluster.nodesByKey[from][0].index]
	}
	return progress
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
		latency := cluster.latency + sender.extraLatency + receiver.extraLatency
		cluster.RunAfter(latency+cluster.drawDuration(cluster.maxJitter), func() {
			if receiver.process != nil {
				deliver()
			}
		})
	}
}

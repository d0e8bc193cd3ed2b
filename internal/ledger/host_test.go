package ledger

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/transfer/pacing"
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
		deliver := func() {
			if receiver.process == nil || altered.Kind == wire.KindDecline { // That kind is for the transport.
				return
			}
			if err := receiver.ledger.HandleMessage(sender.key.GetPublicKey(), altered); err != nil &&
				!sender.isByzantine {
				cluster.test.Fatalf("node %d rejected a message of honest node %d: %v",
					receiver.index, sender.index, err)
			}
		}
		if sender.endpoint == nil {
			cluster.transmit(sender, receiver, deliver)
		} else {
			sender.endpoint.Send(receiver.endpoint, altered, altered.GetSize(), cluster.latency, deliver)
		}
	}
}

// limitLinks gives each node a link with the product's pacing. weak has another rate than the others. Unless
// isRateKnown, the nodes start from host.InitialRate.
func (cluster *cluster) limitLinks(mbitPerSecond int, weak *node, weakMbitPerSecond int, isRateKnown bool) {
	for _, node := range cluster.nodes {
		bytesPerSecond := mbitPerSecond * 125_000
		if node == weak {
			bytesPerSecond = weakMbitPerSecond * 125_000
		}
		config := ratednet.Config{
			Clock: &cluster.Clock, Site: ratednet.NewSite(bytesPerSecond), ValidatorCount: cluster.validatorCount,
			IsValidator: true, MessageTypes: ListMessageTypes(), Latency: cluster.latency,
		}
		if isRateKnown {
			config.Limits = pacing.Limits{LinkRate: host.Rate(bytesPerSecond)}
		}
		node.endpoint = ratednet.NewEndpoint(config)
	}
}

func (process *process) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	if process.node.endpoint == nil {
		return host.Progress{}
	}
	return process.node.endpoint.GetProgress(process.node.cluster.nodesByKey[from][0].endpoint, kind)
}

func (process *process) GetLinkRates() host.LinkRates {
	if process.node.endpoint == nil {
		return process.Host.GetLinkRates()
	}
	return process.node.endpoint.Link.GetRates()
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

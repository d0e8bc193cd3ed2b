package pacing_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

const (
	mbit       = 125_000
	shardBytes = 1_000_000
	urgentKind = wire.KindShardSum
	latency    = 20 * time.Millisecond
)

var messageTypes = wire.MessageTypes{
	wire.KindShardDelivery:   {MaxPriority: wire.PriorityQuorum},
	wire.KindCheckInDelivery: {MaxPriority: wire.PriorityQuorum},
	urgentKind:               {MaxPriority: wire.PriorityUrgent},
	wire.KindShardResponse:   {MaxPriority: wire.PriorityRound},
}

// network has one endpoint with a limited link, and peers with unlimited ones.
type network struct {
	virtualtime.Clock
	local        *ratednet.Endpoint
	peers        []*ratednet.Endpoint
	messageCount int
	pausedUntil  time.Duration
}

func newNetwork(validatorCount, bytesPerSecond int, limits pacing.Limits) *network {
	created := &network{}
	config := ratednet.Config{
		Clock: &created.Clock, Site: ratednet.NewSite(bytesPerSecond), Limits: limits, ValidatorCount: validatorCount,
		IsValidator: true, MessageTypes: messageTypes, Latency: latency,
	}
	created.local = ratednet.NewEndpoint(config)
	config.Limits = pacing.Limits{LinkRate: 10_000 * mbit}
	for range validatorCount - 1 {
		config.Site = ratednet.NewSite(0)
		created.peers = append(created.peers, ratednet.NewEndpoint(config))
	}
	return created
}

func (network *network) newMessage(kind wire.Kind, priority wire.Priority) wire.Message {
	network.messageCount++
	return wire.NewMessage(kind, network.messageCount).WithPriority(priority)
}

// sendEndlessly keeps messages of kind queued.
func (network *network) sendEndlessly(from, to *ratednet.Endpoint, kind wire.Kind, priority wire.Priority) {
	var send func()
	send = func() {
		network.RunAfter(network.pausedUntil-network.Elapsed, func() {
			from.Send(to, network.newMessage(kind, priority), shardBytes, latency, send)
		})
	}
	for range 2 {
		send()
	}
}

// runRound sends for duration, and then lets all transfers end.
func (network *network) runRound(duration time.Duration) {
	network.RunFor(duration)
	network.pausedUntil = network.Elapsed + 5*time.Minute
	network.RunFor(5 * time.Minute)
}

// direction selects the uplink or the downlink of the local endpoint.
type direction string

const uplink, downlink direction = "uplink", "downlink"

func runInBothDirections(t *testing.T, test func(*testing.T, direction)) {
	t.Helper()
	for _, selected := range []direction{uplink, downlink} {
		t.Run(string(selected), func(t *testing.T) { test(t, selected) })
	}
}

func (network *network) getEnds(selected direction, peer *ratednet.Endpoint) (from, to *ratednet.Endpoint) {
	if selected == uplink {
		return network.local, peer
	}
	return peer, network.local
}

func (network *network) fillLink(selected direction, peers []*ratednet.Endpoint, priority wire.Priority) {
	for _, peer := range peers {
		from, to := network.getEnds(selected, peer)
		to.Link.StartRound(1 << 30)
		network.sendEndlessly(from, to, wire.KindShardDelivery, priority)
	}
}

func (network *network) getQueue(selected direction) *ratednet.Queue {
	if selected == uplink {
		return &network.local.Site.Uplink
	}
	return &network.local.Site.Downlink
}

func (network *network) getRate(selected direction) host.Rate {
	if selected == uplink {
		return network.local.Link.GetRates().Send
	}
	return network.local.Link.GetRates().Receive
}

// measureShare runs for duration. It returns the share of the link that the shards of peers got, and its longest queue.
func (network *network) measureShare(
	selected direction, peers []*ratednet.Endpoint, duration time.Duration,
) (share float64, maxDelay time.Duration) {
	countBytes := func() (sizeBytes int) {
		for _, peer := range peers {
			from, to := network.getEnds(selected, peer)
			sizeBytes += to.GetProgress(from, wire.KindShardDelivery).ReceivedBytes
		}
		return sizeBytes
	}
	queue := network.getQueue(selected)
	queue.MaxDelay = 0
	startBytes := countBytes()
	network.RunFor(duration)
	return float64(countBytes()-startBytes) / duration.Seconds() / float64(queue.BytesPerSecond), queue.MaxDelay
}

// requireFullLinkWithShortQueue observes several reductions of the rate.
func (network *network) requireFullLinkWithShortQueue(t *testing.T, selected direction, maxDelay time.Duration) {
	t.Helper()
	network.RunFor(5 * time.Second)
	share, actualDelay := network.measureShare(selected, network.peers, 20*time.Second)
	t.Logf("%d Mbit/s: share %.3f, queue %v", network.getQueue(selected).BytesPerSecond/mbit, share, actualDelay)
	if share < 0.9 || actualDelay > maxDelay {
		t.Errorf("data has %.2f of the link with a queue of %v, expected at least 0.9 and at most %v",
			share, actualDelay, maxDelay)
	}
}

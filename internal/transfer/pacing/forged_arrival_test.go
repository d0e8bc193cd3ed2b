package pacing_test

import (
	"math"
	"testing"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// The intervals between the forged arrivals add up to 2^64 ns, so the sum of their durations wraps to 0.
func TestOnePeerCountsOnceInASample(t *testing.T) {
	network := newNetwork(60, 1000*mbit, pacing.Limits{})
	expected := network.getRate(uplink)
	outflow := network.local.Link.NewPeer(true).NewOutflow(func(pacing.Chunk) {})
	var grant pacing.Grant
	reportArrival := func(interval int64) {
		grant.Arrival.ArrivedAt += interval
		grant.Arrival.Stamp.SentAt = grant.Arrival.ArrivedAt - int64(network.Elapsed) // This feigns a growing queue.
		outflow.HandleGrant(grant)
	}
	for range 100 {
		for range 38 {
			reportArrival(math.MaxInt64)
			reportArrival(math.MaxInt64)
			reportArrival(2)
		}
		network.RunFor(100 * time.Millisecond)
		reportArrival(int64(time.Second))
	}
	if actual := network.getRate(uplink); actual != expected {
		t.Errorf("the rate is %v, expected %v", actual, expected)
	}
}

func TestOnePeerCannotRaiseTheRateBetweenRounds(t *testing.T) {
	var maxDelays []time.Duration
	for _, shardCount := range []int{0, 150} {
		network := newNetwork(60, 25*mbit, pacing.Limits{})
		sendShard := func(index int) {
			message := network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum)
			network.peers[index].Send(network.local, message, shardBytes, latency, func() {})
		}
		for index := range network.peers {
			sendShard(index)
		}
		network.RunFor(time.Minute)
		for range shardCount {
			sendShard(0)
			network.RunFor(time.Second)
		}
		for _, peer := range network.peers {
			status := network.newMessage(wire.KindPeerStatus, wire.PriorityQuorum)
			peer.Send(network.local, status, 100, latency, func() {})
		}
		network.RunFor(time.Minute)
		network.fillLink(downlink, network.peers, wire.PriorityQuorum)
		_, maxDelay := network.measureShare(downlink, network.peers, 10*time.Second)
		maxDelays = append(maxDelays, maxDelay)
	}
	if maxDelays[1] > 2*maxDelays[0] {
		t.Errorf("the queue reached %v after the peer's shards, expected about %v", maxDelays[1], maxDelays[0])
	}
}

package pacing_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

func TestProvenSendRateNeverExceedsTheLink(t *testing.T) {
	for _, bytesPerSecond := range []int{3 * mbit, 100 * mbit, 10_000 * mbit} {
		network := newNetwork(4, bytesPerSecond, pacing.Limits{})
		own, _ := network.getEnds(uplink, network.peers[0])
		if rate := int(own.Link.GetRates().GetProvenSendRate()); rate > bytesPerSecond {
			t.Errorf("the rate before any transfer is %d, expected at most %d", rate, bytesPerSecond)
		}
		for _, peer := range network.peers {
			own.Send(peer, network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum), 2e6, latency, func() {})
		}
		network.RunFor(time.Minute)
		minimum := min(bytesPerSecond, 100*mbit) / 2 // On a faster link, latency limits so small a batch.
		if rate := int(own.Link.GetRates().GetProvenSendRate()); rate < minimum || rate > bytesPerSecond*11/10 {
			t.Errorf("the rate after one batch is %d, expected %d to %d", rate, minimum, bytesPerSecond)
		}
	}
}

// A relayed gateway may send its bulk data to only f+1 validators, which close no sample.
func TestSendRateIsProvenByMoreThanFValidators(t *testing.T) {
	const bytesPerSecond, faultLimit = 30 * mbit, 3
	for _, peerCount := range []int{faultLimit, faultLimit + 1} {
		network := newNetwork(10, bytesPerSecond, pacing.Limits{})
		for _, peer := range network.peers[:peerCount] {
			message := network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum)
			network.local.Send(peer, message, 4e6, latency, func() {})
		}
		network.RunFor(time.Minute)
		rate := int(network.local.Link.GetRates().GetProvenSendRate())
		if isProven := rate > bytesPerSecond/2; isProven != (peerCount > faultLimit) || rate > bytesPerSecond*11/10 {
			t.Errorf("the proven rate after transfers to %d validators is %d on a link of %d",
				peerCount, rate, bytesPerSecond)
		}
	}
}

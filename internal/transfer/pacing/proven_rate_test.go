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

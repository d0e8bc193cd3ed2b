package pacing_test

import (
	"math"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

func newConfiguredNetwork(validatorCount int) *network {
	return newNetwork(validatorCount, 100*mbit, pacing.Limits{LinkRate: 100 * mbit})
}

// requireShare compares expected with the share of the bucket's rate that the shards of peers get.
func (network *network) requireShare(t *testing.T, selected direction, peers []*ratednet.Endpoint, expected float64) {
	t.Helper()
	network.RunFor(5 * time.Second)
	share, _ := network.measureShare(selected, peers, 10*time.Second)
	if actual := share / 0.9; math.Abs(actual-expected) > 0.02 {
		t.Errorf("the shards have %.3f of the rate, expected %.3f", actual, expected)
	}
}

func TestEndlessRequestsGetASixteenthOfAFullLink(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newConfiguredNetwork(60)
		network.fillLink(selected, network.peers[:19], wire.PriorityDefault)
		network.fillLink(selected, network.peers[19:], wire.PriorityRound)
		network.requireShare(t, selected, network.peers[:19], 1.0/16)
	})
}

func TestPeerGetsOneTurnForAllItsConnections(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newConfiguredNetwork(41)
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		for _, peer := range network.peers[:20] {
			from, to := network.getEnds(selected, peer)
			network.sendEndlessly(from, to, wire.KindCheckInDelivery, wire.PriorityQuorum)
		}
		network.requireShare(t, selected, network.peers[20:], 0.5)
	})
}

func TestPeersThatStallOccupyNothing(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newConfiguredNetwork(60)
		network.fillLink(selected, network.peers[19:], wire.PriorityRound)
		for _, stalling := range network.peers[:19] {
			*stalling.Site = *ratednet.NewSite(1000)
			from, to := network.getEnds(selected, stalling)
			from.Send(to, network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum), 1<<30, latency, func() {})
		}
		network.requireShare(t, selected, network.peers[19:], 1)
	})
}

func TestConsensusMessagesTakeTheirRateUpToAHalf(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for consensusShare, expected := range map[float64]float64{0.2: 0.8, 0.56: 0.5} {
			network := newConfiguredNetwork(60)
			network.fillLink(selected, network.peers, wire.PriorityQuorum)
			from, to := network.getEnds(selected, network.peers[0])
			for delay := time.Duration(0); delay < 15*time.Second; delay += 10 * time.Millisecond {
				network.RunAfter(delay, func() {
					sizeBytes := int(consensusShare * 90 * mbit / 100)
					from.Send(to, network.newMessage(wire.KindPeerStatus, 0), sizeBytes, latency, func() {})
				})
			}
			network.requireShare(t, selected, network.peers, expected)
		}
	})
}

func TestSenderCannotRaiseThePriorityOfItsKind(t *testing.T) {
	network := newConfiguredNetwork(7)
	network.fillLink(downlink, network.peers[1:], wire.PriorityQuorum)
	network.sendEndlessly(network.peers[0], network.local, wire.KindShardResponse, wire.PriorityUrgent)
	network.requireShare(t, downlink, network.peers[1:], 1)
}

func TestPeerBeyondItsQuotaGetsOnlyAnIdleDownlink(t *testing.T) {
	network := newConfiguredNetwork(60)
	network.fillLink(downlink, network.peers[1:], wire.PriorityRound)
	network.local.Link.StartRound(shardBytes)
	network.sendEndlessly(network.peers[0], network.local, wire.KindCheckInDelivery, wire.PriorityQuorum)
	if share, _ := network.measureShare(downlink, network.peers[1:], 3*time.Second); share > 0.6 {
		t.Errorf("the shards have %.2f of the link, expected at most 0.6 while the quota lasts", share)
	}
	network.requireShare(t, downlink, network.peers[1:], 1)
}

func TestUrgentMessagesHoldUpDeliveriesOnlyWithinTheirQuota(t *testing.T) {
	network := newConfiguredNetwork(60)
	network.fillLink(downlink, network.peers[19:], wire.PriorityQuorum)
	network.local.Link.StartRound(shardBytes)
	for _, liar := range network.peers[:19] {
		network.sendEndlessly(liar, network.local, urgentKind, wire.PriorityDefault)
	}
	if share, _ := network.measureShare(downlink, network.peers[19:], 3*time.Second); share > 0.1 {
		t.Errorf("the shards have %.2f of the link, expected at most 0.1 while the quota lasts", share)
	}
	network.requireShare(t, downlink, network.peers[19:], 40.0/59)
}

func TestDownlinkIsFullBeforeItIsMeasuredButNotThroughFaultyPeers(t *testing.T) {
	for senderCount, expected := range map[int]bool{20: false, 21: true} {
		network := newNetwork(60, 25*mbit, pacing.Limits{})
		network.fillLink(downlink, network.peers[:senderCount], wire.PriorityQuorum)
		network.RunFor(2 * time.Second)
		actual := network.local.GetProgress(network.peers[0], wire.KindShardDelivery).IsDownlinkFull
		if actual != expected {
			t.Errorf("IsDownlinkFull is %t with %d senders, expected %t", actual, senderCount, expected)
		}
	}
}

func TestLargeShardsEndOneAfterAnotherOnAFullDownlink(t *testing.T) {
	const senderCount, sizeBytes = 20, 5 << 20
	network := newConfiguredNetwork(senderCount + 1)
	network.local.Link.StartRound(sizeBytes)
	linkTime := host.Rate(0.9 * 100 * mbit).ComputeTime(senderCount * sizeBytes)
	// The last sender's own link needs two thirds of that time.
	*network.peers[senderCount-1].Site = *ratednet.NewSite(int(1.5 * sizeBytes / linkTime.Seconds()))
	var endTimes []time.Duration
	for _, peer := range network.peers {
		message := network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum)
		peer.Send(network.local, message, sizeBytes, latency, func() { endTimes = append(endTimes, network.Elapsed) })
	}
	network.RunUntil(time.Minute, func() bool { return len(endTimes) == senderCount })
	median, last := endTimes[senderCount/2-1], endTimes[senderCount-1]
	if median > linkTime*4/5 || last > linkTime*8/7 {
		t.Errorf("half of the shards took %v and all %v, expected at most 4/5 and 8/7 of %v", median, last, linkTime)
	}
}

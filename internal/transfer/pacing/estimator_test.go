package pacing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ratednet"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

// shortQueue is half of the view timeout. Without pacing, the queue is 1 s.
const shortQueue = 200 * time.Millisecond

func TestRateFollowsTheLink(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(60, 0, pacing.Limits{})
		network.getQueue(selected).BytesPerSecond = 1000 * mbit
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		for _, mbitPerSecond := range []int{1000, 100, 25, 300, 2000} {
			network.getQueue(selected).BytesPerSecond = mbitPerSecond * mbit
			network.runRound(15 * time.Second)
			network.requireFullLinkWithShortQueue(t, selected, shortQueue)
		}
	})
}

func TestRateIsFoundWithExactlyAQuorum(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, validatorCount := range []int{4, 60} {
			network := newNetwork(validatorCount, 100*mbit, pacing.Limits{})
			network.fillLink(selected, network.peers[:identity.GetQuorum(validatorCount)-1], wire.PriorityQuorum)
			network.runRound(time.Second)
			network.requireFullLinkWithShortQueue(t, selected, shortQueue)
		}
	})
}

// Each gateway sends each validator about 120 kB for 40 check-ins, and then their certificate.
func TestFirstCheckInMeasuresASlowDownlinkAndLeavesOtherRates(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, bytesPerSecond := range []int{25 * mbit, 1000 * mbit} {
			network := newNetwork(60, bytesPerSecond, pacing.Limits{})
			for _, sizeBytes := range []int{120_000, 55_000} {
				for _, peer := range network.peers {
					from, to := network.getEnds(selected, peer)
					message := network.newMessage(wire.KindCheckInDelivery, wire.PriorityQuorum)
					from.Send(to, message, sizeBytes, latency, func() {})
				}
				network.RunFor(5 * time.Second)
			}
			if selected == uplink {
				bytesPerSecond = 1000 * mbit
			}
			if share := float64(network.getRate(selected)) / float64(bytesPerSecond); share < 0.85 || share > 1.1 {
				t.Errorf("the rate is %.2f of %d bytes a second, expected 0.85 to 1.1", share, bytesPerSecond)
			}
		}
	})
}

func TestFaultyPeersCannotChangeTheRate(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, validatorCount := range []int{4, 13, 60} {
			// A clock that runs fast or slow feigns or hides a queue, and changes each throughput.
			for _, factor := range []float64{0.25, 4} {
				network := newNetwork(validatorCount, 100*mbit, pacing.Limits{})
				for _, liar := range network.peers[:identity.GetFaultLimit(validatorCount)] {
					liar.ForgeStamp = func(stamp *pacing.Stamp) { stamp.SentAt = int64(float64(stamp.SentAt) / factor) }
					liar.ForgeGrant = func(grant *pacing.Grant) {
						grant.Arrival.ArrivedAt = int64(float64(grant.Arrival.ArrivedAt) * factor)
					}
				}
				network.fillLink(selected, network.peers, wire.PriorityQuorum)
				network.runRound(time.Second)
				network.requireFullLinkWithShortQueue(t, selected, shortQueue)
			}
		}
	})
}

func TestFaultyPeersAloneMeasureNothing(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(60, 1000*mbit, pacing.Limits{})
		for _, liar := range network.peers[:19] {
			*liar.Site = *ratednet.NewSite(mbit)
		}
		network.fillLink(selected, network.peers[:19], wire.PriorityQuorum)
		network.RunFor(time.Minute)
		if actual := network.getRate(selected); actual != host.InitialRate {
			t.Errorf("the rate is %v, expected %v", actual, host.InitialRate)
		}
	})
}

func TestJitterDoesNotLowerTheRate(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, maxJitter := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, time.Second / 5} {
			network := newNetwork(60, 100*mbit, pacing.Limits{})
			network.getQueue(selected).DrawJitter = func() time.Duration {
				period := uint64(network.Elapsed / (150 * time.Millisecond))
				return time.Duration(rand.New(rand.NewPCG(1, period)).Int64N(int64(maxJitter)))
			}
			network.fillLink(selected, network.peers, wire.PriorityQuorum)
			network.runRound(time.Minute)
			share, _ := network.measureShare(selected, network.peers, 20*time.Second)
			t.Logf("jitter of %v: share %.2f", maxJitter, share)
			if share < 0.8 {
				t.Errorf("data has %.2f of a link with a jitter of %v, expected at least 0.8", share, maxJitter)
			}
		}
	})
}

// startUpload adds a flow whose window grows until the queue reaches queueTime and then falls to 70%, as CUBIC's does.
func (network *network) startUpload(queue *ratednet.Queue, queueTime time.Duration) {
	const segmentBytes = 16 << 10
	windowBytes := float64(queue.BytesPerSecond) * queueTime.Seconds() / 2
	inFlightBytes := 0.0
	var recoveredAt time.Duration
	var send func()
	send = func() {
		for ; inFlightBytes < windowBytes; inFlightBytes += segmentBytes {
			start, end := queue.EnqueueBytes(network.Elapsed, segmentBytes)
			if start-network.Elapsed > queueTime && network.Elapsed > recoveredAt {
				windowBytes *= 0.7
				recoveredAt = end + 2*latency
			}
			network.RunAfter(end+2*latency-network.Elapsed, func() {
				inFlightBytes -= segmentBytes
				windowBytes += segmentBytes / 20
				send()
			})
		}
	}
	send()
}

func TestAnotherUploadDoesNotTakeTheLink(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, queueTime := range []time.Duration{50 * time.Millisecond, 250 * time.Millisecond, time.Second} {
			network := newNetwork(60, 100*mbit, pacing.Limits{})
			network.startUpload(network.getQueue(selected), queueTime)
			network.RunFor(10 * time.Second)
			network.fillLink(selected, network.peers, wire.PriorityQuorum)
			for range 12 {
				share, _ := network.measureShare(selected, network.peers, 5*time.Second)
				t.Logf("queue of %v: share %.2f", queueTime, share)
				if share < 0.45 {
					t.Errorf("data has %.2f of a link with a queue of %v, expected at least 0.45", share, queueTime)
				}
			}
		}
	})
}

// checkSharedLink lets ten gateways disperse at once in each of roundCount rounds, of which two measure the link.
func checkSharedLink(t *testing.T, bytesPerSecond, roundCount int) error {
	const gatewayCount = 10
	network := newNetwork(60, bytesPerSecond, pacing.Limits{})
	var gateways []*ratednet.Endpoint
	for range gatewayCount {
		config := network.local.Config
		config.IsValidator = false
		gateways = append(gateways, ratednet.NewEndpoint(config))
	}
	var longestQueue time.Duration
	for round := range roundCount {
		startedAt := network.Elapsed
		network.local.Site.Uplink.MaxDelay = 0
		pendingCount := gatewayCount * len(network.peers)
		minTime := host.Rate(bytesPerSecond).ComputeTime(pendingCount * shardBytes)
		for _, gateway := range gateways {
			for _, peer := range network.peers {
				message := network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum)
				gateway.Send(peer, message, shardBytes, latency, func() { pendingCount-- })
			}
		}
		network.RunUntil(time.Minute, func() bool { return pendingCount == 0 })
		elapsed := network.Elapsed - startedAt
		maxDelay := network.local.Site.Uplink.MaxDelay
		t.Logf("round %d: %v of %v, queue %v", round, elapsed, minTime, maxDelay)
		if elapsed > minTime*5/4 {
			t.Errorf("round %d took %v, expected at most %v", round, elapsed, minTime*5/4)
		}
		if round > 1 {
			longestQueue = max(longestQueue, maxDelay)
		}
		network.RunFor(10 * time.Minute)
	}
	if longestQueue > shortQueue {
		return fmt.Errorf("longestQueue=%v, expected at most %v", longestQueue, shortQueue)
	}
	return nil
}

func TestTenGatewaysShareOneLink(t *testing.T) {
	if err := checkSharedLink(t, 1000*mbit, 6); err != nil {
		t.Error(err)
	}
}

// Each gateway takes the others for foreign traffic, and its floor gains the rate of those that finish earlier.
func TestTenGatewaysShareOneSlowLink(t *testing.T) {
	if err := checkSharedLink(t, 300*mbit, 6); err != nil {
		t.Error(err)
	}
}

// The floors that the first round has measured can together exceed the link.
func TestTenGatewaysShareOneVerySlowLink(t *testing.T) {
	knownissue.ExpectFailure(t, "gateways that share a link delay their votes in their first rounds", func() error {
		return checkSharedLink(t, 100*mbit, 3)
	})
}

func TestAnotherUploadDoesNotTakeTheLinkOverSeveralRounds(t *testing.T) {
	network := newNetwork(60, 100*mbit, pacing.Limits{})
	network.startUpload(network.getQueue(uplink), time.Second)
	minTime := host.Rate(100 * mbit).ComputeTime(len(network.peers) * shardBytes)
	for round := range 6 {
		network.RunFor(70 * time.Second)
		startedAt := network.Elapsed
		pendingCount := len(network.peers)
		for _, peer := range network.peers {
			message := network.newMessage(wire.KindShardDelivery, wire.PriorityQuorum)
			network.local.Send(peer, message, shardBytes, latency, func() { pendingCount-- })
		}
		network.RunUntil(time.Minute, func() bool { return pendingCount == 0 })
		if share := minTime.Seconds() / (network.Elapsed - startedAt).Seconds(); share < 0.45 {
			t.Errorf("round %d has %.2f of the link, expected at least 0.45", round, share)
		}
	}
}

func TestConfiguredRatesReplaceTheEstimate(t *testing.T) {
	for _, test := range []struct {
		limits   pacing.Limits
		selected direction
		expected float64
	}{
		{pacing.Limits{LinkRate: 50 * mbit}, uplink, 0.45},
		{pacing.Limits{LinkRate: 50 * mbit}, downlink, 0.45},
		{pacing.Limits{MaxSendRate: 20 * mbit}, uplink, 0.2},
		{pacing.Limits{LinkRate: 50 * mbit, MaxSendRate: 20 * mbit}, downlink, 0.45},
	} {
		network := newNetwork(7, 100*mbit, test.limits)
		network.fillLink(test.selected, network.peers, wire.PriorityQuorum)
		share, _ := network.measureShare(test.selected, network.peers, 30*time.Second)
		if share < test.expected-0.01 || share > test.expected+0.01 {
			t.Errorf("%+v: data has %.3f of the %s, expected %v", test.limits, share, test.selected, test.expected)
		}
	}
}

func TestRateRecoversSoonFromALowFirstEstimate(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(60, 50*mbit, pacing.Limits{})
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		network.RunUntil(time.Minute, func() bool { return network.getRate(selected) < host.InitialRate })
		network.getQueue(selected).BytesPerSecond = 100 * mbit
		network.RunFor(5 * time.Second)
		if actual := network.getRate(selected); actual < 80*mbit {
			t.Errorf("the rate is %v bytes a second, expected at least %d", actual, 80*mbit)
		}
	})
}

func TestLowDownlinkEstimateRecoversWhileFewPeersSend(t *testing.T) {
	network := newNetwork(60, 25*mbit, pacing.Limits{})
	for _, peer := range network.peers {
		peer.Send(network.local, network.newMessage(urgentKind, wire.PriorityQuorum), shardBytes, latency, func() {})
	}
	network.RunFor(time.Minute)
	network.getQueue(downlink).BytesPerSecond = 300 * mbit
	for _, peer := range network.peers[:10] {
		network.sendEndlessly(peer, network.local, wire.KindShardDelivery, wire.PriorityQuorum)
	}
	network.RunFor(30 * time.Second)
	if share, _ := network.measureShare(downlink, network.peers, 5*time.Second); share < 0.9 {
		t.Errorf("data has %.2f of the link, expected at least 0.9", share)
	}
}

func TestFirstBatchFollowsTheRateOfTheFirstCheckIn(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(60, 25*mbit, pacing.Limits{})
		for _, step := range []struct {
			kind      wire.Kind
			sizeBytes int
		}{{wire.KindCheckInDelivery, 120_000}, {wire.KindPeerStatus, 100}} {
			for _, peer := range network.peers {
				message := network.newMessage(step.kind, wire.PriorityQuorum)
				peer.Send(network.local, message, step.sizeBytes, latency, func() {})
			}
			network.RunFor(5 * time.Second)
		}
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		if _, maxDelay := network.measureShare(selected, network.peers, 10*time.Second); maxDelay > shortQueue {
			t.Errorf("the queue reached %v, expected at most %v", maxDelay, shortQueue)
		}
	})
}

// Members have no say in the rates, so their shards give no sample.
func TestDownlinkThatMembersFillKeepsAShortQueue(t *testing.T) {
	network := newNetwork(41, 40*mbit, pacing.Limits{})
	network.local.Link.SetApprovedRate(0.9 * 40 * mbit)
	for _, member := range network.peers {
		member.IsValidator = false
	}
	network.fillLink(downlink, network.peers, wire.PriorityQuorum)
	network.requireFullLinkWithShortQueue(t, downlink, shortQueue)
}

func TestFullDownlinksOfThePeersDoNotLowerTheUplink(t *testing.T) {
	network := newNetwork(16, 40*mbit, pacing.Limits{})
	network.local.Link.SetApprovedRate(0.9 * 40 * mbit)
	otherConfig := network.peers[0].Config
	otherConfig.Site = ratednet.NewSite(0)
	other := ratednet.NewEndpoint(otherConfig)
	for index, peer := range network.peers {
		config := peer.Config
		config.Limits.LinkRate = mbit
		config.Site.Downlink.BytesPerSecond = 40 * mbit
		config.Site.Downlink.DrawJitter = func() time.Duration { return min(network.Elapsed/10, time.Second/4) }
		network.peers[index] = ratednet.NewEndpoint(config)
		network.sendEndlessly(other, network.peers[index], wire.KindShardDelivery, wire.PriorityQuorum)
	}
	network.RunFor(time.Second / 5)
	network.fillLink(uplink, network.peers, wire.PriorityQuorum)
	network.RunFor(20 * time.Second)
	if actual := network.getRate(uplink); actual < 0.9*40*mbit {
		t.Errorf("the rate is %.0f bytes a second, expected the approved one", actual)
	}
}

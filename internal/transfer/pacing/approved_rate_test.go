package pacing_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/wire"
)

func TestFirstBatchOnAnApprovedSlowLinkBuildsNoQueue(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(7, 3*mbit, pacing.Limits{})
		network.local.Link.SetApprovedRate(0.9 * 3 * mbit)
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		share, maxDelay := network.measureShare(selected, network.peers, 5*time.Second)
		if maxQueue := 2 * shortQueue; share < 0.8 || maxDelay > maxQueue {
			t.Errorf("data has %.2f of the link with a queue of %v, expected at least 0.8 and at most %v",
				share, maxDelay, maxQueue)
		}
	})
}

func TestLinkThatExceedsItsApprovedRateIsFilled(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(7, 100*mbit, pacing.Limits{})
		network.local.Link.SetApprovedRate(3 * mbit)
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		network.requireFullLinkWithShortQueue(t, selected, shortQueue)
		network.local.Link.SetApprovedRate(3 * mbit)
		if rate := network.getRate(selected); rate < 80*mbit {
			t.Errorf("the rate after the next round's policy is %.0f, expected the measured one", rate)
		}
	})
}

// The last transfers of a batch, and those to a relay, use too few connections for a sample.
func TestRateReturnsToTheApprovedOneWithoutSamples(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(31, 15*mbit, pacing.Limits{})
		network.local.Link.SetApprovedRate(0.9 * 15 * mbit)
		network.getQueue(selected).BytesPerSecond = 6 * mbit
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		network.runRound(3 * time.Second)
		network.getQueue(selected).BytesPerSecond = 15 * mbit
		network.fillLink(selected, network.peers[:8], wire.PriorityQuorum)
		if share, _ := network.measureShare(selected, network.peers, 10*time.Second); share < 0.8 {
			t.Errorf("data has %.2f of the link, expected at least 0.8", share)
		}
	})
}

func TestQueuesOfThePeersDoNotLowerAnApprovedRate(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		network := newNetwork(60, 15*mbit, pacing.Limits{})
		network.local.Link.SetApprovedRate(0.9 * 15 * mbit)
		network.getQueue(selected).DrawJitter = func() time.Duration {
			return time.Duration(int(network.Elapsed.Seconds())%4*40) * time.Millisecond
		}
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		if share, _ := network.measureShare(selected, network.peers, 30*time.Second); share < 0.88 {
			t.Errorf("data has %.2f of the link, expected at least 0.88", share)
		}
	})
}

func TestLinkBelowItsApprovedRateRarelyHasALongQueue(t *testing.T) {
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, mbitPerSecond := range []int{10, 50, 83} {
			network := newNetwork(16, mbitPerSecond*mbit, pacing.Limits{})
			network.local.Link.SetApprovedRate(0.9 * 100 * mbit)
			network.fillLink(selected, network.peers, wire.PriorityQuorum)
			network.RunFor(30 * time.Second)
			var totalShare float64
			queuedSeconds := 0
			for range 100 {
				share, maxDelay := network.measureShare(selected, network.peers, time.Second)
				totalShare += share / 100
				if maxDelay > shortQueue {
					queuedSeconds++
				}
			}
			t.Logf("%d Mbit/s: share %.2f, a long queue in %d s", mbitPerSecond, totalShare, queuedSeconds)
			if totalShare < 0.9 || queuedSeconds > 10 {
				t.Errorf("at %d Mbit/s data has %.2f of the link, with a long queue in %d s of 100, "+
					"expected at least 0.9 and at most 10", mbitPerSecond, totalShare, queuedSeconds)
			}
		}
	})
}

// A stall at the end of a batch leaves the estimate at its lowest, and the next transfers give no sample.
func TestRateWithoutApprovalReturnsToWhatTheLinkHasCarried(t *testing.T) {
	const rampTime = 3 * time.Second // The rate grows by a factor of e in this time, from a twentieth of the link.
	runInBothDirections(t, func(t *testing.T, selected direction) {
		for _, mbitPerSecond := range []int{15, 100} {
			network := newNetwork(7, mbitPerSecond*mbit, pacing.Limits{})
			network.fillLink(selected, network.peers, wire.PriorityQuorum)
			network.RunFor(30 * time.Second)
			network.getQueue(selected).BytesPerSecond = mbitPerSecond * mbit / 20
			network.RunFor(2 * time.Second)
			network.pausedUntil = 100 * time.Hour
			network.RunFor(time.Hour)
			network.pausedUntil = 0
			network.getQueue(selected).BytesPerSecond = mbitPerSecond * mbit
			network.fillLink(selected, network.peers[:2], wire.PriorityQuorum)
			network.RunFor(4 * rampTime)
			share, maxDelay := network.measureShare(selected, network.peers[:2], 10*time.Second)
			if share < 0.8 || maxDelay > shortQueue {
				t.Errorf("at %d Mbit/s data has %.2f of the link with a queue of %v, "+
					"expected at least 0.8 and at most %v", mbitPerSecond, share, maxDelay, shortQueue)
			}
		}
	})
}

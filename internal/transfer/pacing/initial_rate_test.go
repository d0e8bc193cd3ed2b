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
		network.local.Link.LimitInitialRate(0.9 * 3 * mbit)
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
		network.local.Link.LimitInitialRate(3 * mbit)
		network.fillLink(selected, network.peers, wire.PriorityQuorum)
		network.requireFullLinkWithShortQueue(t, selected, shortQueue)
		network.local.Link.LimitInitialRate(3 * mbit)
		if rate := network.getRate(selected); rate < 80*mbit {
			t.Errorf("the rate after the next round's policy is %.0f, expected the measured one", rate)
		}
	})
}

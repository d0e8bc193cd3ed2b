package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model/rice"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

func countBodyBytes(cluster *nodetest.Cluster, kind wire.Kind, to int) (sizeBytes int) {
	for _, envelope := range cluster.Delivered {
		if envelope.Message.Kind == kind && envelope.To == to {
			sizeBytes += len(envelope.Message.Body)
		}
	}
	return sizeBytes
}

func TestHealthyValidatorReceivesOnlyTheColumnsOfItsQuota(t *testing.T) {
	// The quota is 3 of 7 stripes, each of 1,218 columns, from k-1 = 2 peers.
	const expected = 2 * 3 * 1218 * 4
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	cluster.RequirePublished(credited...)
	for index := range cluster.Validators {
		if actual := countBodyBytes(cluster, wire.KindShardSum, index); actual != expected {
			t.Errorf("validator %d received %d bytes of shard sums, expected %d", index, actual, expected)
		}
	}
}

func TestConnectedValidatorsDivideAllStripesWithoutARequest(t *testing.T) {
	const silent = 3
	cluster := nodetest.NewClusterOfSize(t, 7, 1, stripedParameterCount)
	cluster.CheckIn(cluster.Workstations...)
	credited := slices.Delete(slices.Clone(cluster.Workstations), silent, silent+1)
	cluster.Mask(credited...)
	cluster.Validators[silent].Stop()
	cluster.RunFor(peers.ContactTimeout)
	cluster.Upload(credited...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardSumRequest {
			t.Errorf("validator %d requests a shard sum", envelope.From)
		}
	}
	cluster.RequirePublished(credited...)
}

// The faulty validator is connected only to some others, so their tables of quotas differ.
func TestValidatorsThatDisagreeOnTheUnmaskersRequestTheirColumns(t *testing.T) {
	const faulty = 6
	cluster, credited := closeStripedRound(t, func(_ *nodetest.Cluster, envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == faulty && envelope.To%2 == 0
	})
	cluster.RequirePublished(credited...)
	if !slices.ContainsFunc(cluster.Delivered, func(envelope nodetest.Envelope) bool {
		return envelope.Message.Kind == wire.KindShardSumRequest
	}) {
		t.Error("no validator has requested a shard sum")
	}
}

// startRoundWithSlowLink returns a cluster in round 2, in which validator 2 has a slow link.
func startRoundWithSlowLink(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.NewClusterOfSize(t, 7, 1, stripedParameterCount)
	cluster.ApproveChange(governance.Change{
		Kind: governance.SetLinkRate, Name: "hospital-2", LinkMbitPerSecond: membership.DefaultLinkMbitPerSecond / 4,
	})
	cluster.WaitForAll("round 2", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Round == 2
	})
	return cluster
}

// The stripes arrive only after the result, by when each needs a request, since later ones wait behind shards. The
// faulty validator meanwhile sends zeros for every stripe, also for those that it has not announced.
func TestValidatorOnASlowLinkRequestsAllStripesAtOnce(t *testing.T) {
	const slow, faulty, stripeCount, delay = 2, 6, 6, 500 * time.Millisecond
	cluster := startRoundWithSlowLink(t)
	isRequested := map[int]bool{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		switch message := envelope.Message; {
		case message.Kind == wire.KindStripeRequest && envelope.From == slow:
			isRequested[nodetest.Decode[protocol.StripeReference](message.Header).Index] = true
		case message.Kind == wire.KindStripeDigest && envelope.To == slow:
			// Stripe 0 comes last, and its announcers 0, 5 and 6 are first for other stripes, so all are busy by then.
			index := nodetest.Decode[protocol.StripeReference](message.Header).Index
			firstSource, isForced := map[int]int{1: 0, 4: 5, 5: 6}[index]
			if !isForced || envelope.From != firstSource {
				envelope.Delay += 2 * nodetest.Latency
			}
		case message.Kind == wire.KindStripe && envelope.To == slow:
			envelope.Delay = delay
			if message.GetPriority() < wire.PrioritySpare {
				t.Errorf("a stripe has priority %d, expected at least that of spare shards", message.GetPriority())
			}
		case message.Kind == wire.KindArtifactRequest:
			t.Errorf("validator %d requests an artifact", envelope.From)
		}
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	getStatus := cluster.Validators[slow].Node.GetStatus
	cluster.WaitUntil("round 3", func() bool { return getStatus().Round == 3 })
	cluster.RunFor(nodetest.Latency)
	if len(isRequested) != stripeCount {
		t.Errorf("%d stripes are requested, expected %d", len(isRequested), stripeCount)
	}
	for index := range stripeCount {
		message := wire.NewMessage(wire.KindStripe, protocol.StripeReference{Round: 2, Index: index})
		cluster.Inject(faulty, slow, message.WithBody(rice.Encode(make([]int32, 3*1421))))
	}
	cluster.WaitUntil("the slow validator serves the model", func() bool {
		return !getStatus().Rounds[1].ServedAt.IsZero()
	})
}

// The slow validator lacks a shard too, which it repairs only if a dropout leaves its link idle before the close.
// Without the votes of two others, the result needs its vote.
func TestValidatorOnASlowLinkExchangesOnlyStripes(t *testing.T) {
	const slow = 2
	for _, dropoutCount := range []int{0, 1} {
		cluster := startRoundWithSlowLink(t)
		isRepaired := false
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			kind := envelope.Message.Kind
			isWithheld := kind == wire.KindShardDelivery && envelope.From == 0 && envelope.To == slow
			isVote := len(envelope.ListPayloads(protocol.PayloadResult)) > 0
			envelope.IsDropped = isWithheld || envelope.From < slow && isVote
			isOnSlowLink := envelope.From == slow || envelope.To == slow
			isOpen := cluster.Validators[slow].Node.GetStatus().Phase == protocol.PhaseSubmit
			switch {
			case !isOnSlowLink:
			case kind == wire.KindShardRequest && isOpen:
				isRepaired = true
			case kind == wire.KindShardSum || kind == wire.KindShardRequest:
				t.Errorf("validator %d sends validator %d a message of kind %d", envelope.From, envelope.To, kind)
			}
		}
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(cluster.Workstations...)
		credited := cluster.Workstations[:7-dropoutCount]
		cluster.Upload(credited...)
		cluster.RequirePublished(credited...)
		if expected := dropoutCount > 0; isRepaired != expected {
			t.Errorf("dropoutCount=%d: isRepaired=%t, expected %t", dropoutCount, isRepaired, expected)
		}
	}
}

// Two unmaskers withhold their sums, so k+f include that of the slow validator, which lacks a shard of one of them.
func TestSlowValidatorRepairsOnceTheUnmaskersSumsAreMissing(t *testing.T) {
	const slow = 2
	cluster := startRoundWithSlowLink(t)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		envelope.IsDropped = kind == wire.KindShardDelivery && envelope.From == 0 && envelope.To == slow ||
			kind == wire.KindShardSumDigest && envelope.From < slow
	}
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	getStatus := cluster.Validators[slow].Node.GetStatus
	cluster.WaitUntil("the close", func() bool { return getStatus().Phase == protocol.PhaseRecovery })
	cluster.RunFor(transfer.StallTimeout * 3 / 2)
	if countMessages(cluster, wire.KindShardRequest, slow, slow+1) == 0 {
		t.Error("the slow validator has requested no shard 1.5 s after the close, expected a repair")
	}
	cluster.RequirePublished(cluster.Workstations...)
}

// Validator 0 withholds its sum and a shard. Validator 1 makes the slow validator count k+f sums, of which the
// unmaskers can use only k+f−1. The time of 2k shards on the slow link is 20 s.
func TestFalseAnnouncementDoesNotPostponeANeededRepair(t *testing.T) {
	const withholder, liar, slow, maxDelay = 0, 1, 2, 3 * transfer.StallTimeout
	for _, isSelective := range []bool{false, true} {
		cluster := startRoundWithSlowLink(t)
		cluster.Validators[slow].LinkRates.Receive = 2 * 4 * stripedParameterCount / 20
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			kind := envelope.Message.Kind
			isLie := kind == wire.KindShardSumDigest && envelope.From == liar && envelope.To > slow
			envelope.IsDropped = isLie && isSelective || envelope.From == withholder &&
				(kind == wire.KindShardSumDigest || kind == wire.KindShardDelivery && envelope.To == slow) ||
				envelope.From < slow && isStripeMessage(envelope)
			if isLie {
				announced := nodetest.Decode[protocol.ShardSumDigest](envelope.Message.Header)
				clear(announced.Digests)
				envelope.Message = wire.NewMessage(kind, announced)
			}
		}
		cluster.CheckIn(cluster.Workstations...)
		cluster.Mask(cluster.Workstations...)
		cluster.Upload(cluster.Workstations...)
		getStatus := cluster.Validators[slow].Node.GetStatus
		cluster.WaitUntil("the close", func() bool { return getStatus().Phase == protocol.PhaseRecovery })
		closedAt := cluster.Elapsed
		cluster.WaitUntil("round 3", func() bool { return getStatus().Round == 3 })
		if delay := cluster.Elapsed - closedAt; delay > maxDelay {
			t.Errorf("isSelective=%t: the result follows the close by %v, expected at most %v",
				isSelective, delay, maxDelay)
		}
	}
}

func TestSumRequestWithAnInvalidRangeIsIgnored(t *testing.T) {
	const requester, source = 0, 1
	cluster, credited := closeStripedRound(t, func(*nodetest.Cluster, *nodetest.Envelope) {})
	cluster.WaitUntil("an early sum", func() bool { return countMessages(cluster, wire.KindShardSum, source, 2) > 0 })
	// No quota ends beyond position 11, and only the last range is valid.
	for _, bounds := range [][2]int{{-1, 1}, {0, 0}, {3, 2}, {0, 8}, {10, 12}, {1<<63 - 2, 1<<63 - 1}, {4, 11}} {
		request := protocol.ShardSumReference{Round: 1, Stripes: protocol.StripeRange{First: bounds[0], End: bounds[1]}}
		cluster.Inject(requester, source, wire.NewMessage(wire.KindShardSumRequest, request))
	}
	cluster.RequirePublished(credited...)
	if count := countMessages(cluster, wire.KindShardSum, source, requester); count != 1 {
		t.Errorf("%d requests were answered, expected 1", count)
	}
}

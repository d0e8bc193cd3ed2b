package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	linkStep = tickInterval / 5
	// ratedValidatorCount validators tolerate ratedFaultLimit faulty ones, which have the lowest indexes.
	ratedValidatorCount, ratedFaultLimit = 13, 4
)

// ratedTest delivers one batch over an uplink of the approved rate, which its connections share equally.
type ratedTest struct {
	*senderTest
	// getDelay returns when a relay's fragment reaches validator, or false if it never does.
	getDelay func(relay, validator int) (delay time.Duration, isDelivered bool)
	// isReported decides whether a faulty validator reports a fragment. Those validators never acknowledge.
	isReported func() bool
	// isStalled reports that validator does not read.
	isStalled func(validator int) bool
	received  []map[int]bool
	// headBytes is, by validator index, how much of the first queued message has been sent.
	headBytes []int
}

// newRatedTest has a member whose 64 pieces take 31 s, and whose shards take 81 s.
func newRatedTest(relayCount int) *ratedTest {
	rates := repeatRates(relayCount, 1000, ratedValidatorCount-relayCount, 500, 1, 3)
	test := &ratedTest{
		senderTest: newSenderTest(newState(5*64*minFragmentLength, ratedValidatorCount, rates...), 0),
		getDelay:   func(int, int) (time.Duration, bool) { return linkStep, true },
		isReported: func() bool { return true }, isStalled: func(int) bool { return false },
		headBytes: make([]int, ratedValidatorCount),
	}
	for range ratedValidatorCount {
		test.received = append(test.received, map[int]bool{})
	}
	return test
}

func (test *ratedTest) getBatchTime() time.Duration {
	return test.sender.plan.bounds.GetBatchTime(&test.state.Membership.Hospitals[ratedValidatorCount])
}

// run returns when each honest validator has its shard, or 3 B.
func (test *ratedTest) run(timeout time.Duration) time.Duration {
	test.timeoutAt = test.Now().Add(timeout)
	test.startBatch(wire.Digest{})
	isIncomplete := func(received map[int]bool) bool { return len(received) < test.sender.plan.pieceCount }
	maxTime := 3 * test.getBatchTime()
	for slices.ContainsFunc(test.received[ratedFaultLimit:], isIncomplete) && test.Clock.Elapsed < maxTime {
		test.transmit(int(float64(test.sendRate) * linkStep.Seconds()))
		test.Clock.RunFor(linkStep)
	}
	return test.Clock.Elapsed
}

// transmit shares availableBytes among the first messages of the connections.
func (test *ratedTest) transmit(availableBytes int) {
	test.takeMessages(wire.KindShardDelivery)
	test.takeMessages(wire.KindShardProbe)
	for availableBytes > 0 {
		heads := test.listHeads()
		if len(heads) == 0 {
			return
		}
		shareBytes := divideUp(availableBytes, len(heads))
		for _, index := range slices.Backward(heads) {
			message := test.sent[index]
			sizeBytes := min(shareBytes, message.GetSize()-test.headBytes[message.to])
			if message.IsCanceled() {
				sizeBytes = 0
			}
			message.RecordSent(sizeBytes)
			availableBytes -= sizeBytes
			test.headBytes[message.to] += sizeBytes
			if message.IsCanceled() || test.headBytes[message.to] == message.GetSize() {
				test.sent = slices.Delete(test.sent, index, index+1)
				test.headBytes[message.to] = 0
				message.RecordEnded()
				test.deliver(message)
			}
		}
	}
}

// listHeads returns the index in test.sent of the first message for each validator that reads.
func (test *ratedTest) listHeads() (heads []int) {
	var hasHead [ratedValidatorCount]bool
	for index, message := range test.sent {
		if !hasHead[message.to] && !test.isStalled(message.to) {
			hasHead[message.to] = true
			heads = append(heads, index)
		}
	}
	return heads
}

func (test *ratedTest) deliver(message sentMessage) {
	switch {
	case message.IsCanceled():
	case message.Kind == wire.KindFragment:
		test.receiveFragment(message.to, decodeHeader[protocol.Fragment](message).Index)
	default:
		index := decodeHeader[protocol.Piece](message).Index
		for validator := range ratedValidatorCount {
			if delay, isDelivered := test.getDelay(message.to, validator); isDelivered {
				test.After(delay, func() { test.receiveFragment(validator, index) })
			}
		}
	}
}

func (test *ratedTest) receiveFragment(validator, index int) {
	test.received[validator][index] = true
	isFaulty := validator < ratedFaultLimit
	if !isFaulty || test.isReported() {
		test.After(reportDelay, func() { test.reportFragment(validator, wire.Digest{}, index) })
	}
	if !isFaulty && len(test.received[validator]) == test.sender.plan.pieceCount {
		test.sender.HandleReply(identity.ValidatorIndex(validator),
			&protocol.DeliveryReply{Acknowledgement: &protocol.Acknowledgement{}})
	}
}

// Even the honest relays may be late or lose fragments here, as when they yield to their own batches.
func TestNoRelayDelaysABatchBeyondTheTimeoutOrADirectDispersal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		test := newRatedTest([]int{ratedFaultLimit + 1, 9, ratedValidatorCount}[random.IntN(3)])
		batchTime := test.getBatchTime()
		failureTime := time.Duration(random.Float64() * float64(batchTime) / 3 * float64(random.IntN(2)))
		lossRate := []float64{1, 1, 0.5, 0.2}[random.IntN(4)]
		maxDelay := []time.Duration{linkStep, 5 * time.Second, batchTime}[random.IntN(3)]
		test.getDelay = func(int, int) (time.Duration, bool) {
			if test.Clock.Elapsed < failureTime {
				return linkStep, true
			}
			return time.Duration(random.Int64N(int64(maxDelay))), random.Float64() >= lossRate
		}
		reportRate := float64(random.IntN(3)) / 2
		test.isReported = func() bool { return random.Float64() < reportRate }
		stalledCount := random.IntN(2) * random.IntN(ratedFaultLimit+1)
		test.isStalled = func(validator int) bool { return validator < stalledCount }
		timeout := batchTime * time.Duration([]int{0, 100, 102, 110, 130}[random.IntN(5)]) / 100
		// B has no time for the headers of the fragments.
		if actual, limit := test.run(timeout), max(timeout, batchTime)*1005/1000; actual > limit {
			t.Errorf("seed %d: the batch takes %v with timeout=%v, expected at most %v", seed, actual, timeout, limit)
		}
	}
}

func TestBatchCostsOneModelAndTwoPiecesForEachFaultyRelay(t *testing.T) {
	t.Parallel()
	for name, addFault := range map[string]func(test *ratedTest){
		"withheld fragments": func(test *ratedTest) {
			test.getDelay = func(relay, _ int) (time.Duration, bool) { return linkStep, relay >= ratedFaultLimit }
		},
		"fragments withheld from f honest validators": func(test *ratedTest) {
			test.getDelay = func(relay, validator int) (time.Duration, bool) {
				return linkStep, relay >= ratedFaultLimit || validator < ratedValidatorCount-ratedFaultLimit
			}
		},
		"withheld fragments and reports": func(test *ratedTest) {
			test.getDelay = func(relay, _ int) (time.Duration, bool) { return linkStep, relay >= ratedFaultLimit }
			test.isReported = func() bool { return false }
		},
		"relays that do not read": func(test *ratedTest) {
			test.isStalled = func(validator int) bool { return validator < ratedFaultLimit }
		},
		"relays that are busy for 8 s": func(test *ratedTest) {
			test.getDelay = func(int, int) (time.Duration, bool) {
				return max(8*time.Second-test.Clock.Elapsed, linkStep), true
			}
		},
	} {
		for _, relayCount := range []int{9, ratedValidatorCount} {
			test := newRatedTest(relayCount)
			addFault(test)
			planned := test.sender.plan
			// A relay may get its second piece before the first is overdue. Headers take less than one more.
			limit := test.sendRate.ComputeTime((planned.pieceCount + 2*ratedFaultLimit + 1) * planned.getPieceBytes(0))
			// This is the timeout of a batch that is sealed 10 s before the deadline, if a further one follows.
			if actual := test.run(test.getBatchTime() + 10*time.Second); actual > limit {
				t.Errorf("%s, %d relays: the batch takes %v, expected at most %v", name, relayCount, actual, limit)
			}
		}
	}
}

func TestBatchWithoutSpareTimeReturnsToTheRelaysOnceItHasSome(t *testing.T) {
	test := newRatedTest(ratedValidatorCount)
	const directTime = 2 * time.Second
	test.After(directTime, func() { test.timeoutAt = test.timeoutAt.Add(test.getBatchTime()) })
	planned := test.sender.plan
	limit := directTime + test.sendRate.ComputeTime((planned.pieceCount+windowPieceCount)*planned.getPieceBytes(0))
	if actual := test.run(test.getBatchTime()); actual > limit {
		t.Errorf("the batch takes %v, expected at most %v", actual, limit)
	}
}

package pacing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/wire"
)

const (
	testPeerCount   = 59
	testFaultyCount = 19
	testRoundTrip   = 40 * time.Millisecond
	testLinkRate    = 12.5e6
	warmUpTime      = 30 * time.Second
	measuredTime    = 10 * time.Second
)

// fifoLink is a link with an unbounded queue.
type fifoLink struct {
	rate      float64
	drainedAt time.Time
	maxDelay  time.Duration
}

func (link *fifoLink) getDelay() time.Duration { return max(time.Until(link.drainedAt), 0) }

func (link *fifoLink) enqueueBytes(sizeBytes int) {
	if link.rate > 0 {
		link.drainedAt = time.Now().Add(link.getDelay() + time.Duration(float64(sizeBytes)/link.rate*1e9))
		link.maxDelay = max(link.maxDelay, link.getDelay())
	}
}

// network is a sender that has data without end for each peer. The first testFaultyCount peers may be faulty.
type network struct {
	scheduler  *Scheduler
	mutex      sync.Mutex
	uplink     fifoLink
	downlinks  [testPeerCount]fifoLink
	priorities [testPeerCount]wire.Priority
	sentBytes  [testPeerCount]int
	// replyAsFaulty, if set, answers each probe for a faulty peer, before any honest one.
	replyAsFaulty func(path *Path, sequence uint64)
	// isFaultyBlocked makes the faulty peers read nothing.
	isFaultyBlocked bool
	// getStall, if set, returns the further delay of a probe to the first peer.
	getStall func() time.Duration
	// hasSecondLane gives each faulty peer two connections.
	hasSecondLane bool
	// isLastPeerSilent makes one more peer answer no probe.
	isLastPeerSilent bool
	// isFirstPeerEarly gives the first peer the whole initial burst.
	isFirstPeerEarly bool
	// addDisturbance, if set, runs before each probe and returns its further jitter.
	addDisturbance func(sequence uint64) time.Duration
	afterWarmUp    func()
	maxRate        float64
}

// measure fills sentBytes and each maxDelay over measuredTime, in virtual time.
func (network *network) measure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paths []*Path
		scheduler := NewScheduler(func(sequence uint64) { network.answerProbes(paths, sequence) })
		for range testPeerCount {
			paths = append(paths, scheduler.AddPath(true))
		}
		network.scheduler = scheduler
		scheduler.SetMaxRate(network.maxRate)
		ctx, cancel := context.WithCancel(t.Context())
		startScheduler := sync.OnceFunc(func() { go scheduler.Run(ctx) })
		// Each writer queues before the first grant. Otherwise Go's scheduler decides who gets the initial burst.
		for index, path := range paths {
			go network.writeWithoutEnd(ctx, index, path)
			synctest.Wait()
			if network.hasSecondLane && index < testFaultyCount {
				go network.writeWithoutEnd(ctx, index, path)
				synctest.Wait()
			}
			if network.isFirstPeerEarly {
				startScheduler()
				synctest.Wait()
			}
		}
		startScheduler()
		time.Sleep(warmUpTime)
		network.mutex.Lock()
		clear(network.sentBytes[:])
		network.uplink.maxDelay = 0
		network.downlinks[0].maxDelay = 0
		if network.afterWarmUp != nil {
			network.afterWarmUp()
		}
		network.mutex.Unlock()
		time.Sleep(measuredTime)
		cancel()
	})
}

func (network *network) answerProbes(paths []*Path, sequence uint64) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	random := rand.New(rand.NewPCG(sequence, 0))
	commonJitter := time.Duration(random.Int64N(int64(8 * time.Millisecond)))
	if network.addDisturbance != nil {
		commonJitter += network.addDisturbance(sequence)
	}
	for index, path := range paths {
		if index < testFaultyCount && network.replyAsFaulty != nil {
			go network.replyAsFaulty(path, sequence)
			continue
		}
		if index == testPeerCount-1 && network.isLastPeerSilent {
			continue
		}
		delay := network.uplink.getDelay() + network.downlinks[index].getDelay() + commonJitter
		if index == 0 && network.getStall != nil {
			delay += network.getStall()
		}
		time.AfterFunc(testRoundTrip+delay, func() { path.RecordDelay(sequence, delay) })
	}
}

func (network *network) writeWithoutEnd(ctx context.Context, index int, path *Path) {
	writer := &Writer{Path: path, Context: ctx, SetWaiting: func(bool) {}, Priority: network.priorities[index]}
	writer.WriteChunk = func(chunk []byte) (int, error) {
		if index < testFaultyCount && network.isFaultyBlocked {
			<-ctx.Done()
			return 0, ctx.Err()
		}
		network.mutex.Lock()
		defer network.mutex.Unlock()
		network.uplink.enqueueBytes(len(chunk))
		network.downlinks[index].enqueueBytes(len(chunk))
		network.sentBytes[index] += len(chunk)
		return len(chunk), nil
	}
	for data := make([]byte, maxChunkBytes); ctx.Err() == nil; {
		_, _ = writer.Write(data)
	}
}

// sendUnpaced sends sizeBytes between this probe and the next.
func (network *network) sendUnpaced(sizeBytes int) {
	time.AfterFunc(probeInterval/2, func() {
		network.scheduler.ChargeUnpaced(sizeBytes)
		network.mutex.Lock()
		defer network.mutex.Unlock()
		network.uplink.enqueueBytes(sizeBytes)
	})
}

// getRate returns the rate to the peers with indexes from start to below end.
func (network *network) getRate(start, end int) float64 {
	sizeBytes := 0
	for _, count := range network.sentBytes[start:end] {
		sizeBytes += count
	}
	return float64(sizeBytes) / measuredTime.Seconds()
}

func (network *network) requireFullUplinkWithShortQueue(t *testing.T) {
	t.Helper()
	utilization := network.getRate(0, testPeerCount) / network.uplink.rate
	if utilization < 0.93 || network.uplink.maxDelay > 50*time.Millisecond {
		t.Errorf("utilization is %.2f and the longest queue %v, expected at least 0.93 and at most 50ms",
			utilization, network.uplink.maxDelay)
	}
}

func TestSchedulerFindsTheRateOfTheUplink(t *testing.T) {
	for _, mbitPerSecond := range []float64{30, 100, 400, 1000} {
		t.Run(fmt.Sprint(mbitPerSecond), func(t *testing.T) {
			sender := &network{uplink: fifoLink{rate: mbitPerSecond * 1e6 / 8}}
			sender.measure(t)
			sender.requireFullUplinkWithShortQueue(t)
		})
	}
}

func TestConfiguredRateIsACap(t *testing.T) {
	sender := &network{uplink: fifoLink{rate: testLinkRate}, maxRate: testLinkRate / 2}
	sender.measure(t)
	if ratio := sender.getRate(0, testPeerCount) / sender.maxRate; ratio < 0.99 || ratio > 1.01 {
		t.Errorf("the rate is %.3f times the cap, expected 1", ratio)
	}
	sender = &network{uplink: fifoLink{rate: testLinkRate}, maxRate: 2 * testLinkRate}
	sender.measure(t)
	sender.requireFullUplinkWithShortQueue(t)
}

func TestRateFollowsALinkThatBecomesFaster(t *testing.T) {
	sender := &network{uplink: fifoLink{rate: testLinkRate}}
	sender.afterWarmUp = func() { sender.uplink.rate *= 10 }
	sender.measure(t)
	if rate := sender.getRate(0, testPeerCount); rate < 5*testLinkRate {
		t.Errorf("the mean rate is %.0f, expected at least %.0f", rate, 5*testLinkRate)
	}
}

func TestRateFollowsALinkThatBecomesSlower(t *testing.T) {
	for _, factor := range []float64{1.2, 1.5, 2, 4} {
		sender := &network{uplink: fifoLink{rate: factor * testLinkRate}}
		sender.addDisturbance = func(sequence uint64) time.Duration {
			if sequence == uint64(warmUpTime/2/probeInterval) {
				sender.uplink.rate = testLinkRate
			}
			return 0
		}
		sender.measure(t)
		sender.requireFullUplinkWithShortQueue(t)
	}
}

func TestRecurringJitterDoesNotAccumulateReductions(t *testing.T) {
	// A busy virtual machine measured these delays on a link without a queue.
	jitterMillis := []int{4, 11, 5, 19, 16, 14, 1, 11, 21, 31, 11, 26, 14, 17, 14, 8, 15, 26, 4, 7, 9, 13, 11}
	for _, rate := range []float64{testLinkRate, 10 * testLinkRate} {
		sender := &network{uplink: fifoLink{rate: rate}}
		sender.afterWarmUp = func() {
			sender.addDisturbance = func(sequence uint64) time.Duration {
				return time.Duration(jitterMillis[sequence%uint64(len(jitterMillis))]) * time.Millisecond
			}
		}
		sender.measure(t)
		utilization := sender.getRate(0, testPeerCount) / rate
		t.Logf("utilization: %.3f", utilization)
		if utilization < 0.85 {
			t.Errorf("the utilization at %.0f bytes per second is %.2f, expected at least 0.85", rate, utilization)
		}
	}
}

func TestRateReturnsAfterABurstOfUnpacedData(t *testing.T) {
	// A leader sends two proposals and a certificate to all peers.
	const burstBytes, probesPerBurst = 600_000, 25
	sender := &network{uplink: fifoLink{rate: testLinkRate}}
	sender.addDisturbance = func(sequence uint64) time.Duration {
		if sequence%probesPerBurst == 0 {
			sender.sendUnpaced(burstBytes)
		}
		return 0
	}
	sender.measure(t)
	unpacedRate := burstBytes / (probesPerBurst * probeInterval).Seconds()
	utilization := (sender.getRate(0, testPeerCount) + unpacedRate) / testLinkRate
	t.Logf("utilization: %.3f", utilization)
	if utilization < 0.95 {
		t.Errorf("the utilization is %.2f, expected at least 0.95", utilization)
	}
}

func TestPacedDataMakesRoomForUnpacedData(t *testing.T) {
	// A leader that has been idle begins to send one proposal to all peers for each probe.
	const proposalBytes = 300_000
	sender := &network{uplink: fifoLink{rate: testLinkRate}}
	sender.afterWarmUp = func() {
		sender.addDisturbance = func(uint64) time.Duration {
			sender.sendUnpaced(proposalBytes)
			return 0
		}
	}
	sender.measure(t)
	t.Logf("longest queue: %v", sender.uplink.maxDelay)
	// No scheduler can keep the proposal itself out of the queue.
	sender.uplink.maxDelay -= proposalBytes * time.Second / testLinkRate
	sender.uplink.rate -= proposalBytes / probeInterval.Seconds()
	sender.requireFullUplinkWithShortQueue(t)
}

func TestUnpacedDataLeavesHalfOfTheRate(t *testing.T) {
	sender := &network{maxRate: testLinkRate}
	sender.addDisturbance = func(uint64) time.Duration {
		sender.sendUnpaced(testLinkRate)
		return 0
	}
	sender.measure(t)
	if ratio := sender.getRate(0, testPeerCount) / sender.maxRate; ratio < 0.49 {
		t.Errorf("the paced data has %.2f of the rate, expected 0.5", ratio)
	}
}

func TestFaultyPeersCannotChangeTheRate(t *testing.T) {
	for name, reply := range map[string]func(*Path, uint64){
		"no reply":      func(*Path, uint64) {},
		"no delay":      func(path *Path, sequence uint64) { path.RecordDelay(sequence, 0) },
		"growing delay": func(path *Path, sequence uint64) { path.RecordDelay(sequence, time.Duration(sequence)<<30) },
		"future probe":  func(path *Path, sequence uint64) { path.RecordDelay(sequence+maxOpenProbeCount, time.Hour) },
		"repeated replies": func(path *Path, sequence uint64) {
			for range 3 {
				path.RecordDelay(sequence, time.Hour)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sender := &network{uplink: fifoLink{rate: testLinkRate}, replyAsFaulty: reply, isFaultyBlocked: true}
			sender.measure(t)
			sender.requireFullUplinkWithShortQueue(t)
		})
	}
}

func TestSchedulerFindsTheRateWithExactlyAQuorum(t *testing.T) {
	for _, rate := range []float64{testLinkRate, 10 * testLinkRate} {
		sender := &network{uplink: fifoLink{rate: rate}, replyAsFaulty: func(*Path, uint64) {}, isLastPeerSilent: true}
		sender.measure(t)
		sender.requireFullUplinkWithShortQueue(t)
	}
}

func TestEndlessRequestsStarveNoPriority(t *testing.T) {
	for priority, minShare := range map[wire.Priority]float64{
		wire.PriorityPayload:     0.9,
		wire.PriorityQuorum:      0.85,
		wire.PriorityDefault:     0.6,
		wire.PrioritySurplus:     0.3,
		wire.PrioritySpeculative: 0.05,
	} {
		sender := &network{uplink: fifoLink{rate: testLinkRate}}
		for index := testFaultyCount; index < testPeerCount; index++ {
			sender.priorities[index] = priority
		}
		sender.measure(t)
		share := sender.getRate(testFaultyCount, testPeerCount) / testLinkRate
		requestedShare := sender.getRate(0, testFaultyCount) / testLinkRate
		if share < minShare || requestedShare < 0.01 {
			t.Errorf("priority %d has %.3f of the link and requested data %.3f, expected at least %v and 0.01",
				priority, share, requestedShare, minShare)
		}
	}
}

func TestPeerGetsOneTurnForAllItsConnections(t *testing.T) {
	sender := &network{uplink: fifoLink{rate: testLinkRate}, hasSecondLane: true}
	sender.measure(t)
	share := sender.getRate(0, testFaultyCount) / sender.getRate(0, testPeerCount)
	if expected := float64(testFaultyCount) / testPeerCount; share > 1.01*expected {
		t.Errorf("the faulty peers have %.3f of the link, expected %.3f", share, expected)
	}
}

func TestSlowDownlinkSlowsOnlyItsOwnPath(t *testing.T) { checkSlowDownlink(t, false) }

// The peer's replies to probes wait behind that burst, so they report its queue late.
func TestSlowDownlinkDrainsAfterTheInitialBurst(t *testing.T) { checkSlowDownlink(t, true) }

func checkSlowDownlink(t *testing.T, isEarly bool) {
	// The downlink's rate is one sender's share of 100 Mbit/s.
	sender := &network{uplink: fifoLink{rate: 10 * testLinkRate}, isFirstPeerEarly: isEarly}
	slow := &sender.downlinks[0]
	slow.rate = testLinkRate / testPeerCount
	sender.measure(t)
	sender.requireFullUplinkWithShortQueue(t)
	if utilization := sender.getRate(0, 1) / slow.rate; utilization < 0.8 || slow.maxDelay > 400*time.Millisecond {
		t.Errorf("the downlink's utilization is %.2f and its longest queue %v, expected at least 0.8 and at most 400ms",
			utilization, slow.maxDelay)
	}
}

func TestPathRegainsItsShareAfterItsDownlinkHasDrained(t *testing.T) {
	const congestionTime = time.Second
	sender := &network{uplink: fifoLink{rate: 10 * testLinkRate}}
	sender.afterWarmUp = func() {
		drainedAt := time.Now().Add(congestionTime)
		sender.getStall = func() time.Duration { return min(max(time.Until(drainedAt), 0), maxDownlinkDelay) }
	}
	sender.measure(t)
	ratio := sender.getRate(0, 1) / sender.getRate(1, 2)
	t.Logf("ratio: %.2f", ratio)
	if ratio < 0.75 {
		t.Errorf("the path got %.2f of another path's bytes in %v, expected at least 0.75", ratio, measuredTime)
	}
}

func TestQueueingDelayIgnoresClockOffsetDriftAndJumps(t *testing.T) {
	const oneWay, tolerance = 20 * time.Millisecond, time.Millisecond
	var estimator DelayEstimator
	for _, step := range []struct{ sentAt, clockOffset, queueDelay, expected time.Duration }{
		{0, time.Hour, 0, 0},
		{time.Second, time.Hour, 70 * time.Millisecond, 70 * time.Millisecond},
		{10 * time.Minute, time.Hour + 100*time.Millisecond, 0, 0},
		{10*time.Minute + time.Second, 2 * time.Hour, 0, 2 * oneWay},
	} {
		arrivedAt := step.sentAt + oneWay + step.queueDelay
		actual := estimator.AddSample(step.sentAt, arrivedAt+step.clockOffset, arrivedAt+oneWay)
		if (actual - step.expected).Abs() > tolerance {
			t.Errorf("the delay at %v is %v, expected %v", step.sentAt, actual, step.expected)
		}
	}
}

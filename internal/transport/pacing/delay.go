package pacing

import (
	"slices"
	"time"
)

// maxDriftDivisor allows two clocks to drift apart by 500 parts per million, the largest slew of NTP.
const maxDriftDivisor = 2000

// DelayEstimator derives the one-way queueing delay of one connection from timestamps of two unsynchronized clocks.
// A round trip would include the queues of the opposite direction, which this sender cannot drain.
type DelayEstimator struct {
	// baseOffset is the receiver's clock at the arrival minus the sender's at the write, on an empty path.
	baseOffset time.Duration
	sampledAt  time.Duration
	hasSample  bool
}

// AddSample returns the queueing delay of a probe. receivedAt is on the peer's clock, and the others on the local one.
func (estimator *DelayEstimator) AddSample(sentAt, receivedAt, answeredAt time.Duration) time.Duration {
	offset := receivedAt - sentAt
	var delay time.Duration
	if estimator.hasSample {
		drift := (answeredAt - estimator.sampledAt) / maxDriftDivisor
		// A delay beyond the round trip means that one of the clocks has jumped.
		delay = max(min(offset-estimator.baseOffset-drift, answeredAt-sentAt), 0)
	}
	*estimator = DelayEstimator{baseOffset: offset - delay, sampledAt: answeredAt, hasSample: true}
	return delay
}

// recentDelays holds the samples of a time that exceeds TCP's retransmission timeout of 200 ms and a round trip.
type recentDelays [5]time.Duration

func (delays *recentDelays) addSample(delay time.Duration) {
	copy(delays[1:], delays[:])
	delays[0] = delay
}

// getStandingDelay returns the part of the delay that neither jitter nor one lost probe explains.
func (delays *recentDelays) getStandingDelay() time.Duration { return slices.Min(delays[:]) }

func (delays *recentDelays) isFalling() bool { return delays[0] < delays[len(delays)-1] }

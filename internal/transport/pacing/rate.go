package pacing

import (
	"slices"
	"time"
)

// Rates are in bytes per second. journal/pacing.md gives the measurements behind these values.
const (
	// initialRate is five steps below 1 Gbit/s, and two reductions above 100 Mbit/s.
	initialRate = 32e6
	// minRate keeps data moving when other traffic holds the queue above maxDelay.
	minRate = 1e6
	// maxDelay is the queueing delay from which a link counts as congested. It exceeds the scheduling jitter of a busy
	// receiver, and is well below the 50 ms at which a shallow queue drops packets.
	maxDelay = 20 * time.Millisecond
	// overloadDelay is the standing delay that proves a lower capacity. Saturated cores cause a smaller one.
	overloadDelay = 2 * maxDelay
	// drainFactor is the fraction of the throughput that is sent after congestion, so that the queue empties.
	drainFactor = 0.95
	// lossFactor bounds one reduction. A lost probe reports TCP's retransmission timeout, which is no queueing delay.
	lossFactor = 0.75
	// The growth starts at minGrowth after congestion, and accelerates with each probe that finds no queue.
	// A rate that is maxGrowth above the link's queues about 50 ms before a probe reports it.
	minGrowth          = 0.002
	maxGrowth          = 1.0 / 3
	growthAcceleration = 1.1
	// throughputDecay weights earlier intervals, so that the jitter of one probe hardly changes the throughput.
	throughputDecay = 0.85
	// minCapacityTime is the shortest measurement of the capacity. Jitter of maxDelay changes it by less than 10%.
	minCapacityTime = 3 * probeInterval
)

// rateSample describes the interval between two probes.
type rateSample struct {
	duration  time.Duration
	sentBytes int
	// rate is that of the scheduler at the start of the interval.
	rate float64
	// isNetworkLimited reports that TCP blocked the writes to some honest peer.
	isNetworkLimited bool
	// startDelay and endDelay are the queueing delays that the two probes met.
	startDelay, endDelay time.Duration
}

// rateController keeps the rate just below that of the uplink.
type rateController struct {
	rate float64
	// capacity is the highest throughput since the link was last overloaded.
	capacity float64
	// growth is the fraction by which the next probe without congestion raises the rate.
	growth float64
	// drainedBytes have left the queue in drainSeconds. Both are decaying sums over the current transfer.
	drainedBytes, drainSeconds float64
	delays                     recentDelays
}

func newRateController() rateController {
	return rateController{rate: initialRate, growth: maxGrowth}
}

func (controller *rateController) addSample(sample rateSample) {
	controller.delays.addSample(sample.endDelay)
	isRateLimited := float64(sample.sentBytes) >= 0.75*sample.rate*sample.duration.Seconds()
	if !isRateLimited && !sample.isNetworkLimited {
		controller.drainedBytes = 0
		controller.drainSeconds = 0
		controller.restoreRate(sample)
		return
	}
	// The bytes between two probes leave the queue between them too. That gives the throughput without any
	// acknowledgement of data, which a faulty peer could withhold.
	drainTime := max(sample.duration+sample.endDelay-sample.startDelay, time.Millisecond)
	controller.drainedBytes = throughputDecay*controller.drainedBytes + float64(sample.sentBytes)
	controller.drainSeconds = throughputDecay*controller.drainSeconds + drainTime.Seconds()
	throughput := controller.drainedBytes / controller.drainSeconds
	intervalThroughput := float64(sample.sentBytes) / drainTime.Seconds()
	controller.updateCapacity(throughput)
	switch {
	case sample.endDelay >= maxDelay:
		controller.reduceRate(estimateLinkRate(sample, intervalThroughput, throughput))
		controller.growth = max(controller.growth/2, minGrowth)
		// A queue outlasts one probe, because the next is sent before the reduction. Jitter usually does not.
		if sample.startDelay >= maxDelay {
			controller.growth = minGrowth
		}
	case !sample.isNetworkLimited && sample.rate <= controller.rate:
		controller.raiseRate(intervalThroughput)
	}
	controller.restoreRate(sample)
}

// estimateLinkRate selects between the throughput of a congested sample and the average throughput.
func estimateLinkRate(sample rateSample, latest, average float64) float64 {
	switch {
	case sample.endDelay < sample.startDelay:
		return average
	case sample.startDelay >= maxDelay:
		// The queue does not drain, so it may be full, and the average may include many dropped bytes.
		return latest
	default:
		// Jitter lowers latest, and the average lags behind a rate that has just grown.
		return max(latest, average)
	}
}

func (controller *rateController) updateCapacity(throughput float64) {
	switch {
	case controller.delays.getStandingDelay() >= overloadDelay && !controller.delays.isFalling():
		controller.capacity = throughput
	case slices.Max(controller.delays[:]) < maxDelay && controller.drainSeconds >= minCapacityTime.Seconds():
		// The throughput includes the bytes that a full queue drops, so only a time without a queue proves a rate.
		controller.capacity = max(controller.capacity, min(throughput, controller.rate))
	}
}

// restoreRate undoes the reductions once the delay has ended. Jitter or unpaced bursts would otherwise reduce the rate
// faster than it grows.
func (controller *rateController) restoreRate(sample rateSample) {
	if sample.endDelay < maxDelay {
		controller.rate = max(controller.rate, drainFactor*controller.capacity)
	}
}

func (controller *rateController) reduceRate(throughput float64) {
	// A long queue is given one second to drain.
	factor := min(drainFactor, max(1-controller.delays.getStandingDelay().Seconds(), 0.5))
	reducedRate := max(factor*throughput, lossFactor*controller.rate/(1+controller.growth), minRate)
	controller.rate = min(controller.rate, reducedRate)
}

// raiseRate grows from the throughput of one interval. The rate itself is a step ahead of the probes, and two untested
// steps overflow the queue.
func (controller *rateController) raiseRate(throughput float64) {
	controller.rate = max(controller.rate, min(throughput, controller.rate)*(1+controller.growth))
	controller.growth = min(controller.growth*growthAcceleration, maxGrowth)
}

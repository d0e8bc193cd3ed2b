package pacing

import "time"

// Rates are in bytes per second. journal/pacing.md gives the measurements behind these values.
const (
	// initialRate is four probes below 1 Gbit/s, and two reductions above 100 Mbit/s.
	initialRate = 32e6
	// minRate keeps data moving when other traffic holds the queue above maxDelay.
	minRate = 1e6
	// maxDelay is the queueing delay from which a link counts as congested. It exceeds the scheduling jitter of a busy
	// receiver, and is well below the 50 ms at which a shallow queue drops packets.
	maxDelay = 20 * time.Millisecond
	// drainFactor is the fraction of the throughput that is sent after congestion, so that the queue empties.
	drainFactor = 0.95
	// lossFactor bounds one reduction. A lost probe reports TCP's retransmission timeout, which is no queueing delay.
	lossFactor = 0.75
	// The growth starts at minGrowth after congestion, and accelerates with each probe that finds no queue.
	minGrowth          = 0.002
	maxGrowth          = 0.5
	growthAcceleration = 1.1
	// throughputDecay weights earlier intervals, so that the jitter of one probe hardly changes the throughput.
	throughputDecay = 0.85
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
	// uncongestedRate is the rate before the latest congestion.
	uncongestedRate float64
	// growth is the fraction by which the next probe without congestion raises the rate.
	growth float64
	// drainedBytes have left the queue in drainSeconds. Both are decaying sums over the current transfer.
	drainedBytes, drainSeconds float64
	delays                     recentDelays
}

func newRateController() rateController {
	return rateController{rate: initialRate, uncongestedRate: initialRate, growth: maxGrowth}
}

func (controller *rateController) addSample(sample rateSample) {
	controller.delays.addSample(sample.endDelay)
	isRateLimited := float64(sample.sentBytes) >= 0.75*sample.rate*sample.duration.Seconds()
	if !isRateLimited && !sample.isNetworkLimited {
		controller.drainedBytes = 0
		controller.drainSeconds = 0
		return
	}
	// The bytes between two probes leave the queue between them too. That gives the throughput without any
	// acknowledgement of data, which a faulty peer could withhold.
	drainTime := max(sample.duration+sample.endDelay-sample.startDelay, time.Millisecond)
	controller.drainedBytes = throughputDecay*controller.drainedBytes + float64(sample.sentBytes)
	controller.drainSeconds = throughputDecay*controller.drainSeconds + drainTime.Seconds()
	throughput := controller.drainedBytes / controller.drainSeconds
	switch {
	case sample.endDelay >= maxDelay:
		controller.reduceRate(throughput)
		// A queue outlasts one probe, because the next is sent before the reduction. Jitter usually does not.
		if sample.startDelay >= maxDelay {
			controller.growth = minGrowth
		}
	case isRateLimited && sample.rate <= controller.rate:
		controller.raiseRate(throughput)
	}
}

func (controller *rateController) reduceRate(throughput float64) {
	// A long queue is given one second to drain.
	factor := min(drainFactor, max(1-controller.delays.getStandingDelay().Seconds(), 0.5))
	reducedRate := max(factor*throughput, lossFactor*controller.rate/(1+controller.growth), minRate)
	controller.rate = min(controller.rate, reducedRate)
}

func (controller *rateController) raiseRate(throughput float64) {
	// While a queue drains, the throughput is that of the link, so the rate can return to it at once.
	restoredRate := min(drainFactor*throughput, controller.uncongestedRate)
	controller.rate = max(controller.rate*(1+controller.growth), restoredRate)
	controller.uncongestedRate = controller.rate
	controller.growth = min(controller.growth*growthAcceleration, maxGrowth)
}

package pacing

import "time"

// Rates are in bytes per second. journal/pacing.md gives the measurements behind these values.
const (
	// initialRate is two doublings below 1 Gbit/s, and overfills a link of 100 Mbit/s by less than a view timeout.
	initialRate = 32e6
	// minRate keeps data moving when other traffic holds the queue above targetDelay.
	minRate = 1e6
	// targetDelay is the queueing delay that the rate aims for. It exceeds the scheduling jitter of a busy receiver.
	targetDelay = 40 * time.Millisecond
	// correctionTime is the time in which a deviation from targetDelay is removed. The control loop is stable while a
	// probe's result takes less than 1.5 times as long.
	correctionTime = 400 * time.Millisecond
	// growthStep is added to the growth with each consecutive probe that finds no queue, up to maxGrowth.
	growthStep = 0.1
	maxGrowth  = 1.5
)

// rateSample describes the interval between two probes.
type rateSample struct {
	duration  time.Duration
	sentBytes int
	// isSaturated reports that the rate or the network limited sentBytes, and not a lack of data.
	isSaturated bool
	// startDelay and endDelay are the queueing delays that the two probes met.
	startDelay, endDelay time.Duration
}

// rateController finds the rate at which the uplink is full and its queue holds targetDelay.
type rateController struct {
	rate float64
	// growth is the fraction by which the rate exceeds the throughput while there is no queue.
	growth float64
}

func newRateController() rateController { return rateController{rate: initialRate, growth: maxGrowth} }

func (controller *rateController) addSample(sample rateSample) {
	if !sample.isSaturated {
		return
	}
	// The bytes between two probes leave the queue between them too. That gives the throughput without any
	// acknowledgement of data, which a faulty peer could withhold.
	drainTime := max(sample.duration+sample.endDelay-sample.startDelay, sample.duration/2)
	throughput := float64(sample.sentBytes) / drainTime.Seconds()
	gain := max(1+float64(targetDelay-sample.endDelay)/float64(correctionTime), 0.5)
	if sample.endDelay < targetDelay/2 {
		controller.growth = min(controller.growth+growthStep, maxGrowth)
		controller.rate = max(controller.rate, throughput*(1+controller.growth))
		return
	}
	controller.growth = 0
	controller.rate = max(throughput*gain, minRate)
}

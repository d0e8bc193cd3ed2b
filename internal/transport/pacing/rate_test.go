package pacing

import (
	"testing"
	"time"
)

func TestJitterOfOneProbeDoesNotEndTheInitialGrowth(t *testing.T) {
	const gigabitRate = 125e6
	controller := newRateController()
	sample := rateSample{duration: probeInterval}
	for _, delay := range [10]time.Duration{25 * time.Millisecond} {
		sample.rate = controller.rate
		sample.sentBytes = int(controller.rate * probeInterval.Seconds())
		sample.startDelay = sample.endDelay
		sample.endDelay = delay
		controller.addSample(sample)
	}
	if controller.rate < gigabitRate {
		t.Errorf("the rate is %.0f, expected at least %.0f", controller.rate, gigabitRate)
	}
}

func TestRateDoesNotGrowWhileTCPBlocksTheWrites(t *testing.T) {
	controller := newRateController()
	controller.addSample(rateSample{
		duration: time.Second, sentBytes: initialRate, rate: initialRate, isNetworkLimited: true,
	})
	if controller.rate != initialRate {
		t.Errorf("the rate is %.0f, expected still %.0f", controller.rate, initialRate)
	}
}

package pacing

import (
	"testing"
	"time"
)

func TestJitterOfOneProbeDoesNotEndTheInitialGrowth(t *testing.T) {
	const gigabitRate = 125e6
	controller := newRateController()
	sample := rateSample{duration: probeInterval}
	for _, delay := range [9]time.Duration{25 * time.Millisecond} {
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

func TestRateFallsBelowALinkWhoseFullQueueDropsData(t *testing.T) {
	const linkRate, queueLimit, maxProbeCount = 11.4e6, 60 * time.Millisecond, 4
	controller := newRateController()
	controller.rate = 16e6
	// An earlier interval at a higher rate has filled the sockets' buffers.
	controller.drainedBytes = 2e6
	controller.drainSeconds = probeInterval.Seconds()
	sample := rateSample{duration: probeInterval, rate: controller.rate}
	for range maxProbeCount {
		sample.sentBytes = int(sample.rate * probeInterval.Seconds())
		sample.startDelay = sample.endDelay
		addedDelay := time.Duration((sample.rate/linkRate - 1) * float64(probeInterval))
		sample.endDelay = min(sample.startDelay+addedDelay, queueLimit)
		// The next interval starts before this one's replies arrive.
		nextRate := controller.rate
		controller.addSample(sample)
		sample.rate = nextRate
	}
	if controller.rate > linkRate {
		t.Errorf("the rate is %.0f, expected at most %.0f", controller.rate, linkRate)
	}
}

func TestRateReturnsAfterSustainedJitter(t *testing.T) {
	// A machine whose 2 cores were saturated measured these delays while it sent at half of its link's rate.
	delayMillis := []int{29, 20, 23, 24, 31, 41, 23, 22, 18}
	controller := rateController{rate: testLinkRate, capacity: testLinkRate, growth: minGrowth}
	sample := rateSample{duration: probeInterval}
	for _, millis := range delayMillis {
		sample.rate = controller.rate
		sample.sentBytes = int(controller.rate * probeInterval.Seconds())
		sample.startDelay = sample.endDelay
		sample.endDelay = time.Duration(millis) * time.Millisecond
		controller.addSample(sample)
	}
	if expected := drainFactor * testLinkRate; controller.rate < expected {
		t.Errorf("the rate is %.0f, expected at least %.0f", controller.rate, expected)
	}
}

package host

import (
	"testing"
	"time"
)

func TestTimerOfARunClockWaitsForItsSlowdown(t *testing.T) {
	for slowdown, expectedDelay := range map[float64]time.Duration{
		0: time.Second, 1: time.Second, 4: 4 * time.Second, 1000: MaxSlowdown * time.Second,
	} {
		startTime := time.Unix(1_800_000_000, 0)
		inner := &manualHost{now: startTime}
		clock := &RunClock{}
		clock.SetSlowdown(startTime, slowdown)
		wrapped := clock.WrapHost(inner)
		var runDelay time.Duration
		wrapped.After(time.Second, func() { runDelay = wrapped.Now().Sub(startTime) })
		wallDelay := inner.now.Sub(startTime)
		if runDelay < time.Second || (wallDelay-expectedDelay).Abs() > 2*time.Millisecond {
			t.Errorf("slowdown %v: a timer of 1s took %v and %v on the run clock, expected %v and 1s",
				slowdown, wallDelay, runDelay, expectedDelay)
		}
	}
}

func TestRunClockKeepsItsLagAfterAnOverload(t *testing.T) {
	startTime := time.Unix(1_800_000_000, 0)
	var clock RunClock
	clock.SetSlowdown(startTime, 4)
	clock.SetSlowdown(startTime.Add(4*time.Second), 1)
	if actual := clock.GetStarvedTime(startTime.Add(time.Hour)); actual != 3*time.Second {
		t.Errorf("starved time is %v, expected 3s", actual)
	}
}

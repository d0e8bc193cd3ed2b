package host

import (
	"testing"
	"time"
)

// manualHost advances its clock by the delay of each timer, and runs the callback at once.
type manualHost struct {
	Host
	now time.Time
}

func (manual *manualHost) Now() time.Time { return manual.now }

func (manual *manualHost) After(delay time.Duration, callback func()) func() {
	manual.now = manual.now.Add(delay)
	callback()
	return nil
}

func TestClockAndTimersAreScaledAlike(t *testing.T) {
	for factor, expectedDelay := range map[TimeoutFactor]time.Duration{
		0: time.Second, 1: time.Second, 7: 7 * time.Second, MaxTimeoutFactor: 100 * time.Second,
	} {
		startTime := time.Unix(1_800_000_000, 0)
		inner := &manualHost{now: startTime}
		scaled := factor.WrapHost(inner)
		var scaledDelay time.Duration
		scaled.After(time.Second, func() { scaledDelay = scaled.Now().Sub(startTime) })
		if realDelay := inner.now.Sub(startTime); realDelay != expectedDelay || scaledDelay != time.Second {
			t.Errorf("factor %d: a timer of 1s took %v and %v on the scaled clock, expected %v and 1s",
				factor, realDelay, scaledDelay, expectedDelay)
		}
	}
}

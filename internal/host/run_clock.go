package host

import "time"

const (
	// MaxSlowdown bounds how much slower than the wall clock a RunClock runs, and so each timeout that it measures.
	MaxSlowdown = 20
	// maxTimerExcess bounds how late a timer of a RunClock fires when the overload ends during its wait.
	maxTimerExcess = 250 * time.Millisecond
)

// RunClock is a clock that runs slower while the process is starved of CPU. Timeouts on it fire no sooner in an
// overload, relative to the work that has been done, so they add no retries to it (journal/overload-feedback.md).
//
// It belongs to the event loop. The zero value and nil follow the wall clock.
type RunClock struct {
	// starvedTime is the result of GetStarvedTime at changedAt, from when it has grown by starvedShare of the time.
	changedAt    time.Time
	starvedTime  time.Duration
	starvedShare float64
	isSaturated  bool
}

// SetSlowdown makes the clock slowdown times slower than the wall clock from now on, within 1 and MaxSlowdown.
func (clock *RunClock) SetSlowdown(now time.Time, slowdown float64) {
	clock.starvedTime = clock.GetStarvedTime(now)
	clock.changedAt = now
	clock.starvedShare = 1 - 1/min(max(slowdown, 1), MaxSlowdown)
}

// SetMachineSaturated sets the result of IsMachineSaturated.
func (clock *RunClock) SetMachineSaturated(isSaturated bool) { clock.isSaturated = isSaturated }

// IsMachineSaturated reports whether any further work of the process would delay that of others on its cores.
func (clock *RunClock) IsMachineSaturated() bool { return clock != nil && clock.isSaturated }

// GetStarvedTime returns how far the clock is behind the wall clock at now, which must not precede the last change.
func (clock *RunClock) GetStarvedTime(now time.Time) time.Duration {
	if clock == nil {
		return 0
	}
	return clock.starvedTime + time.Duration(clock.starvedShare*float64(now.Sub(clock.changedAt)))
}

// ComputeWallDelay returns when to check again whether delay has passed on the clock.
func (clock *RunClock) ComputeWallDelay(delay time.Duration) time.Duration {
	if clock == nil || clock.starvedShare == 0 || delay <= 0 {
		return delay
	}
	// The millisecond keeps a rounding error from causing another wait.
	excess := time.Duration(float64(delay)*clock.starvedShare/(1-clock.starvedShare)) + time.Millisecond
	return delay + min(excess, maxTimerExcess)
}

// WrapHost returns a host whose times and timers are those of the clock. They are comparable only with each other.
func (clock *RunClock) WrapHost(inner Host) Host {
	if clock == nil {
		return inner
	}
	return runClockHost{Host: inner, clock: clock}
}

type runClockHost struct {
	Host
	clock *RunClock
}

func (wrapped runClockHost) Now() time.Time {
	now := wrapped.Host.Now()
	return now.Add(-wrapped.clock.GetStarvedTime(now))
}

func (wrapped runClockHost) After(delay time.Duration, callback func()) func() {
	dueAt := wrapped.Now().Add(delay)
	var cancel, checkTime func()
	checkTime = func() {
		if remaining := dueAt.Sub(wrapped.Now()); remaining > 0 {
			cancel = wrapped.Host.After(wrapped.clock.ComputeWallDelay(remaining), checkTime)
		} else {
			callback()
		}
	}
	cancel = wrapped.Host.After(wrapped.clock.ComputeWallDelay(delay), checkTime)
	return func() { cancel() }
}

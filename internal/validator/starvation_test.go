package validator

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyAProcessThatWaitsForACPUIsSlowedDown(t *testing.T) {
	for name, test := range map[string]struct {
		running, waiting time.Duration
		isSlowed         bool
	}{
		"idle":                      {},
		"idle on a loaded machine":  {10 * time.Millisecond, 400 * time.Millisecond, false},
		"busy on all its cores":     {8 * time.Second, 2 * time.Second, false},
		"beside one equal process":  {4 * time.Second, 4 * time.Second, false},
		"with a thirtieth of a CPU": {30 * time.Millisecond, 3 * time.Second, true},
		"after the end of a thread": {-time.Second, 3 * time.Second, false},
	} {
		slowdown := computeSlowdown(SchedulerTimes{test.running, test.waiting}, time.Second, 4)
		if slowdown > 1 != test.isSlowed {
			t.Errorf("%s: slowdown is %v, expected isSlowed=%t", name, slowdown, test.isSlowed)
		}
	}
}

func TestOneThreadThatAlwaysWaitsIsSeverelySlowedDown(t *testing.T) {
	times := SchedulerTimes{30 * time.Millisecond, 970 * time.Millisecond}
	if slowdown := computeSlowdown(times, time.Second, 1); slowdown < severeSlowdown {
		t.Errorf("slowdown is %v, expected at least %d", slowdown, severeSlowdown)
	}
}

func TestSchedulerTimesAreRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /proc")
	}
	if times := ReadSchedulerTimes(); times.Running <= 0 {
		t.Errorf("times are %+v, expected this process to have run", times)
	}
}

package validator

import (
	"os"
	"path/filepath"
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
		"with a quota of 0.2 CPUs":  {200 * time.Millisecond, 1600 * time.Millisecond, true},
		"after the end of a thread": {-time.Second, 3 * time.Second, false},
	} {
		slowdown := computeSlowdown(SchedulerTimes{Running: test.running, Waiting: test.waiting}, time.Second, 4)
		if slowdown > 1 != test.isSlowed {
			t.Errorf("%s: slowdown is %v, expected isSlowed=%t", name, slowdown, test.isSlowed)
		}
	}
}

func TestOneThreadThatAlwaysWaitsIsSeverelySlowedDown(t *testing.T) {
	times := SchedulerTimes{Running: 30 * time.Millisecond, Waiting: 970 * time.Millisecond}
	if slowdown := computeSlowdown(times, time.Second, 1); slowdown < severeSlowdown {
		t.Errorf("slowdown is %v, expected at least %d", slowdown, severeSlowdown)
	}
}

// Each case has /proc/stat after the first second of a process on 2 CPUs that never waits in a run queue.
func TestStealTimeSlowsTheRunClock(t *testing.T) {
	for name, test := range map[string]struct {
		line     string
		running  time.Duration
		isSevere bool
	}{
		"95% stolen":            {"cpu  6 1 1 0 0 1 1 190 0 0", 100 * time.Millisecond, true},
		"95% stolen while idle": {"cpu  6 1 1 0 0 1 1 190 0 0", 5 * time.Millisecond, false},
		"20% stolen":            {"cpu  160 0 0 0 0 0 0 40 0 0", 1600 * time.Millisecond, false},
		"no busy tick":          {"cpu  0 0 0 199 0 0 0 1 0 0", time.Millisecond, false},
		"invalid file":          {"cpu  x", time.Second, false},
	} {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, "stat"), []byte(test.line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		times := SchedulerTimes{Running: test.running}
		times.StolenSeconds, times.BusySeconds = readMachineTimes(directory)
		slowdown := computeSlowdown(times.subtract(SchedulerTimes{}), time.Second, 2)
		if test.isSevere && slowdown < severeSlowdown || !test.isSevere && slowdown > 1 {
			t.Errorf("%s: slowdown is %v, expected isSevere=%t", name, slowdown, test.isSevere)
		}
	}
}

func TestSchedulerTimesAreRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /proc")
	}
	if times := ReadSchedulerTimes(); times.Running <= 0 || times.BusySeconds <= 0 {
		t.Errorf("times are %+v, expected this process to have run", times)
	}
}

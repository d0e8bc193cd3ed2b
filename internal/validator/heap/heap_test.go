package heap

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

const childVariable = "FEDLEDGER_HEAP_TEST_CHILD"

// runInChild repeats the calling test in a new process and runs check there, because Manage cannot be undone.
func runInChild(t *testing.T, environment []string, check func()) {
	if os.Getenv(childVariable) != "" {
		check()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(append(os.Environ(), childVariable+"=1", "GOGC=", "GOMEMLIMIT="), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// waitForLimit collects garbage until the memory limit is sizeBytes plus the slack and the runtime's own memory.
func waitForLimit(t *testing.T, sizeBytes int64) {
	t.Helper()
	const maxOverheadBytes = 32 << 20
	for deadline := time.Now().Add(20 * time.Second); ; runtime.GC() {
		actual, expected := debug.SetMemoryLimit(-1), addSlack(sizeBytes)
		if actual >= expected && actual <= expected+maxOverheadBytes {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the memory limit is %d bytes, expected %d to %d", actual, expected, expected+maxOverheadBytes)
		}
	}
}

func TestLimitFollowsTheLiveHeap(t *testing.T) {
	runInChild(t, nil, func() {
		Manage()
		waitForLimit(t, 0)
		live := make([]byte, 2*maxSlackBytes) // It exceeds the limit, which is soft.
		waitForLimit(t, int64(len(live)+len(live)/garbageDivisor))
		runtime.KeepAlive(live)
		waitForLimit(t, 0)
	})
}

func TestReserveIsReusedWithoutCollections(t *testing.T) {
	runInChild(t, nil, func() {
		const sizeBytes, bufferCount = 256 << 20, 16
		Manage()
		Reserve(sizeBytes)
		if freeBytes := readMetric("/memory/classes/heap/free:bytes"); freeBytes < sizeBytes {
			t.Errorf("the heap retains %d free bytes, expected at least %d", freeBytes, sizeBytes)
		}
		cycleCount, buffers := readMetric("/gc/cycles/total:gc-cycles"), make([][]byte, bufferCount)
		for index := range buffers {
			buffers[index] = make([]byte, sizeBytes/bufferCount)
		}
		if actual := readMetric("/gc/cycles/total:gc-cycles"); actual != cycleCount {
			t.Errorf("filling the reserve took %d collections, expected 0", actual-cycleCount)
		}
		runtime.KeepAlive(buffers)
		waitForLimit(t, sizeBytes)
	})
}

func TestEnvironmentTurnsManagementOff(t *testing.T) {
	for variable, expectedLimit := range map[string]int64{"GOGC=100": math.MaxInt64, "GOMEMLIMIT=1GiB": 1 << 30} {
		t.Run(variable, func(t *testing.T) {
			runInChild(t, []string{variable}, func() {
				Manage()
				Reserve(1 << 20)
				if limit, percent := debug.SetMemoryLimit(-1),
					debug.SetGCPercent(100); limit != expectedLimit || percent != 100 {
					t.Errorf("the limit is %d and GOGC is %d, expected %d and 100", limit, percent, expectedLimit)
				}
			})
		})
	}
}

func getResidentBytes() int64 {
	return readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/released:bytes")
}

func TestReserveAndGarbageStayWithinTheContainerLimit(t *testing.T) {
	runInChild(t, nil, func() {
		const containerBytes = 200 << 20
		getAvailableBytes = func() int64 { return containerBytes }
		Manage()
		Reserve(2 * containerBytes)
		if limitBytes := debug.SetMemoryLimit(-1); max(limitBytes, getResidentBytes()) >= containerBytes {
			t.Errorf("the limit is %d bytes and %d are resident, expected fewer than %d",
				limitBytes, getResidentBytes(), containerBytes)
		}
	})
}

func TestReserveIsReleasedOnlyWhenIdle(t *testing.T) {
	runInChild(t, nil, func() {
		const sizeBytes = 128 << 20
		Manage()
		Reserve(sizeBytes)
		var detector idleDetector
		// The first interval includes the allocation of the reserve.
		for _, isIdle := range []bool{false, true} {
			detector.releaseIfIdle()
			if isReleased := getResidentBytes() < sizeBytes; isReleased != isIdle {
				t.Errorf("with isIdle=%t, %d bytes are resident of a reserve of %d",
					isIdle, getResidentBytes(), sizeBytes)
			}
		}
	})
}

func TestKeptReserveStaysResidentWhileIdle(t *testing.T) {
	runInChild(t, nil, func() {
		const sizeBytes = 128 << 20
		Manage()
		Reserve(sizeBytes)
		var detector idleDetector
		detector.releaseIfIdle()
		for _, isKept := range []bool{true, false} {
			KeepReserve(isKept)
			cycleCount := readMetric("/gc/cycles/total:gc-cycles")
			detector.releaseIfIdle()
			if isKept && readMetric("/gc/cycles/total:gc-cycles") != cycleCount {
				t.Error("the idle heap was collected, after which the runtime returns the reserve")
			}
			if isResident := getResidentBytes() >= sizeBytes; isResident != isKept {
				t.Errorf("with isKept=%t, %d bytes are resident of a reserve of %d",
					isKept, getResidentBytes(), sizeBytes)
			}
		}
	})
}

func TestIdleProcessKeepsNoMoreThanItsReserve(t *testing.T) {
	runInChild(t, nil, func() {
		const sizeBytes, peakBytes = 128 << 20, 640 << 20
		Manage()
		Reserve(sizeBytes)
		KeepReserve(true)
		debug.SetMemoryLimit(2 * peakBytes) // The last collection has seen the peak of a round.
		touchMemory(peakBytes)
		var detector idleDetector
		detector.releaseIfIdle()
		detector.releaseIfIdle()
		if actual := getResidentBytes(); actual < sizeBytes || actual > addSlack(sizeBytes)+maxSlackBytes {
			t.Errorf("%d bytes are resident, expected a reserve of %d and its slack", actual, sizeBytes)
		}
	})
}

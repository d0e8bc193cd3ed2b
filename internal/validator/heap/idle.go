package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// idleInterval is longer than the pauses of a round's work.
const idleInterval = 30 * time.Second

var isReserveKept atomic.Bool

// KeepReserve sets whether an idle process keeps its reserve. Faulting that in again doubles the processor time of a
// round (journal/slower-first-round.md).
func KeepReserve(isKept bool) { isReserveKept.Store(isKept) }

// ReleaseWhenIdle returns unused memory to the operating system after each idleInterval in which the process allocated
// less than the slack, until ctx ends. Without Manage it returns at once.
func ReleaseWhenIdle(ctx context.Context) {
	var detector idleDetector
	for isManaged.Load() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(idleInterval):
			detector.releaseIfIdle()
		}
	}
}

// idleDetector holds the total of all allocations at the previous check.
type idleDetector struct{ allocatedBytes int64 }

func (detector *idleDetector) releaseIfIdle() {
	previousBytes := detector.allocatedBytes
	detector.allocatedBytes = readMetric("/gc/heap/allocs:bytes")
	residentBytes := readMetric("/memory/classes/heap/objects:bytes") + readMetric("/memory/classes/heap/free:bytes")
	switch {
	case detector.allocatedBytes-previousBytes >= maxSlackBytes:
	case !isReserveKept.Load():
		debug.FreeOSMemory()
	case residentBytes > addSlack(reserveBytes.Load())+maxSlackBytes:
		// The runtime cannot return only the excess: after any collection of an idle heap, it returns all.
		debug.FreeOSMemory()
		touchReserve()
	}
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

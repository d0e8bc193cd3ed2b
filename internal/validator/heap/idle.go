package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// idleInterval is longer than any pause within rounds that run back to back, which therefore keep their memory.
const idleInterval = 30 * time.Second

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
	if detector.allocatedBytes-previousBytes < maxSlackBytes {
		debug.FreeOSMemory()
	}
}

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// Package complexity tells linear from quadratic running time.
package complexity

import (
	"testing"
	"time"
)

const (
	// sizeFactor makes a quadratic algorithm take 64 times as long for each element.
	sizeFactor = 64
	// maxSlowdown allows for sorting and for cache misses.
	maxSlowdown = 12
	// maxAttemptCount allows for a loaded machine, whose delays only add to a duration.
	maxAttemptCount = 5
)

// RequireLinear fails if one call for size takes much longer than sizeFactor calls for a fraction of it. prepare is not
// timed, and returns the call.
func RequireLinear(t *testing.T, size int, prepare func(size int) (run func())) {
	t.Helper()
	measureDuration := func(run func(), count int) time.Duration {
		start := time.Now()
		for range count {
			run()
		}
		return time.Since(start)
	}
	runSmall, runLarge := prepare(size/sizeFactor), prepare(size)
	var small, large time.Duration
	for range maxAttemptCount {
		small, large = measureDuration(runSmall, sizeFactor), measureDuration(runLarge, 1)
		if large <= maxSlowdown*small {
			return
		}
	}
	t.Errorf("size=%d takes %v, expected at most %d times the %v of %d calls with size=%d",
		size, large, maxSlowdown, small, sizeFactor, size/sizeFactor)
}

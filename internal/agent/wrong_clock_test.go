package agent

import (
	"testing"
	"time"
)

func TestWrongClockDoesNotDelayTheDeadline(t *testing.T) {
	checkDeadlineWithWrongClocks(t, 590*time.Second)
	checkDeadlineWithWrongClocks(t, 400*time.Second)
}

func checkDeadlineWithWrongClocks(t *testing.T, remaining time.Duration) {
	const submitTimeout, period = 200 * time.Second, 10 * time.Minute
	expected := remaining - submitTimeout/10
	for offset := -period; offset <= period; offset += 15 * time.Second {
		now := time.Unix(6000, 0).Add(offset - remaining)
		actual := estimateTaskDeadline(now, now.Add(remaining), submitTimeout, period).Sub(now)
		if actual > expected || actual < submitTimeout*9/10 || offset == 0 && actual != expected {
			t.Errorf("offset=%v: the deadline is in %v, expected at most %v", offset, actual, expected)
		}
	}
}

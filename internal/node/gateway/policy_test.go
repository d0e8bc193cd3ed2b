package gateway

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPolicyKeepsTheLastSlotForStragglers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start, span := time.Unix(1000, 0), time.Duration(rapid.Int64Range(1e8, 1e15).Draw(t, "span"))
		phase := window{start: start, deadline: start.Add(span)}
		arrival := start.Add(time.Duration(rapid.Int64Range(0, int64(span)).Draw(t, "arrival")))
		waiting := backlog{
			history: history{
				firstArrival: start,
				arrivalCount: rapid.IntRange(1, 2000).Draw(t, "arrivalCount"),
				sealCount:    rapid.IntRange(0, 1000).Draw(t, "sealCount"),
			},
			readyCount:    rapid.IntRange(1, 2000).Draw(t, "readyCount"),
			activeCount:   rapid.IntRange(0, 2).Draw(t, "activeCount"),
			missingCount:  rapid.IntRange(1, 2000).Draw(t, "missingCount"),
			expectedCount: 4002,
			oldest:        arrival,
			newest:        arrival,
			maxSize:       1024,
			freeSlotCount: rapid.IntRange(1, 6).Draw(t, "freeSlotCount"),
		}
		sealTime, isScheduled := computeSealTime(waiting, phase)
		if isScheduled != (waiting.freeSlotCount > 1) || sealTime.After(arrival.Add(span/2)) {
			t.Fatalf("the seal is scheduled: %t, at %v; expected one within half the phase unless the slot is the last",
				isScheduled, sealTime)
		}
		phase.isDue = true
		if sealTime, isScheduled := computeSealTime(waiting, phase); !isScheduled || !sealTime.IsZero() {
			t.Fatalf("at the deadline the seal is scheduled: %t, at %v; expected at once", isScheduled, sealTime)
		}
	})
}

func TestPolicyWaitsOutAnIrregularBurstForABoundedTime(t *testing.T) {
	start := time.Unix(1000, 0)
	for burstLength, expected := range map[time.Duration]time.Duration{
		40 * time.Millisecond: minPause, time.Second: time.Second / burstDivisor, 4 * time.Second: maxBurstGap,
	} {
		waiting := backlog{
			history: history{firstArrival: start, arrivalCount: 39}, readyCount: 39, missingCount: 1, expectedCount: 40,
			oldest: start, newest: start.Add(burstLength), maxSize: 1024, freeSlotCount: 6,
		}
		sealTime, _ := computeSealTime(waiting, window{start: start, deadline: start.Add(time.Minute)})
		if actual := sealTime.Sub(waiting.newest); (actual - expected).Abs() > time.Millisecond {
			t.Errorf("the pause after a burst of %v is %v, expected %v", burstLength, actual, expected)
		}
	}
}

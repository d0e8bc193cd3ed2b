package gateway

import (
	"testing"
	"time"
)

func TestSecondLastOfFewSlotsWaitsForAPause(t *testing.T) {
	origin := time.Unix(1000, 0)
	getTime := func(seconds int) time.Time { return origin.Add(time.Duration(seconds) * time.Second) }
	rule := sealingRule{
		origin: origin, interval: 10 * time.Second, minPause: time.Second, maxSize: 1024, latestSealTime: getTime(60),
		needsPause: true,
	}
	for index, expected := range []time.Time{getTime(24), rule.latestSealTime, getTime(32)} {
		actual, _ := rule.computeSealTime(backlog{
			history:       history{firstRequestAt: origin, lastRequestAt: getTime(19)},
			expectedCount: 110, readyCount: 40, arrivingCount: index % 2, stalledCount: index / 2, missingCount: 10,
			oldestReadyAt: getTime(12),
		})
		if !actual.Equal(expected) {
			t.Errorf("case %d: the seal time is %v, expected %v", index, actual, expected)
		}
	}
}

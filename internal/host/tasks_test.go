package host

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestFailureLastsUntilASuccessOrItsExpiry(t *testing.T) {
	start := time.Unix(1000, 0)
	now := start
	monitor := NewTaskMonitor(func() time.Time { return now })
	for _, cause := range []string{"first", "second"} {
		monitor.RecordResult(TaskScrub, errors.New(cause))
		monitor.RecordResult(TaskSpool, errors.New(cause))
		now = now.Add(TaskSpool.Expiry)
	}
	expected := []TaskFailure{{"scrub", "second", TaskScrub.Fix, start}, {"spool", "second", TaskSpool.Fix, start}}
	requireFailures := func(expected []TaskFailure) {
		t.Helper()
		if actual := monitor.ListFailures(); !slices.Equal(actual, expected) {
			t.Fatalf("failures are %v, expected %v", actual, expected)
		}
	}
	requireFailures(expected)
	now = now.Add(time.Second)
	requireFailures(expected[:1])
	monitor.RecordResult(TaskScrub, nil)
	now = now.Add(maxRecurrenceInterval)
	monitor.RecordResult(TaskSpool, errors.New("third"))
	requireFailures([]TaskFailure{{"spool", "third", TaskSpool.Fix, now}})
}

// The spool runs once in each round, and the rounds of a large model can be hours apart.
func TestFailureInEachOfRareRunsLastsBetweenThem(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Minute, time.Hour, 24 * time.Hour} {
		start := time.Unix(1000, 0)
		now := start
		monitor := NewTaskMonitor(func() time.Time { return now })
		for runIndex := range 4 {
			monitor.RecordResult(TaskSpool, errors.New("first upload"))
			now = now.Add(time.Second)
			monitor.RecordResult(TaskSpool, errors.New("second upload"))
			now = now.Add(period)
			if failures := monitor.ListFailures(); runIndex > 0 && (len(failures) != 1 || failures[0].Since != start) {
				t.Errorf("period %v: after run %d the failures are %v, expected one since %v",
					period, runIndex, failures, start)
			}
		}
		now = now.Add(period + time.Second)
		if failures := monitor.ListFailures(); len(failures) != 0 {
			t.Errorf("period %v: after two periods the failures are %v, expected none", period, failures)
		}
	}
}

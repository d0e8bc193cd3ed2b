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
	monitor.RecordResult(TaskSpool, errors.New("third"))
	requireFailures([]TaskFailure{{"spool", "third", TaskSpool.Fix, now}})
}

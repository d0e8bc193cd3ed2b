package agent

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/host"
)

func TestTaskFileFollowsTheLatestProcess(t *testing.T) {
	directory := Directory(t.TempDir())
	requireFailureCount := func(expected int) {
		t.Helper()
		if failures, err := directory.ListFailingTasks(); err != nil || len(failures) != expected {
			t.Fatalf("failing tasks are %v with error %v, expected %d", failures, err, expected)
		}
	}
	newProcess := func() *agent {
		return &agent{Options: Options{Directory: directory}, logger: slog.New(slog.DiscardHandler)}
	}
	first := newProcess()
	first.recordTaskResult(host.TaskRecordArchive, errors.New("disk full"))
	first.recordTaskResult(host.TaskHistoryCheck, errors.New("history unverified"))
	requireFailureCount(2)
	first.recordTaskResult(host.TaskHistoryCheck, nil)
	requireFailureCount(1)
	newProcess().recordTaskResult(host.TaskHistoryCheck, nil)
	requireFailureCount(0)
}

func TestTimedOutCheckIsRepeatedWithABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		missed := missedRounds{intervals: []RoundInterval{{1, 9}}}
		requireDelay := func(checkDuration, expected time.Duration) {
			t.Helper()
			missed.delayNextCheck(nil, checkDuration)
			if actual := missed.getCheckDelay(); actual != expected {
				t.Errorf("the delay is %v, expected %v", actual, expected)
			}
		}
		for doublingCount := range 6 {
			requireDelay(backlogTimeout, time.Minute<<doublingCount)
		}
		for range 100 {
			requireDelay(backlogTimeout, checkDurationFactor*(backlogTimeout-checkLatency))
		}
		requireDelay(checkLatency, minCheckDelay)
		requireDelay(backlogTimeout-time.Second, time.Minute)
	})
}

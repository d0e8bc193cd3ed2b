package agent

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/workstation"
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
		requireDelay := func(result *workstation.Result, duration time.Duration, isComplete bool, expected time.Duration) {
			t.Helper()
			missed.delayNextCheck(result, duration, isComplete)
			if actual := missed.getCheckDelay(); actual != expected {
				t.Errorf("the delay is %v, expected %v", actual, expected)
			}
		}
		requireDelay(nil, 0, false, refusalRetryDelay)
		for _, minutes := range []time.Duration{1, 2, 4, 8, 16, 32} {
			requireDelay(&workstation.Result{}, backlogTimeout, false, minutes*time.Minute)
		}
		requireDelay(&workstation.Result{}, backlogTimeout, false, maxCheckDelay)
		requireDelay(&workstation.Result{}, checkLatency+time.Second, true, checkDurationFactor*time.Second)
		requireDelay(&workstation.Result{}, backlogTimeout, false, time.Minute)
	})
}

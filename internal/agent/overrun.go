package agent

import (
	"fmt"
	"time"
)

// reportedOverrunCount is the number of consecutive overruns from which the cause is unlikely to be one slow run.
const reportedOverrunCount = 3

// recordOverrun counts a round that ended during training, and returns its error. Once no run fits, it names the fix.
func (work *participation) recordOverrun(available time.Duration) error {
	available = available.Round(100 * time.Millisecond)
	err := fmt.Errorf("%w before the trainer returned a model, after %v", errRoundEnded, available)
	if work.uploadDeadline.Load() == nil {
		return err // A round that aborts without a roster says nothing about the trainer.
	}
	work.overrunCount++
	if work.overrunCount < reportedOverrunCount {
		return err
	}
	submitTimeout, _ := work.round.GetSchedule()
	fix := fmt.Sprintf("stop training at the task's deadline, train less in a round, or propose a submit_timeout "+
		"above %v", submitTimeout)
	work.logger.Error("training does not fit the round",
		"consecutive_rounds", work.overrunCount, "available", available, "fix", fix)
	return fmt.Errorf("%w; training has not fitted %d rounds in a row: %s", err, work.overrunCount, fix)
}

// runTimer measures the runs of a trainer on the socket.
type runTimer struct {
	// round is that of the run in progress, or 0.
	round     uint64
	startedAt time.Time
	// durations holds those of the last two runs that returned a model, in time or not.
	durations [2]time.Duration
}

func (timer *runTimer) startRun(round uint64) {
	timer.round = round
	timer.startedAt = time.Now()
}

func (timer *runTimer) finishRun(round uint64) {
	if round != 0 && round == timer.round {
		timer.round = 0
		timer.durations = [2]time.Duration{timer.durations[1], time.Since(timer.startedAt)}
	}
}

// canFinish reports whether a run that starts now is expected to end before uploadDeadline, which is nil until the
// roster is sealed. It takes the shorter duration, so one slow run does not change the estimate.
func (timer *runTimer) canFinish(uploadDeadline *time.Time) bool {
	expected := min(timer.durations[0], timer.durations[1])
	return uploadDeadline == nil || expected == 0 || expected < time.Until(*uploadDeadline)
}

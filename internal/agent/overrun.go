package agent

import (
	"errors"
	"fmt"
	"time"

	"tavora.example/fedledger/workstation"
)

// reportedOverrunCount is the number of consecutive overruns from which the cause is unlikely to be one slow run.
const reportedOverrunCount = 3

// Errors of a task that no trainer has fetched from the socket.
var (
	errTaskNotRequested = errors.New("the trainer did not ask for the task")
	errTaskWithheld     = errors.New("the trainer returned from a late run or a restart too late for this task")
)

// recordOverrun counts a run that cause has ended with trainErr, and returns the round's error. Once no run fits, it
// names the fix.
func (work *participation) recordOverrun(cause, trainErr error, available time.Duration) error {
	if errors.Is(trainErr, errTaskNotRequested) || errors.Is(trainErr, errTaskWithheld) {
		return fmt.Errorf("%w, and %w", cause, trainErr)
	}
	available = available.Round(100 * time.Millisecond)
	err := fmt.Errorf("%w before the trainer returned a model, after %v", cause, available)
	if errors.Is(cause, errRoundEnded) && work.uploadDeadline.Load() == nil {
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

// runTimer measures the runs of a trainer.
type runTimer struct {
	// round is that of the run in progress, or 0.
	round               uint64
	startedAt, deadline time.Time
	// durations holds those of the last two runs that returned a model, in time or not. A run that stopped at its
	// task's deadline has 0, because it would also have stopped at an earlier one.
	durations [2]time.Duration
	// fixedDuration is that of the last such run, also in an earlier process. It is 0 if the deadline has ended that.
	fixedDuration time.Duration
	// wasLate reports that the last model came after the end of its task, and after its deadline.
	wasLate bool
	// hasFinishedRun is false before the first model. isInAdvance is that of the task in progress.
	hasFinishedRun, isInAdvance bool
}

func (timer *runTimer) startRun(task task) {
	timer.round = task.round
	timer.isInAdvance = task.isInAdvance
	timer.startedAt = time.Now()
	timer.deadline = task.deadline.Truncate(time.Second) // The trainer gets whole seconds.
}

func (timer *runTimer) finishRun(round uint64, isLate bool) {
	if round == 0 || round != timer.round {
		return
	}
	duration := time.Since(timer.startedAt)
	timer.fixedDuration = duration
	if overrun := time.Since(timer.deadline); overrun >= 0 && overrun < max(duration/20, time.Second) {
		timer.fixedDuration = 0
	}
	if time.Since(timer.deadline).Abs() < duration/20 {
		duration = 0
	}
	timer.round = 0
	timer.durations = [2]time.Duration{timer.durations[1], duration}
	// A run in advance can start at any time, and a lag then shrinks only by the spare part of each training time.
	if timer.isInAdvance && !timer.hasFinishedRun {
		timer.durations[0] = duration
	}
	timer.hasFinishedRun = true
	timer.wasLate = isLate && time.Now().After(timer.deadline) // Its task may have been withdrawn.
}

// canFinish reports whether a run that starts now may end before uploadDeadline, which is nil until the roster is
// sealed. Only a late run shows that the trainer may not adapt to the available time. The estimate is the shorter
// duration, so one slow run does not change it.
func (timer *runTimer) canFinish(uploadDeadline *time.Time) bool {
	expected := min(timer.durations[0], timer.durations[1])
	return !timer.wasLate || uploadDeadline == nil || expected == 0 || expected < time.Until(*uploadDeadline)
}

// wouldCostTwoRounds needs the mutex. It reports whether a run of offered that starts now, and cannot be interrupted,
// would also miss the next task. The trainer may well adapt to the available time, so this applies only where a restart
// may cost the round anyway: to the first task of the agent, to one that was fetched before, and after an unfinished
// first run.
func (trainer *socketTrainer) wouldCostTwoRounds(offered *assignment) bool {
	timer := &trainer.timer
	duration := timer.fixedDuration
	isAfterRestart := len(trainer.offers) == 1 || offered.offerState.isFetched
	if age := time.Since(timer.startedAt); timer.round != 0 && !timer.hasFinishedRun && age < offered.firstRunLimit {
		duration = age
		isAfterRestart = true
	}
	return isAfterRestart && offered.isInAdvance && !offered.isLast &&
		duration > time.Until(*offered.uploadDeadline.Load()) && 2*duration > time.Until(offered.nextUploadDeadline)
}

// getRunDuration returns runTimer.fixedDuration, or 0 if source has no training time.
func (agent *agent) getRunDuration(source *workstation.Task) (duration time.Duration) {
	if source.GetTrainingTime() > 0 {
		agent.trainer.accessTimer(func(timer *runTimer) { duration = timer.fixedDuration })
	}
	return duration
}

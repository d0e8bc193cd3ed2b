package agent

// A study with a training time publishes its task before its round. This file runs the trainer in that time.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/workstation"
)

// advanceRun is a run of the trainer that may start before the round of its task. Its result outlasts a restart,
// and is discarded after the first round that has not been postponed.
type advanceRun struct {
	task   *workstation.Task
	cancel context.CancelCauseFunc
	// done is closed once trained or err is set. Until then, only the run uses the trainer.
	done    chan struct{}
	trained []byte
	err     error
	// hasStartedTrainer is false if err precedes the run.
	hasStartedTrainer bool
	// isRestored reports that trained is from an earlier process, and so is set from the start.
	isRestored bool
	// use is that of the round in progress, or nil between rounds.
	use *resultUse
	// storage holds the write of the result.
	storage sync.WaitGroup
}

// errAgentStopped ends a run whose result the next process may use.
var errAgentStopped = errors.New("the agent has stopped")

func (agent *agent) hasRestoredResult() bool { return agent.advance != nil && agent.advance.isRestored }

// isPostponed reports a round that ended before its roster, so that its task may still be the study's.
func isPostponed(result *workstation.Result) bool { return round.HasEndedForChange(result.AbortReason) }

// waitForNextRound returns the round of task, which is of at least minRound, or that of a task that replaces it. It
// trains meanwhile if the study has a training time.
func (agent *agent) waitForNextRound(
	ctx context.Context, task *workstation.Task, minRound uint64,
) (*workstation.Round, error) {
	for {
		agent.updateAdvanceRun(ctx, task)
		round, err := task.WaitForRound(ctx, minRound)
		if err == nil || ctx.Err() != nil {
			agent.recordHistoryCheck()
			return round, err
		}
		if !errors.Is(err, workstation.ErrTaskChanged) {
			err = agent.waitAfterTaskFailure(ctx, err)
			if err != nil {
				return nil, err
			}
		}
		task, err = agent.waitForTask(ctx, agent.minTaskNumber)
		if err != nil || task.GetTaskNumber() > agent.getLastRound() {
			return nil, err
		}
	}
}

// updateAdvanceRun starts the run of task unless it has one.
func (agent *agent) updateAdvanceRun(ctx context.Context, task *workstation.Task) {
	refusal := agent.checkTask(task)
	if agent.advance != nil && (refusal != nil || !agent.advance.task.IsSame(task)) {
		agent.stopAdvanceRun(workstation.ErrTaskChanged)
	}
	agent.dropOutdatedUpdate(ctx, task)
	isRunnable := refusal == nil && !task.IsPaused() && task.GetTaskNumber() != 0 && task.GetTrainingTime() > 0
	if !isRunnable {
		agent.slots.withdraw(agent.Study)
	}
	if agent.held != nil || !isRunnable || !agent.isStoredResultOf(task) {
		agent.discardStoredResult()
	}
	if agent.advance != nil || agent.held != nil || !isRunnable {
		return
	}
	ctx, cancel := context.WithCancelCause(ctx)
	run := &advanceRun{task: task, cancel: cancel, done: make(chan struct{})}
	agent.advance = run
	if stored := agent.storedResult; stored != nil {
		agent.logger.Info("continuing with the result that was trained before the restart", "task", stored.Round)
		agent.storedResult = nil
		run.trained = stored.trained
		run.isRestored = true
		go func() {
			defer close(run.done)
			_, _ = task.GetModel(ctx) // Masking needs it, and repeats a download that fails.
		}()
		return
	}
	isLast := task.GetTaskNumber() == agent.LastRound
	go func() {
		defer close(run.done)
		run.trained, run.err = agent.trainInAdvance(ctx, run, isLast)
		if run.err == nil {
			run.storage.Go(func() { agent.saveAdvanceResult(task, run.trained) })
		} else if ctx.Err() == nil && !errors.Is(run.err, errNoTimeInRepetition) {
			agent.logger.Warn("training has failed", "task", task.GetTaskNumber(), "error", run.err)
		}
	}()
}

func (agent *agent) trainInAdvance(ctx context.Context, run *advanceRun, isLast bool) ([]byte, error) {
	extension, err := agent.findRepetitionTime(ctx, run.task)
	if err != nil {
		return nil, err
	}
	offered, err := agent.prepareTask(ctx, run.task)
	if err != nil {
		return nil, err
	}
	offered.deadline = run.task.GetDueTime()
	offered.isLast = isLast
	offered.uploadDeadline = &atomic.Pointer[time.Time]{}
	offered.uploadDeadline.Store(new(offered.deadline.Add(run.task.GetCheckInTimeout())))
	offered.nextUploadDeadline = offered.deadline.Add(run.task.GetTrainingTime() + 2*run.task.GetCheckInTimeout())
	offered.isInAdvance = true
	offered.deadline = offered.deadline.Add(extension)
	if _, err := agent.trainer.waitUntilAvailable(ctx); err != nil {
		return nil, err
	}
	if agent.slots.isNeededBy(run.task) {
		offered.slotRequest = &slotRequest{
			slots: agent.slots, source: run.task, logger: agent.logger, dueAt: offered.deadline,
			runDuration: agent.getRunDuration(run.task),
		}
	}
	if agent.trackFirstRun(run.task) {
		offered.firstRunLimit = run.task.GetTrainingTime()
	}
	run.hasStartedTrainer = true
	agent.logger.Info("training", "task", offered.round, "deadline", offered.deadline.Truncate(time.Second))
	return agent.trainer.train(ctx, offered)
}

// stopAdvanceRun ends the run, if there is one, and discards its result unless cause is errAgentStopped.
func (agent *agent) stopAdvanceRun(cause error) {
	isResultKept := errors.Is(cause, errAgentStopped)
	if !isResultKept {
		agent.discardStoredResult()
	}
	run := agent.advance
	if run == nil {
		return
	}
	agent.advance = nil
	run.cancel(cause)
	<-run.done
	run.storage.Wait()
	if isResultKept && run.err == nil && (run.use == nil || !run.use.isSubmitted) {
		return // The next process may submit the result, so the trainer's request ends without an outcome.
	}
	if !isResultKept {
		agent.removeAdvanceResult()
	}
	if errors.Is(run.err, errTaskNotRequested) ||
		run.err != nil && !run.hasStartedTrainer && !errors.Is(run.err, errNoTimeInRepetition) {
		agent.slots.withdraw(agent.Study)
	}
	agent.trainer.reportOutcome(*cmp.Or(run.use, &resultUse{task: run.task.GetTaskNumber(), withdrawal: cause}))
}

// takeAdvanceResult waits for the run of the round's task, and sets work.advanceResult.
func (work *participation) takeAdvanceResult() error {
	run := work.advance
	select {
	case <-run.done:
	case <-work.roundContext.Done():
		cause := context.Cause(work.roundContext)
		if errors.Is(cause, errRoundPostponed) {
			return cause
		}
		run.cancel(cause)
		<-run.done
	}
	_, isOutcome := errors.AsType[*workstation.OutcomeError](run.err)
	switch {
	case run.err == nil:
		work.advanceResult = run.trained
		work.record.RunDuration = work.getRunDuration(run.task)
		return work.adoptSampleCount(work.advanceResult)
	case isOutcome:
		return work.newFailure(workstation.OutcomeRefused, run.err.Error())
	case !run.hasStartedTrainer, errors.Is(run.err, errTaskNotRequested), errors.Is(run.err, errTaskWithheld),
		errors.Is(run.err, errNoSlot):
		return work.newFailure(OutcomeAbsent, run.err.Error())
	case errors.Is(run.err, errRoundEnded):
		return fmt.Errorf("%w before the trainer returned a model; stop training at the task's deadline, or propose "+
			"a training_time above %v", errRoundEnded, run.task.GetTrainingTime())
	}
	return work.describeTrainerFailure(run.err)
}

// Package agent runs a workstation: in each round it checks in, has a trainer train the verified model, submits the
// masked result and records the outcome on disk.
//
// The trainer is a command that runs once a round, or a client of a Unix socket; docs/training.md specifies both.
// A failure of the trainer or the network costs the round in progress. Only a failure of the workstation's own
// directory ends the agent. A round is recorded before its check-in is sent, so a restarted agent finds every
// receipt that it missed.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/workstation"
)

const (
	// refusalRetryDelay separates requests that validators refuse, as they do until the key is enrolled.
	refusalRetryDelay = 10 * time.Second
	// studyRetryDelay replaces it in a study, whose first round can open as soon as the hospital has joined.
	studyRetryDelay = time.Second
)

// agent serves one study.
type agent struct {
	Options
	logger   *slog.Logger
	client   *workstation.Client
	trainer  trainer
	ledgerID string
	backlog  backlog
	missed   missedRounds
	tasks    taskFile
	// hasRunRound is false until the first round of this process.
	hasRunRound bool
	// lastRecordedRound is that of the latest record, or 0.
	lastRecordedRound uint64
	// initialResult is that of the last record of an earlier process, or nil.
	initialResult *workstation.Result
	// interruptedRound is the round that resumeRound may still enter, or 0.
	interruptedRound uint64
	// minTaskNumber is the least number of a task that no round is known to have used.
	minTaskNumber uint64
	// reportedSampleCount replaces Options.SampleCount unless it is 0.
	reportedSampleCount uint32
	// overrunCount counts the rounds that have ended during training since the trainer last returned a model.
	overrunCount int
	// reportedTensorNames lists the tensors that warnOnce has logged.
	reportedTensorNames []string
	// held is nil unless an update of a repeated round has not been applied yet.
	held *heldUpdate
	// stored is the update that an earlier process has left, until the result of its round is known.
	stored  *heldUpdate
	heldKey heldUpdateKey
	// advance is nil unless a task with a training time waits for its round, or that round is in progress.
	advance *advanceRun
	// storedResult is what an earlier process has trained in advance, until the study's task is known.
	storedResult *heldUpdate
	slots        *trainerSlots
	// studyStateMutex guards studyState while a round runs.
	studyStateMutex sync.Mutex
	studyState      string
	// reporters holds the failure reports in progress.
	reporters sync.WaitGroup
}

// runRounds takes part in rounds, and beside that completes the records of earlier ones.
func (agent *agent) runRounds(ctx context.Context) error {
	agent.backlog.added = make(chan struct{}, 1)
	lastRecord, err := agent.loadLastRecord()
	if err != nil {
		return err
	}
	if receiptRound := agent.client.GetLastReceiptRound(); receiptRound > lastRecord.Round {
		lastRecord, err = agent.replaceLostRecord(receiptRound)
		if err != nil {
			return err
		}
	}
	if err := agent.Directory.restoreCredit(agent.client); err != nil {
		agent.logger.Debug("no stored receipt certifies the workstation's name", "error", err)
	}
	agent.recordHistoryCheck()
	agent.restoreLastRound(lastRecord)
	agent.lastRecordedRound = lastRecord.Round
	agent.initialResult = lastRecord.Result
	agent.trainer.accessTimer(func(timer *runTimer) { timer.fixedDuration = lastRecord.RunDuration })
	agent.minTaskNumber = lastRecord.Round + 1
	if agent.canResume(lastRecord) || lastRecord.Result != nil && isPostponed(lastRecord.Result) {
		agent.minTaskNumber = lastRecord.getTaskNumber()
	}
	if agent.canResume(lastRecord) {
		// The backlog must not write a record that a participation may replace.
		agent.backlog.removeRound(lastRecord.Round)
	}
	group, groupContext := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error { return agent.runBacklog(groupContext, finished) })
	group.Go(func() error {
		defer agent.stopAdvanceRun(errAgentStopped)
		err := agent.runRoundsAfter(groupContext, lastRecord)
		if errors.Is(err, workstation.ErrStudyEnded) {
			agent.recordStudyState(stateEnded)
			agent.removeHeldUpdate()
			agent.stopAdvanceRun(err)
		} else if err != nil {
			return err
		}
		close(finished)
		return nil
	})
	err = group.Wait()
	agent.reporters.Wait()
	if err == nil && agent.studyState == stateEnded {
		agent.trainer.close()
		if err := os.RemoveAll(agent.Directory.getDownloadsPath()); err != nil {
			agent.logger.Warn("cannot remove the study's downloads", "error", err)
		}
		if agent.LastRound == 0 {
			return agent.checkRemainingRounds(ctx)
		}
	}
	return err
}

func (agent *agent) getLastRound() uint64 { return cmp.Or(agent.LastRound, ^uint64(0)) }

func (agent *agent) canResume(record *Record) bool {
	return record.Round > 0 && record.getTaskNumber() <= agent.getLastRound() && record.Result == nil &&
		record.Receipt == nil
}

func (agent *agent) runRoundsAfter(ctx context.Context, lastRecord *Record) error {
	if agent.canResume(lastRecord) {
		if err := agent.resumeRound(ctx, lastRecord); err != nil {
			return err
		}
	}
	agent.extendLastRound(ctx)
	previousRound := agent.lastRecordedRound
	if previousRound == agent.getLastRound() && slices.Contains(agent.backlog.listRounds(), previousRound) {
		_, err := agent.waitForResult(ctx, previousRound)
		return err
	}
	for previousRound < agent.getLastRound() || agent.advance != nil {
		task, err := agent.waitForTask(ctx, agent.minTaskNumber)
		if err != nil || task.GetTaskNumber() > agent.getLastRound() {
			return err
		}
		round, err := agent.waitForNextRound(ctx, task, previousRound+1)
		if round == nil {
			return err
		}
		previousRound = round.GetNumber()
		if err := agent.runRound(ctx, round, nil); err != nil {
			return err
		}
	}
	return nil
}

// loadLastRecord returns the last record of an earlier process, or one of round 0, and adds the incomplete records to
// the backlog.
func (agent *agent) loadLastRecord() (*Record, error) {
	rounds, err := agent.Directory.listRecordRounds()
	if len(rounds) == 0 {
		return &Record{}, err
	}
	var lastRecord *Record
	for index, round := range slices.Backward(rounds) {
		record, err := agent.Directory.loadRecord(round, nil)
		if err != nil {
			return nil, err
		}
		if record.epochsError != nil {
			agent.logger.Warn("cannot read the receipt's epoch proofs", "round", round, "error", record.epochsError)
		}
		lastRecord = cmp.Or(lastRecord, record)
		if !record.isDamaged {
			err = agent.resumeFromRecord(record)
			agent.missed.addGaps(rounds[index:])
			return lastRecord, err
		}
		agent.logger.Warn("the record is damaged; fetching it from the ledger", "round", round)
		err = agent.Directory.copyDamagedRecord(round)
		if err != nil {
			return nil, err
		}
		agent.backlog.addRounds(round)
	}
	agent.missed.addGaps(rounds)
	return lastRecord, nil
}

func (agent *agent) resumeFromRecord(record *Record) error {
	if record.LedgerID != agent.ledgerID {
		return fmt.Errorf("%s holds records of ledger %s, but the genesis file is that of ledger %s",
			agent.Directory.getRoundsPath(), record.LedgerID, agent.ledgerID)
	}
	agent.reportedSampleCount = record.ReportedSampleCount
	agent.missed.addIntervals(record.UncheckedRounds)
	agent.backlog.addRounds(record.PendingRounds...)
	// A round after LastRound may be paused for long, so it is left to a later process.
	if record.Result == nil && record.getTaskNumber() <= agent.getLastRound() {
		agent.logger.Info("continuing the round that the restart interrupted", "round", record.Round)
		agent.backlog.addRounds(record.Round)
	}
	return nil
}

// waitForTask returns the study's current task, once that has a number of at least minNumber.
func (agent *agent) waitForTask(ctx context.Context, minNumber uint64) (*workstation.Task, error) {
	for {
		task, err := agent.client.WaitForTask(ctx, minNumber)
		agent.recordHistoryCheck()
		if err == nil {
			agent.saveTaskBudget(task)
			agent.recordStudyState(agent.describeTask(task))
			if task.IsPaused() || task.GetTaskNumber() == 0 {
				agent.startIdleChecks()
			}
			return task, nil
		}
		if err := agent.waitAfterTaskFailure(ctx, err); err != nil {
			return nil, err
		}
	}
}

// waitAfterTaskFailure is waitAfterRefusal for a request about the study. The hospital may have left it, and its
// trainer must then not block those of other studies.
func (agent *agent) waitAfterTaskFailure(ctx context.Context, err error) error {
	if refusal, isRefusal := errors.AsType[*workstation.OutcomeError](err); isRefusal {
		agent.recordStudyState(stateRefusedPrefix + refusal.Reason)
		agent.stopAdvanceRun(err)
		agent.slots.withdraw(agent.Study)
		agent.abandonInterruptedRound()
		agent.startIdleChecks()
	}
	return agent.waitAfterRefusal(ctx, err)
}

func (agent *agent) waitForResult(ctx context.Context, round uint64) (*workstation.Result, error) {
	for {
		result, err := agent.client.WaitForResult(ctx, round)
		if err == nil {
			return result, nil
		}
		refusal, isRefusal := errors.AsType[*workstation.OutcomeError](err)
		if isRefusal && refusal.Outcome == workstation.OutcomeRefused {
			agent.recordStudyState(stateRefusedPrefix + refusal.Reason)
		}
		if err := agent.waitAfterRefusal(ctx, err); err != nil {
			return nil, err
		}
	}
}

// waitAfterRefusal returns nil once the call that failed with err should be repeated. The client itself retries
// everything but refusals and failures to save its trust.
func (agent *agent) waitAfterRefusal(ctx context.Context, err error) error {
	_, isConflict := errors.AsType[*workstation.ConflictError](err)
	if isConflict || errors.Is(err, workstation.ErrStudyEnded) || ctx.Err() != nil {
		return err
	}
	message, level := "the agent cannot continue", slog.LevelError
	retryDelay := refusalRetryDelay
	if _, isRefusal := errors.AsType[*workstation.OutcomeError](err); isRefusal {
		message = "validators refuse this workstation"
		if agent.Study != "" {
			level = slog.LevelDebug // A hospital may join later or leave, and recordStudyState has logged the reason.
			retryDelay = studyRetryDelay
		}
	}
	agent.logger.Log(ctx, level, message, "error", err, "retry_delay", retryDelay)
	select {
	case <-time.After(retryDelay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

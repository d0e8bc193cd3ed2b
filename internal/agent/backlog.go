package agent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/workstation"
)

const (
	// receiptTimeout is the longest that the outcome of an ended round delays the next round.
	receiptTimeout = 2 * time.Second
	// backlogTimeout is the longest that one record of the backlog delays the others.
	backlogTimeout = 20 * time.Second
	// archiveInterval is the time between two moves of old records to the archive.
	archiveInterval = time.Hour
)

// errOtherStudy reports that a round that the agent has missed is not of its study.
var errOtherStudy = errors.New("the round is that of another study")

// backlog holds the rounds whose records are incomplete. They are completed in the background, so that no old record
// blocks a new round.
type backlog struct {
	mutex  sync.Mutex
	rounds []uint64
	// added has a buffer of one, and wakes runBacklog.
	added chan struct{}
}

func (pending *backlog) addRounds(rounds ...uint64) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	pending.rounds = append(pending.rounds, rounds...)
	select {
	case pending.added <- struct{}{}:
	default:
	}
}

func (pending *backlog) removeRound(round uint64) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	pending.rounds = slices.DeleteFunc(pending.rounds, func(other uint64) bool { return other == round })
}

// deferRound makes round the last that completeBacklog tries, so that a check that always fails blocks no other.
func (pending *backlog) deferRound(round uint64) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	otherRounds := slices.DeleteFunc(pending.rounds, func(other uint64) bool { return other == round })
	pending.rounds = slices.Insert(otherRounds, 0, round)
}

func (pending *backlog) listRounds() []uint64 {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	return slices.Clone(pending.rounds)
}

// runBacklog completes records until ctx ends or the disk fails. Once finished is closed, it makes one more pass.
// It also archives old records, because no other goroutine rewrites those.
func (agent *agent) runBacklog(ctx context.Context, finished <-chan struct{}) error {
	var archivedAt time.Time
	for {
		if time.Since(archivedAt) >= archiveInterval {
			archivedAt = time.Now()
			err := agent.Directory.archiveRecords(ctx, agent.backlog.listRounds())
			if ctx.Err() == nil {
				agent.recordTaskResult(host.TaskRecordArchive, err)
			}
		}
		select {
		case <-agent.backlog.added:
		case <-time.After(agent.getBacklogDelay()):
		case <-finished:
			if err := agent.queueLastRound(); err != nil {
				return err
			}
			return agent.completeBacklog(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := agent.queueMissedRound(); err != nil {
			return err
		}
		if err := agent.completeBacklog(ctx); err != nil {
			return err
		}
	}
}

func (agent *agent) completeBacklog(ctx context.Context) error {
	for _, round := range slices.Backward(agent.backlog.listRounds()) {
		record, err := agent.Directory.loadRecord(round, nil)
		// An operator may delete old records.
		isComplete := errors.Is(err, fs.ErrNotExist) || err == nil && record.Result != nil
		if err == nil && !isComplete {
			isMissed, startedAt := record.IsMissed, time.Now()
			if isMissed && !agent.missed.isCheckDue() {
				continue
			}
			isComplete, err = agent.completeRecord(ctx, record, backlogTimeout)
			if isMissed {
				agent.missed.delayNextCheck(record.Result, time.Since(startedAt))
				agent.backlog.deferRound(round)
			}
		}
		if isComplete {
			agent.backlog.removeRound(round)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// completeRecord saves record if the ledger gives its result and outcome within timeout. Its error is that of the disk.
func (agent *agent) completeRecord(ctx context.Context, record *Record, timeout time.Duration) (bool, error) {
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := agent.resolveRecord(requestContext, record); errors.Is(err, errOtherStudy) {
		return true, durable.RemoveFile(agent.Directory.getRecordPath(record.Round))
	} else if err != nil {
		if ctx.Err() == nil {
			agent.logger.Info("the record is incomplete, and will be retried", "round", record.Round, "error", err)
		}
		return false, nil
	}
	result := record.Result
	agent.logger.Info("round ended", "round", record.Round, "outcome", record.Outcome, "published", result.IsPublished,
		"contribution_count", result.ContributionCount, "dropout_count", result.DropoutCount)
	err := agent.Directory.saveRecord(record)
	return err == nil, err
}

// resolveRecord asks the ledger for the result and the outcome, as far as record lacks them.
func (agent *agent) resolveRecord(ctx context.Context, record *Record) (err error) {
	if record.isDamaged {
		record.LedgerID = agent.ledgerID
		record.Reason = "the record was damaged, and has been fetched from the ledger"
		// The next start may resume from this record.
		record.UncheckedRounds = agent.missed.listIntervals()
		record.PendingRounds = slices.DeleteFunc(agent.backlog.listRounds(),
			func(round uint64) bool { return round >= record.Round })
	}
	if record.Result == nil {
		record.Result, err = agent.client.WaitForResult(ctx, record.Round)
	}
	if err != nil || record.Outcome != workstation.OutcomeUnknown {
		return err
	}
	record.Study = agent.Study
	record.OtherRoundCount = record.Result.OtherRoundCount
	if record.IsMissed {
		studyID, err := agent.client.GetStudyID(ctx)
		if err != nil || studyID != record.Result.StudyID {
			return cmp.Or(err, errOtherStudy)
		}
		agent.missed.removeRounds(record.getStudyRoundBefore()+1, record.Round-1)
	}
	receipt, err := agent.client.GetReceipt(ctx, record.Round)
	record.Outcome = workstation.GetOutcome(err)
	switch record.Outcome {
	case workstation.OutcomeUnknown:
		return err
	case workstation.OutcomeFinalized:
		record.Receipt = receipt
		if record.IsMissed {
			record.Reason = "the record was missing, and has been fetched from the ledger"
		}
	default:
		if record.IsMissed {
			record.Outcome = OutcomeAbsent
		} else if !record.isDamaged {
			record.Reason = "the submission was interrupted before the update was finalized"
		}
	}
	record.IsMissed = false
	return nil
}

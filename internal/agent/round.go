package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/workstation"
)

// Metadata keys under which a trained file may report its number of training samples and the version of its data.
const (
	SampleCountKey = model.SampleCountKey
	dataVersionKey = "fedledger.data_version"
)

var (
	errRoundEnded = errors.New("the round ended")
	// errRoundPostponed ends a round that leaves its task, and the trainer's result, to a later one.
	errRoundPostponed = fmt.Errorf("%w for a governance change", errRoundEnded)
	errRunTimeout     = errors.New("the timeout of a run without a sample count passed")
	// errOutcomeUnknown reports a round that ended during the submission, which it may or may not have credited.
	errOutcomeUnknown = errors.New("the round ended before the receipt arrived")
)

// participation is the agent's work in one round.
type participation struct {
	*agent
	round  *workstation.Round
	record *Record
	// earlierRecord is what an earlier process has recorded of this round, or nil.
	earlierRecord *Record
	startedAt     time.Time
	// agentContext ends when the agent stops.
	agentContext context.Context
	// roundContext ends with the certified result. One validator's deadline could be false, or move in an outage.
	roundContext context.Context
	// uploadDeadline is that of the round's task.
	uploadDeadline atomic.Pointer[time.Time]
	// weightCap and hasFrozenWeights may be read once waitForRoster has returned.
	weightCap        uint64
	hasFrozenWeights bool
	// checkedInCount is the sample count of the check-in, or 0 before one has started.
	checkedInCount    uint32
	hasStartedTrainer bool
	// restoredCount is the sample count of an earlier process's check-in for the held update, or 0.
	restoredCount uint32
	// releaseTrainer lets the trainer of another study run.
	releaseTrainer func()
	// advanceResult is the file of an advanceRun, or nil.
	advanceResult []byte
	// trained is the file that was masked.
	trained []byte
	use     resultUse
	// isStored is closed once trained is on the disk. It is nil if that is not needed.
	isStored chan struct{}
	// isFileRefused reports a failure whose reason may quote the trained file.
	isFileRefused bool
}

// runRound returns once round has ended, and its record is complete or in the backlog.
func (agent *agent) runRound(ctx context.Context, round *workstation.Round, earlierRecord *Record) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	roundContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var result *workstation.Result
	workers.Go(func() {
		// It fails only if roundContext has ended, or if the ledger has lost the round.
		var err error
		result, err = agent.waitForResult(roundContext, round.GetNumber())
		if err == nil {
			err = errRoundEnded
			if isPostponed(result) {
				err = errRoundPostponed
			}
		}
		cancel(err)
	})

	gap := findGap(agent.lastRecordedRound, round.GetPreviousRound()+1)
	uncheckedRounds := append(agent.missed.listIntervals(), gap...)
	// After a start or a gap, a process whose records are lost may have taken part in this round.
	mayBeCredited := !round.IsPaused() && (!agent.hasRunRound || gap != nil)
	agent.hasRunRound = true
	record := &Record{
		Version: recordVersion, LedgerID: agent.ledgerID, Round: round.GetNumber(), Study: agent.Study,
		Outcome: workstation.OutcomeUnknown, ReportedSampleCount: agent.reportedSampleCount,
		PendingRounds: agent.backlog.listRounds(), PreviousRound: agent.lastRecordedRound,
		UncheckedRounds: uncheckedRounds, OtherRoundCount: round.GetNumber() - round.GetPreviousRound() - 1,
		RunDuration: agent.getRunDuration(round.Task),
	}
	if round.GetTaskNumber() != record.Round {
		record.TaskNumber = round.GetTaskNumber()
	}
	agent.minTaskNumber = record.Round + 1
	if earlierRecord != nil {
		record.PreviousRound = earlierRecord.PreviousRound
	}
	agent.lastRecordedRound = record.Round
	work := &participation{
		agent: agent, round: round, record: record, earlierRecord: earlierRecord, startedAt: time.Now(),
		agentContext: ctx, roundContext: roundContext, releaseTrainer: func() {},
		use: resultUse{task: record.getTaskNumber(), round: record.Round},
	}
	if agent.advance != nil {
		agent.advance.use = &work.use
	}
	err := work.contribute()
	work.waitForStoredUpdate(nil)
	work.releaseTrainer()
	failure, isFinal := errors.AsType[*workstation.OutcomeError](err)
	switch {
	case err == nil:
		record.Outcome = workstation.OutcomeFinalized
	case ctx.Err() != nil:
		return err
	case errors.Is(err, errOutcomeUnknown):
		defer agent.stopAdvanceRun(errRoundEnded) // The trainer first needs the completed record.
		return work.finishRound(ctx, result, gap)
	case (isFinal || errors.Is(err, errRoundEnded)) && work.isEarlierRecordValid():
		agent.logger.Warn("cannot contribute to the round that the restart interrupted", "error", err)
		*record = *earlierRecord
		record.LedgerID = agent.ledgerID
		record.ReportedSampleCount = agent.reportedSampleCount
		record.UncheckedRounds = uncheckedRounds
		record.PendingRounds = agent.backlog.listRounds()
		err = nil
	case isFinal:
		record.Outcome, record.Reason = failure.Outcome, failure.Reason
	case errors.Is(err, errRoundEnded) && !result.IsAborted():
		record.Outcome, record.Reason = workstation.OutcomeLate, err.Error()
	case errors.Is(err, errRoundEnded):
		record.Outcome, record.Reason = workstation.OutcomeRoundAborted, fmt.Sprintf("%v: %s", err, result.AbortReason)
	default:
		return err
	}
	if err != nil {
		agent.logger.Warn("no contribution", "round", record.Round, "outcome", record.Outcome, "reason", record.Reason)
		work.startFailureReport(ctx, *record)
	}
	if mayBeCredited && record.Outcome == OutcomeAbsent {
		record.Outcome, record.IsMissed = workstation.OutcomeUnknown, true
	}
	if err := agent.Directory.saveRecord(record); err != nil {
		return err
	}
	if record.Outcome == workstation.OutcomeRoundAborted && round.GetTrainingTime() > 0 {
		workers.Wait()
	}
	if !errors.Is(context.Cause(roundContext), errRoundPostponed) || work.trained != nil {
		agent.stopAdvanceRun(errRoundEnded)
	} else if agent.advance != nil {
		agent.advance.use = nil
	}
	work.reportOutcome()
	if work.hasStartedTrainer && work.checkedInCount == 0 {
		work.startRoundTimer()
	}
	workers.Wait()
	if result == nil {
		return context.Cause(ctx)
	}
	return work.finishRound(ctx, result, gap)
}

// reportOutcome leaves the trainer waiting if a later round takes its result.
func (work *participation) reportOutcome() {
	if work.advance == nil {
		work.trainer.reportOutcome(work.use)
	}
}

// finishRound completes the record, which is on the disk, or leaves that to the backlog. missed is the gap before it.
func (work *participation) finishRound(ctx context.Context, result *workstation.Result, missed []RoundInterval) error {
	agent, record := work.agent, work.record
	defer work.reportOutcome()
	if result != nil {
		if isPostponed(result) && work.round.GetTrainingTime() > 0 {
			agent.minTaskNumber = record.getTaskNumber()
		}
		defer work.updateHeldUpdate(result)
	}
	if record.IsMissed {
		missed = append(missed, RoundInterval{record.Round, record.Round})
	}
	agent.missed.scheduleChecks(result, missed)
	if len(agent.missed.listIntervals()) > 0 {
		agent.backlog.addRounds() // It wakes runBacklog.
	}
	if record.IsMissed {
		return nil
	}
	record.Result = result
	isComplete, err := agent.completeRecord(ctx, record, receiptTimeout)
	if !isComplete {
		agent.backlog.addRounds(record.Round)
	}
	return err
}

// contribute sets the record's receipt. Its error is an *OutcomeError or errOutcomeUnknown or wraps errRoundEnded,
// unless the agent is stopping or the disk has failed.
func (work *participation) contribute() error {
	work.restoreHeldCheckIn()
	switch refusal := work.checkTask(work.round.Task); {
	case refusal != nil:
		work.reportSpentBudget()
		return work.newFailure(workstation.OutcomeRefused, refusal.Error())
	case work.round.IsHalted():
		// The task outlasts the halt, and so does a result that was trained in advance.
		work.recordStudyState(stateHalted)
		<-work.roundContext.Done()
		return context.Cause(work.roundContext)
	case work.round.IsPaused():
		return work.newFailure(OutcomeAbsent, "the consortium has paused training")
	case !work.round.WasCheckInOpen() && work.restoredCount == 0:
		return work.newFailure(OutcomeAbsent, "the roster was sealed before the agent saw the round")
	}
	var hasReturned bool
	if work.advance != nil {
		if err := work.takeAdvanceResult(); err != nil {
			return err
		}
	} else if work.held == nil {
		var err error
		hasReturned, work.releaseTrainer, err = work.reserveTrainer(work.roundContext, work.round)
		if err != nil {
			return work.newFailure(OutcomeAbsent, err.Error())
		}
	}
	update, err := work.prepareUpdate(hasReturned || work.earlierRecord != nil)
	if errors.Is(err, workstation.ErrAlreadyCredited) || errors.Is(err, workstation.ErrReceiptDenied) {
		<-work.roundContext.Done() // The check-in was refused, but an earlier process has or may have the credit.
		return errOutcomeUnknown
	}
	if err != nil {
		return err
	}
	defer update.Release()
	work.record.Receipt, err = work.submitUpdate(update)
	if workstation.GetOutcome(err) == workstation.OutcomeUnknown {
		<-work.roundContext.Done() // Validators deny a revoked workstation its receipt before it sees the result.
		return errOutcomeUnknown
	}
	return err
}

// prepareUpdate checks in while the trainer works or, if the sample count is not yet known, after it. For a
// trainer or agent that hasReturned in the middle of the round, it checks in first: if the check-in is refused, a run
// would only make the trainer late for the next round too.
func (work *participation) prepareUpdate(hasReturned bool) (*workstation.Update, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(work.roundContext)
	defer cancel(nil)
	checkedIn := make(chan struct{})
	startCheckIn := func() {
		work.checkedInCount = cmp.Or(work.restoredCount, min(work.getSampleCount(), work.round.GetMaxSampleCount()))
		if work.restoredCount == 0 {
			work.storeHeldCheckIn()
		}
		if err := work.Directory.saveRecord(work.record); err != nil {
			cancel(err)
			return
		}
		workers.Go(func() {
			// A failed trainer does not cancel the check-in, which might then be finalized or not.
			err := work.round.CheckIn(work.roundContext, work.checkedInCount)
			if err == nil {
				close(checkedIn)
				err = work.waitForRoster(ctx)
			}
			if err != nil {
				cancel(err)
			}
		})
	}

	isCountUsable := work.getSampleCount() > 0
	isCountConfigured := isCountUsable && work.reportedSampleCount == 0
	if isCountUsable {
		startCheckIn()
	}
	if isCountUsable && hasReturned {
		select {
		case <-checkedIn:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w before the check-in was finalized", context.Cause(ctx))
		}
	}
	trained, err := work.trainModel(ctx)
	work.releaseTrainer()
	if err != nil {
		return nil, err
	}
	switch {
	case work.getSampleCount() == 0:
		return nil, work.newFailure(workstation.OutcomeRefused,
			fmt.Sprintf("the sample count is unknown: set sample_count in config.toml, or %q in the trained file's "+
				"metadata", SampleCountKey))
	case !isCountUsable && ctx.Err() != nil:
		return nil, fmt.Errorf("%w before the check-in, which follows the first run if config.toml has no "+
			"sample_count", context.Cause(ctx))
	case !isCountUsable:
		startCheckIn()
	}
	workers.Wait()
	switch {
	case ctx.Err() != nil && work.uploadDeadline.Load() != nil:
		return nil, fmt.Errorf("%w as the trainer returned its model; stop training at the task's deadline",
			context.Cause(ctx))
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w before the roster arrived", context.Cause(ctx))
	case isCountConfigured && work.wouldFreezeWrongWeight():
		return nil, work.newFailure(workstation.OutcomeRefused, fmt.Sprintf("the round would fix the cohort's weight "+
			"at the %d samples of config.toml, but the trainer reports %d; the next round uses those",
			work.checkedInCount, work.reportedSampleCount))
	}
	work.recordCountDifference()
	work.startStoringUpdate(trained)
	update, err := work.maskUpdate(trained)
	work.isFileRefused = err != nil
	if err == nil {
		work.record.Clipping = update.GetClipping()
		work.record.WeightCap = work.weightCap
		work.recordBudget()
		work.trained = trained
		work.use.isSubmitted = work.held == nil
		work.reportLosses(trained)
	}
	return update, err
}

func (work *participation) waitForRoster(ctx context.Context) error {
	roster, err := work.round.WaitForRoster(ctx)
	if err == nil {
		work.uploadDeadline.Store(&roster.Deadline)
		work.weightCap = roster.WeightCap
		work.hasFrozenWeights = roster.HasFrozenWeights
	}
	return err
}

// trainModel returns the trainer's file and notes the sample count that it reports.
func (work *participation) trainModel(ctx context.Context) ([]byte, error) {
	finished := work.advanceResult
	if work.held != nil {
		finished = work.held.trained
	}
	if finished != nil {
		_, err := work.round.GetModel(ctx) // Mask needs it.
		return finished, describeDownloadFailure(ctx, "model", err)
	}
	submitTimeout, roundPeriod := work.round.GetSchedule()
	deadline := estimateTaskDeadline(time.Now(), work.round.GetPeriodEnd(), submitTimeout, roundPeriod)
	deadline = subtractCutoffLead(time.Now(), deadline, work.round.GetCutoffLead(), submitTimeout)
	task, err := work.prepareTask(ctx, work.round.Task)
	if err != nil {
		return nil, err
	}
	task.deadline = deadline
	task.isLast = work.record.Round >= work.getLastRound()
	task.uploadDeadline = &work.uploadDeadline
	trained, err := work.runTrainer(ctx, task)
	if err != nil {
		return nil, err
	}
	return trained, work.adoptSampleCount(trained)
}

// adoptSampleCount notes the count that trained reports, if any.
func (work *participation) adoptSampleCount(trained []byte) error {
	sampleCount, _, err := readMetadata(trained)
	if err != nil {
		work.isFileRefused = true
		return work.newFailure(workstation.OutcomeRefused, "trained model: "+err.Error())
	}
	work.reportedSampleCount = cmp.Or(sampleCount, work.reportedSampleCount)
	work.record.ReportedSampleCount = work.reportedSampleCount
	return nil
}

// maskUpdate masks trained, with the code and the data that its contribution signs.
func (work *participation) maskUpdate(trained []byte) (*workstation.Update, error) {
	_, dataVersion, _ := readMetadata(trained) // adoptSampleCount has accepted the file.
	err := work.round.SetProvenance(work.AllowedTrainer != "", cmp.Or(dataVersion, work.getDataVersion()))
	if err != nil {
		return nil, work.newFailure(workstation.OutcomeRefused, err.Error())
	}
	return work.round.Mask(trained)
}

// runTrainer ends the run with ctx if the sample count is known. Otherwise the run gets the duration of a whole round,
// however soon or late this one ends: without its count, the workstation could not check in for any later round.
// That timeout doubles with each overrun, because a first run may build a cache that makes the later ones fit.
func (work *participation) runTrainer(ctx context.Context, task task) ([]byte, error) {
	if work.getSampleCount() == 0 {
		timeout := (work.round.GetCheckInTimeout() + max(work.round.GetSchedule())) << work.overrunCount
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(work.agentContext, timeout, errRunTimeout)
		defer cancel()
	}
	work.hasStartedTrainer = true
	startedAt := time.Now()
	trained, err := work.trainer.train(ctx, task)
	switch cause := context.Cause(ctx); {
	case err == nil:
		work.overrunCount = 0
		return trained, nil
	case errors.Is(cause, errRoundEnded):
		return nil, work.recordOverrun(cause, err, time.Since(startedAt))
	case errors.Is(cause, errRunTimeout):
		overrun := work.recordOverrun(cause, err, time.Since(startedAt))
		return nil, work.newFailure(workstation.OutcomeLate, overrun.Error())
	case cause != nil:
		return nil, fmt.Errorf("%w before the trainer returned a model", cause)
	}
	return nil, work.describeTrainerFailure(err)
}

func (work *participation) describeTrainerFailure(err error) error {
	if errors.Is(err, errFileTooLarge) {
		return work.newFailure(workstation.OutcomeRefused, "trained model: "+err.Error())
	}
	return work.newFailure(OutcomeTrainerFailed, err.Error())
}

// readMetadata returns what trained reports, or zero values.
func readMetadata(trained []byte) (sampleCount uint32, dataVersion string, err error) {
	sampleCount, metadata, err := model.ReadSampleCount(trained)
	return sampleCount, metadata[dataVersionKey], err
}

func (work *participation) newFailure(outcome workstation.Outcome, reason string) error {
	return &workstation.OutcomeError{Outcome: outcome, Round: work.record.Round, Reason: reason}
}

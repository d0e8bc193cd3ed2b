package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/workstation"
)

// repeatedReceiptTimeout delays the check-in of a repetition while the credit in the repeated round is unknown.
const repeatedReceiptTimeout = 5 * time.Second

// heldUpdate is a trained file that was credited in a repeated round. Its trainer knows it as finalized, and may have
// advanced a schedule or used up one-time data, so the agent submits the file again in place of a new run.
type heldUpdate struct {
	// Round is the last one that has masked the file, and StudyValues are those of the trainer's task.
	Round       uint64   `json:"round"`
	StudyValues []string `json:"study_values"`
	// WasRepeated is set if a round before Round has credited the file.
	WasRepeated bool `json:"was_repeated,omitempty"`

	trained []byte
}

var errNoTimeInRepetition = errors.New("the round repeats one that has no update of this workstation, and leaves no " +
	"time to train")

// findRepetitionTime returns the time that a new run gets if source is a repetition, which is due at once, and else 0.
// It fails unless a whole run fits into check-in, because a trainer that stops at its deadline would dilute the mean.
func (agent *agent) findRepetitionTime(ctx context.Context, source *workstation.Task) (time.Duration, error) {
	trainingTime := source.GetTrainingTime()
	if time.Until(source.GetDueTime()) > min(time.Second, trainingTime/2) || source.GetTaskNumber() <= 1 {
		return 0, nil
	}
	result, err := agent.waitForResult(ctx, source.GetTaskNumber()-1)
	if err != nil || !result.IsRepeated {
		return 0, err
	}
	if studyID, err := agent.client.GetStudyID(ctx); err != nil || studyID != result.StudyID {
		return 0, err
	}
	available := min(trainingTime, source.GetCheckInTimeout()*3/4)
	if cmp.Or(agent.getRunDuration(source), trainingTime) > available {
		return 0, errNoTimeInRepetition
	}
	return available, nil
}

// listStudyValues ends with the version of the data.
func (agent *agent) listStudyValues(source *workstation.Task) (values []string) {
	for _, field := range listStudyFields(source) {
		values = append(values, field.value)
	}
	return append(values, source.GetTrainerDigest(), agent.AllowedTrainer, agent.DataVersion)
}

// canSubmitHeldUpdate ignores a change of the configuration, the metrics or the data's version. Without a repetition,
// the round would have applied the update despite those.
func (agent *agent) canSubmitHeldUpdate(source *workstation.Task) bool {
	held, current := agent.held.StudyValues, agent.listStudyValues(source)
	if len(held) != len(current) {
		return false
	}
	for index, field := range listStudyFields(source) {
		if field.variable == "FEDLEDGER_CONFIGURATION" || field.variable == "FEDLEDGER_METRICS" {
			current[index] = held[index]
		}
	}
	return slices.Equal(held[:len(held)-1], current[:len(current)-1])
}

// getDataVersion returns the configured label of the data on which the round's update was trained.
func (work *participation) getDataVersion() string {
	if work.held != nil {
		return work.held.StudyValues[len(work.held.StudyValues)-1]
	}
	return work.DataVersion
}

// startStoringUpdate writes trained to the disk if the round can be repeated. waitForStoredUpdate must follow.
func (work *participation) startStoringUpdate(trained []byte) {
	if !work.round.CanBeRepeated() {
		return
	}
	work.stored = nil
	held := &heldUpdate{work.record.Round, work.listStudyValues(work.round.Task), work.held != nil, trained}
	held.StudyValues[len(held.StudyValues)-1] = work.getDataVersion()
	work.isStored = make(chan struct{})
	go func() {
		defer close(work.isStored)
		work.saveHeldUpdate(held)
	}()
}

// waitForStoredUpdate returns once startStoringUpdate has finished, or timeout fires.
func (work *participation) waitForStoredUpdate(timeout <-chan time.Time) {
	if work.isStored != nil {
		select {
		case <-work.isStored:
		case <-timeout:
		}
	}
}

// submitUpdate first lets the update reach the disk, so that no crash separates a credit from its file. A slow disk
// gets only a part of the time for uploads, because it must not cost the credit.
func (work *participation) submitUpdate(update *workstation.Update) (*workstation.Receipt, error) {
	const storageTimeDivisor = 4
	timer := time.NewTimer(time.Until(*work.uploadDeadline.Load()) / storageTimeDivisor)
	defer timer.Stop()
	work.waitForStoredUpdate(timer.C)
	return update.Submit(work.roundContext)
}

// resolveStoredUpdate holds the update that an earlier process has stored, if that process would still hold it. A
// trainer that was not told of a credit handles the loss itself, so a second submission could double its data.
func (agent *agent) resolveStoredUpdate(ctx context.Context) {
	stored := agent.stored
	result, err := agent.waitForResult(ctx, stored.Round)
	isHeld := err == nil && (stored.WasRepeated && result.IsAborted() ||
		result.IsRepeated && agent.mayBeCredited(ctx, stored.Round))
	if ctx.Err() != nil {
		return
	}
	agent.stored = nil
	if isHeld {
		agent.held = stored
	} else {
		agent.removeHeldUpdate()
	}
}

// restoreLastRound repeats the extension of Options.LastRound with which an earlier process has entered a repetition.
func (agent *agent) restoreLastRound(lastRecord *Record) {
	stored := agent.stored
	if stored != nil && agent.LastRound != 0 && (stored.WasRepeated || stored.Round < lastRecord.Round) {
		agent.LastRound = max(agent.LastRound, lastRecord.Round)
	}
}

// extendLastRound keeps a restarted agent from exiting before the repetition of its last round.
func (agent *agent) extendLastRound(ctx context.Context) {
	if agent.lastRecordedRound < agent.getLastRound() {
		return
	}
	if agent.stored != nil {
		agent.resolveStoredUpdate(ctx)
	}
	if agent.held != nil {
		agent.LastRound = agent.lastRecordedRound + 1
	}
}

// mayBeCredited also holds if the ledger gives no answer in time. The trainer then knows the outcome as unknown, and so
// must not send its data again.
func (agent *agent) mayBeCredited(ctx context.Context, round uint64) bool {
	if record, err := agent.Directory.loadRecord(round, nil); err == nil && record.Receipt != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, repeatedReceiptTimeout)
	defer cancel()
	_, err := agent.client.GetReceipt(ctx, round)
	return err == nil || workstation.GetOutcome(err) == workstation.OutcomeUnknown
}

// dropOutdatedUpdate keeps the held update only if source has the same model and trainer.
func (agent *agent) dropOutdatedUpdate(ctx context.Context, source *workstation.Task) {
	if source.GetTaskNumber() == 0 {
		return
	}
	if agent.stored != nil && agent.stored.Round < source.GetTaskNumber() {
		agent.resolveStoredUpdate(ctx)
	}
	if agent.stored != nil && agent.stored.WasRepeated { // An earlier process has masked it for this repetition.
		agent.held, agent.stored = agent.stored, nil
	}
	if agent.held == nil || agent.canSubmitHeldUpdate(source) {
		return
	}
	// The repetition of an earlier process can end before this one enters it.
	if round := agent.held.Round; round < source.GetTaskNumber() {
		result, err := agent.waitForResult(ctx, round)
		if err == nil && result.IsModelApplied && agent.mayBeCredited(ctx, round) {
			agent.held = nil
			agent.removeHeldUpdate()
			return
		}
	}
	agent.dropUnappliedUpdate("the model or the trainer has changed")
}

func (agent *agent) dropUnappliedUpdate(reason string) {
	agent.logger.Warn("the update of a repeated round was never applied", "round", agent.held.Round, "reason", reason)
	agent.held = nil
	agent.removeHeldUpdate()
}

// updateHeldUpdate follows the result of the round. A repeated round does not count toward Options.LastRound.
func (work *participation) updateHeldUpdate(result *workstation.Result) {
	work.reportInexactTensors(result)
	work.removeHeldCheckIn()
	switch {
	case work.held == nil && result.IsRepeated:
		// A repeated round ends at the close of the uploads, so its result can arrive before the receipt.
		isUnknown := work.record.Outcome == workstation.OutcomeUnknown
		if work.trained != nil &&
			(work.record.Receipt != nil || isUnknown && work.mayBeCredited(work.agentContext, result.Round)) {
			work.held = &heldUpdate{work.record.Round, work.listStudyValues(work.round.Task), true, work.trained}
			work.logger.Info("the round is repeated with new limits and the same update", "round", result.Round)
		}
	case work.held == nil || result.IsAborted():
	case work.record.Receipt != nil && result.IsModelApplied:
		work.held = nil
	default:
		work.dropUnappliedUpdate("the next published round did not apply it")
	}
	if work.stored != nil && work.stored.Round == result.Round {
		work.resolveStoredUpdate(work.agentContext)
	} else if work.held == nil && work.isStored != nil {
		work.removeHeldUpdate()
	}
	if result.IsRepeated && work.LastRound != 0 && (work.held != nil || result.Round < work.LastRound) {
		work.LastRound++
	}
}

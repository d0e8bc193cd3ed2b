package agent

import (
	"context"
	"slices"

	"tavora.example/fedledger/workstation"
)

// heldUpdate is a trained file that was credited in a repeated round. Its trainer knows it as finalized, and may have
// advanced a schedule or used up one-time data, so the agent submits the file again in place of a new run.
type heldUpdate struct {
	// Round is the one that has credited the file, and StudyValues are those of the trainer's task.
	Round       uint64   `json:"round"`
	StudyValues []string `json:"study_values"`
	// IsResultUnknown is set if the agent has stopped before the end of Round, which may not have been repeated.
	IsResultUnknown bool `json:"result_unknown"`

	trained []byte
}

func (agent *agent) listStudyValues(source *workstation.Task) (values []string) {
	for _, field := range listStudyFields(source) {
		values = append(values, field.value)
	}
	return append(values, source.GetTrainerDigest(), agent.AllowedTrainer, agent.DataVersion)
}

// holdCreditedUpdate does nothing without a receipt. A trainer that was not told of a credit handles the loss itself,
// so a second submission could double its data.
func (work *participation) holdCreditedUpdate(isResultUnknown bool) {
	if work.record.Receipt != nil && work.trained != nil {
		work.held = &heldUpdate{work.record.Round, work.listStudyValues(work.round.Task), isResultUnknown, work.trained}
	}
}

// dropOutdatedUpdate keeps the held update only if source has the same values, so no proposal has changed them.
func (agent *agent) dropOutdatedUpdate(ctx context.Context, source *workstation.Task) {
	held := agent.held
	if held == nil || source.GetTaskNumber() == 0 {
		return
	}
	isSameTask := slices.Equal(held.StudyValues, agent.listStudyValues(source))
	switch {
	case held.IsResultUnknown && isSameTask && held.Round < source.GetTaskNumber():
		result, err := agent.client.WaitForResult(ctx, held.Round)
		if err == nil && result.IsRepeated {
			held.IsResultUnknown = false
		} else if ctx.Err() == nil {
			agent.held = nil
		}
	case held.IsResultUnknown:
		agent.held = nil
	case !isSameTask:
		agent.dropUnappliedUpdate("the model or its configuration has changed")
	}
}

func (agent *agent) dropUnappliedUpdate(reason string) {
	agent.logger.Warn("the update of a repeated round was never applied", "round", agent.held.Round, "reason", reason)
	agent.held = nil
}

// updateHeldUpdate follows the result of the round. A repeated round does not count toward Options.LastRound.
func (work *participation) updateHeldUpdate(result *workstation.Result) {
	switch {
	case work.held == nil && result.IsRepeated:
		if work.holdCreditedUpdate(false); work.held != nil {
			work.logger.Info("the round is repeated with larger norm limits and the same update", "round", result.Round)
		}
	case work.held == nil || result.IsAborted():
	case work.record.Receipt != nil && result.IsModelApplied:
		work.held = nil
	default:
		work.dropUnappliedUpdate("the next published round did not apply it")
	}
	if result.IsRepeated && work.LastRound != 0 && (work.held != nil || result.Round < work.LastRound) {
		work.LastRound++
	}
}

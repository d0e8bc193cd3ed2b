package agent

import (
	"slices"

	"tavora.example/fedledger/workstation"
)

// heldUpdate is a trained file that was credited in a repeated round. Its trainer knows it as finalized, and may have
// advanced a schedule or used up one-time data, so the agent submits the file again in place of a new run.
type heldUpdate struct {
	trained []byte
	// round and studyFields are those of the trainer's task.
	round       uint64
	studyFields []taskField
}

// dropOutdatedUpdate keeps the held update only if round has the same task, so a proposal has changed nothing of it.
func (agent *agent) dropOutdatedUpdate(round *workstation.Round) {
	if agent.held != nil && !slices.Equal(agent.held.studyFields, listStudyFields(round)) {
		agent.dropUnappliedUpdate("the model or its configuration has changed")
	}
}

func (agent *agent) dropUnappliedUpdate(reason string) {
	agent.logger.Warn("the update of a repeated round was never applied", "round", agent.held.round, "reason", reason)
	agent.held = nil
}

// updateHeldUpdate follows the result of the round. A repeated round does not count toward Options.LastRound.
func (work *participation) updateHeldUpdate(result *workstation.Result) {
	// A trainer that was not told of a credit handles the loss itself, so a second submission could double its data.
	isCredited := work.record.Receipt != nil
	switch {
	case work.held == nil && result.IsRepeated && isCredited && work.trained != nil:
		work.held = &heldUpdate{work.trained, result.Round, listStudyFields(work.round)}
		work.logger.Info("the round is repeated with larger norm limits and the same update", "round", result.Round)
	case work.held == nil || result.IsAborted():
	case isCredited && result.IsModelApplied:
		work.held = nil
	default:
		work.dropUnappliedUpdate("the next published round did not apply it")
	}
	if result.IsRepeated && work.LastRound != 0 && (work.held != nil || result.Round < work.LastRound) {
		work.LastRound++
	}
}

package agent

// A round waits without a timeout for its first check-in. This file ensures that agents do not all wait for its end.

import (
	"context"
	"time"

	"tavora.example/fedledger/workstation"
)

// resumeRound continues the round of record, which an earlier process left without a result. If check-in is still open,
// it checks in with new secrets. The ledger admits one check-in of a workstation, and the client masks only with the
// secrets of a check-in on the roster, so the secrets of either process mask at most one update.
func (agent *agent) resumeRound(ctx context.Context, record *Record) error {
	agent.interruptedRound = record.Round
	task, err := agent.waitForTask(ctx, agent.minTaskNumber)
	var round *workstation.Round
	if err == nil && task.GetTaskNumber() == record.getTaskNumber() {
		round, err = agent.waitForNextRound(ctx, task, record.Round)
	}
	if round != nil && round.GetNumber() == record.Round {
		if agent.interruptedRound != 0 && (round.WasCheckInOpen() || agent.held != nil || agent.hasRestoredResult()) {
			agent.interruptedRound = 0
			return agent.runRound(ctx, round, record)
		}
		agent.stopAdvanceRun(errRoundEnded)
		agent.minTaskNumber = record.Round + 1
	}
	agent.abandonInterruptedRound()
	return err
}

// abandonInterruptedRound leaves the record of resumeRound to the backlog.
func (agent *agent) abandonInterruptedRound() {
	if agent.interruptedRound != 0 {
		agent.backlog.addRounds(agent.interruptedRound)
		agent.interruptedRound = 0
	}
}

// isEarlierRecordValid reports whether the record of an earlier process outranks this participation's failure. An
// unknown outcome may be a credit, which only the new check-in's presence on the certified roster rules out.
func (work *participation) isEarlierRecordValid() bool {
	if work.earlierRecord == nil || work.uploadDeadline.Load() != nil && work.restoredCount == 0 {
		return false
	}
	return work.earlierRecord.Outcome == workstation.OutcomeUnknown || !work.hasStartedTrainer
}

// startRoundTimer checks in for a workstation that has neither a sample count nor an update, so that the round ends
// even if all trainers have failed. It first waits until the roster would be sealed if another workstation had checked
// in, because an admitted check-in without an update is a dropout.
func (work *participation) startRoundTimer() {
	select {
	case <-time.After(time.Until(work.startedAt.Add(2 * work.round.GetCheckInTimeout()))):
	case <-work.roundContext.Done():
		return
	}
	err := work.round.CheckIn(work.roundContext, 1)
	if err == nil {
		work.logger.Info("checked in without an update, so that the round ends", "round", work.record.Round)
	}
}

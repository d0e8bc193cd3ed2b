package fleet

import (
	"context"
	"errors"
	"maps"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/workstation"
)

const answerPollInterval = 100 * time.Millisecond

var errAnswerWithheld = errors.New("the workstation sent garbage and never answers")

// regenerateUpdate is a workstation.UpdateLoader.
func (simulated *member) regenerateUpdate(ctx context.Context, round uint64, use func([]int32)) error {
	fleet := simulated.fleet
	isGarbage := fleet.Scenario.GetWorkstationFault(int(round), simulated.Workstation) == scenario.GarbageUpdate
	if isGarbage && simulated.Hospital%2 == 1 {
		return errAnswerWithheld
	}
	return fleet.answers.borrowBuffer(ctx, answerKey{int(round), simulated.Index}, func(encoded []int32) {
		fleet.waitForCheckIns(ctx)
		// After garbage, these values give a valid proof for a false sketch.
		fleet.Scenario.FillUpdate(encoded, int(round), simulated.Index, 0)
		use(encoded)
	})
}

// waitForCheckIns starts no answer during check-ins, which have the shortest timeout. A pause of half of the submit
// timeout cannot let the answers' deadline pass.
func (fleet *Fleet) waitForCheckIns(ctx context.Context) {
	maxPause := time.Duration(fleet.Genesis.Membership.Settings.SubmitTimeout) / 2
	for ctx.Err() == nil {
		position, advancedAt := fleet.progress.GetProgress()
		if position.Phase != protocol.PhaseCheckIn || fleet.findBusyRound() == 0 || time.Since(advancedAt) > maxPause {
			return
		}
		_ = monitor.Sleep(ctx, answerPollInterval) // The loop condition checks ctx.
	}
}

// findBusyRound returns the current round, or 0 while it only waits for a deadline, and after the last one.
func (fleet *Fleet) findBusyRound() int {
	position, _ := fleet.progress.GetProgress()
	if position.Round > fleet.Scenario.RoundCount {
		return 0
	}
	isCheckedIn := int(fleet.checkInCounts[position.Round].Load()) == len(fleet.members)
	if position.Phase == protocol.PhaseCheckIn && isCheckedIn ||
		position.Phase == protocol.PhaseSubmit && fleet.submitterCount.Load() == 0 {
		return 0
	}
	return position.Round
}

// maskGarbage returns an update far above its norm budget. The library refuses such values, so they replace
// zeros after its check, and before the upload masks them.
func (current *turn) maskGarbage() (*workstation.Update, error) {
	var buffer []int32
	update, err := current.round.MaskEncoded(func(encoded []int32) { buffer = encoded })
	if err == nil {
		current.fleet.Scenario.FillGarbage(buffer, current.number, current.Index, 0)
	}
	return update, err
}

// observeAnswer is a workstation.Config.OnAnswerChange.
func (simulated *member) observeAnswer(status workstation.AnswerStatus) {
	fleet := simulated.fleet
	key := answerKey{int(status.Round), simulated.Index}
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	switch status.State {
	case workstation.AnswerOpen, workstation.AnswerOverdue:
		fleet.openAnswers[key] = true
	case workstation.AnswerReleased:
		if fleet.openAnswers[key] {
			fleet.answeredAt = time.Now()
			fleet.lastAnswerAt[key.round] = record.GetUnixSeconds(fleet.answeredAt)
		}
		delete(fleet.openAnswers, key)
	case workstation.AnswerFailed:
		delete(fleet.openAnswers, key)
	}
}

// GetLastAnswerTime returns when an answer last ended, or zero.
func (fleet *Fleet) GetLastAnswerTime() time.Time {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	return fleet.answeredAt
}

func (fleet *Fleet) countOpenAnswers() int {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	return len(fleet.openAnswers)
}

// WaitForAnswers follows Run. It waits for the answers in progress, until none has ended for finalOutcomeTimeout, and
// returns record.Part.LastAnswerAt. No workstation gets a further opening, so the last round has no answers.
func (fleet *Fleet) WaitForAnswers(ctx context.Context) map[int]float64 {
	openCount := fleet.countOpenAnswers()
	changedAt := time.Now()
	for openCount > 0 && time.Since(changedAt) < finalOutcomeTimeout && ctx.Err() == nil {
		_ = monitor.Sleep(ctx, answerPollInterval) // The loop condition checks ctx.
		if count := fleet.countOpenAnswers(); count != openCount {
			openCount = count
			changedAt = time.Now()
		}
	}
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	return maps.Clone(fleet.lastAnswerAt)
}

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
	fleet.waitForCheckIns(ctx, int(round)+1)
	return fleet.answers.borrowBuffer(ctx, answerKey{int(round), simulated.Index}, func(encoded []int32) {
		// After garbage, these values give a valid proof for a false sketch.
		fleet.Scenario.FillUpdate(encoded, int(round), simulated.Index, 0)
		use(encoded)
	})
}

// waitForCheckIns gives the check-ins of round priority on a machine that runs the whole consortium. There, the
// validators' verification of the answers can take longer than the check-in timeout.
func (fleet *Fleet) waitForCheckIns(ctx context.Context, round int) {
	for fleet.isWholeConsortium && fleet.hasPendingCheckIns(round) && ctx.Err() == nil {
		_ = monitor.Sleep(ctx, answerPollInterval) // The loop condition checks ctx.
	}
}

func (fleet *Fleet) hasPendingCheckIns(round int) bool {
	position, _ := fleet.progress.GetProgress()
	isSealed := position.Round > round || position.Round == round && position.Phase > protocol.PhaseCheckIn
	return !isSealed && round <= fleet.Scenario.RoundCount &&
		int(fleet.checkInCounts[round].Load()) < len(fleet.members)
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
			fleet.lastAnswerAt[key.round] = record.GetUnixSeconds(time.Now())
		}
		delete(fleet.openAnswers, key)
	case workstation.AnswerFailed:
		delete(fleet.openAnswers, key)
	}
}

func (fleet *Fleet) hasOpenAnswers() bool {
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	return len(fleet.openAnswers) > 0
}

// WaitForAnswers follows Run. It waits for the answers in progress, for at most finalOutcomeTimeout, and returns
// record.Part.LastAnswerAt. No workstation gets a further opening, so the last round has no answers.
func (fleet *Fleet) WaitForAnswers(ctx context.Context) map[int]float64 {
	ctx, cancel := context.WithTimeout(ctx, finalOutcomeTimeout)
	defer cancel()
	for fleet.hasOpenAnswers() && ctx.Err() == nil {
		_ = monitor.Sleep(ctx, answerPollInterval) // The loop condition checks ctx.
	}
	fleet.mutex.Lock()
	defer fleet.mutex.Unlock()
	return maps.Clone(fleet.lastAnswerAt)
}

package fleet

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"time"

	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/workstation"
)

// parametersPerCore is about the share of an update with which an answer occupies one more core.
const parametersPerCore = 1 << 17

const answerPollInterval = 50 * time.Millisecond

var errAnswerWithheld = errors.New("the workstation sent garbage and never answers")

type answerKey struct{ round, workstation int }

// answerBuffers holds one buffer, allocated at its first use, for each answer that may be computed at a time.
type answerBuffers chan []int32

// newAnswerBuffers admits just enough answers to keep all cores busy. Thousands of runnable answers would take the
// cores from the next round's check-ins and uploads, which real workstations do not share.
func newAnswerBuffers(parameterCount int) answerBuffers {
	buffers := make(answerBuffers, max(4, runtime.GOMAXPROCS(0)/(1+parameterCount/parametersPerCore)))
	for range cap(buffers) {
		buffers <- nil
	}
	return buffers
}

// regenerateUpdate is a workstation.UpdateLoader.
func (simulated *member) regenerateUpdate(ctx context.Context, round uint64, use func([]int32)) error {
	fleet := simulated.fleet
	isGarbage := fleet.Scenario.GetWorkstationFault(int(round), simulated.Workstation) == scenario.GarbageUpdate
	if isGarbage && simulated.Hospital%2 == 1 {
		return errAnswerWithheld
	}
	var encoded []int32
	select {
	case encoded = <-fleet.answerBuffers:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if encoded == nil {
		encoded = make([]int32, fleet.Scenario.ParameterCount)
	}
	// After garbage, these values give a valid proof for a false sketch.
	fleet.Scenario.FillUpdate(encoded, int(round), simulated.Index, 0)
	use(encoded)
	fleet.answerBuffers <- encoded
	return nil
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

package fleet

import (
	"context"
	"runtime"
)

// parametersPerCore is about the share of an update with which an answer occupies one more core.
const parametersPerCore = 1 << 17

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
	var encoded []int32
	select {
	case encoded = <-fleet.answerBuffers:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if encoded == nil {
		encoded = make([]int32, fleet.Scenario.ParameterCount)
	}
	fleet.Scenario.FillUpdate(encoded, int(round), simulated.Index, 0)
	use(encoded)
	fleet.answerBuffers <- encoded
	return nil
}

package fleet

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
)

// parametersPerCore is about the share of an update with which an answer occupies one more core.
const parametersPerCore = 1 << 17

type answerKey struct{ round, workstation int }

func compareAnswerKeys(first, second answerKey) int {
	return cmp.Or(first.round-second.round, first.workstation-second.workstation)
}

// answerQueue lends a few buffers to the answers of a machine, so that they take neither the memory nor all the cores
// of the next round. It serves one hospital after another: a relay certifies the answers that arrive together, and
// each certificate has a fixed cost.
type answerQueue struct {
	parameterCount int
	// findBusyRound returns the round whose work has priority, or 0.
	findBusyRound func() int

	mutex   sync.Mutex
	waiting map[answerKey]chan []int32
	// freeBuffers are nil until their first use.
	freeBuffers [][]int32
	bufferCount int
}

func newAnswerQueue(parameterCount int, findBusyRound func() int) *answerQueue {
	bufferCount := max(4, runtime.GOMAXPROCS(0)/(1+parameterCount/parametersPerCore))
	return &answerQueue{
		parameterCount: parameterCount,
		findBusyRound:  findBusyRound,
		waiting:        map[answerKey]chan []int32{},
		freeBuffers:    make([][]int32, bufferCount),
		bufferCount:    bufferCount,
	}
}

// borrowBuffer calls use in the turn of key, unless ctx has ended by then.
func (queue *answerQueue) borrowBuffer(ctx context.Context, key answerKey, use func([]int32)) error {
	granted := make(chan []int32, 1)
	queue.changeState(func() { queue.waiting[key] = granted })
	buffer := <-granted
	if buffer == nil {
		buffer = make([]int32, queue.parameterCount)
	}
	defer queue.changeState(func() { queue.freeBuffers = append(queue.freeBuffers, buffer) })
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	use(buffer)
	return nil
}

func (queue *answerQueue) changeState(change func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	change()
	for len(queue.waiting) > 0 && len(queue.freeBuffers) > 0 {
		first := slices.MinFunc(slices.Collect(maps.Keys(queue.waiting)), compareAnswerKeys)
		if queue.mustYield(first) {
			return
		}
		queue.waiting[first] <- queue.freeBuffers[0]
		queue.freeBuffers = queue.freeBuffers[1:]
		delete(queue.waiting, first)
	}
}

// mustYield lends an eighth of the buffers during the work of the next round, which keeps the answers' deadline moving.
// That limit doubles with each later round, so that the answers also end if no round is ever idle.
func (queue *answerQueue) mustYield(key answerKey) bool {
	busyRound := queue.findBusyRound()
	runningCount := queue.bufferCount - len(queue.freeBuffers)
	return busyRound != 0 && runningCount>>max(0, busyRound-key.round-1) >= max(1, queue.bufferCount/8)
}

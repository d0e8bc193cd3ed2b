package gateway

import (
	"slices"
	"sync"
	"sync/atomic"

	"tavora.example/fedledger/internal/secagg/field"
)

// runningSum adds up a hospital's spooled updates as they arrive, so that sealing does not wait for the disk. It is
// open until a batch takes it. Only an open sum gains or loses updates, and only an open one has incomplete updates.
type runningSum struct {
	// The event loop changes updates and moves while the sum is open, and workers read them afterwards. The values are
	// the sum of updates once each of moves has returned, unless isCorrupt is set.
	updates   []*maskedUpdate
	moves     []func()
	isCorrupt atomic.Bool

	getValues    func() []uint32
	chunkMutexes []sync.Mutex
}

func newRunningSum(parameterCount int) *runningSum {
	return &runningSum{
		getValues:    sync.OnceValue(func() []uint32 { return field.NewAccumulator(parameterCount) }),
		chunkMutexes: make([]sync.Mutex, countChunks(parameterCount)),
	}
}

// applyChunk combines chunk with the sum's chunk at index. It does nothing if sum is nil.
func (sum *runningSum) applyChunk(index int, chunk []uint32, operation func(destination, source []uint32)) {
	if sum == nil {
		return
	}
	sum.chunkMutexes[index].Lock()
	defer sum.chunkMutexes[index].Unlock()
	operation(getChunk(sum.getValues(), index), chunk)
}

// assignSum takes update out of its open sum, if any, and puts it in target, which may be nil. It runs on the event
// loop, and returns the work on the values.
func (update *maskedUpdate) assignSum(target *runningSum) (move func()) {
	move = sync.OnceFunc(update.moveToAssignedSum)
	source := update.assignedSum.Swap(target)
	if source != nil {
		source.updates = slices.DeleteFunc(source.updates, func(other *maskedUpdate) bool { return other == update })
		source.moves = append(source.moves, move)
	}
	if target != nil {
		target.updates = append(target.updates, update)
		target.moves = append(target.moves, move)
	}
	return move
}

// moveToAssignedSum moves the chunks that are spooled so far. It takes the latest assignment, so the moves of one
// update may run in any order.
func (update *maskedUpdate) moveToAssignedSum() {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	source := update.includingSum
	target := update.assignedSum.Load()
	if source == target {
		return
	}
	update.includingSum = target
	for index := range update.checksums {
		err := update.useChunk(index, func(chunk []uint32) {
			source.applyChunk(index, chunk, field.SubtractVector)
			target.applyChunk(index, chunk, field.AddVector)
		})
		if err != nil {
			source.markCorrupt()
			target.markCorrupt()
			return
		}
	}
}

func (sum *runningSum) markCorrupt() {
	if sum != nil {
		sum.isCorrupt.Store(true)
	}
}

// finishMoves reports whether the values of a sum that is no longer open are usable.
func (sum *runningSum) finishMoves() bool {
	for _, move := range sum.moves {
		move()
	}
	return !sum.isCorrupt.Load()
}

// listTerms returns few terms whose signed sum is that of updates. A running sum of which most updates are needed
// replaces those, and its others are subtracted.
func listTerms(updates []*maskedUpdate) (added, subtracted []*maskedUpdate) {
	var sums []*runningSum
	updatesBySum := map[*runningSum][]*maskedUpdate{}
	for _, update := range updates {
		sum := update.assignedSum.Load()
		if updatesBySum[sum] == nil {
			sums = append(sums, sum)
		}
		updatesBySum[sum] = append(updatesBySum[sum], update)
	}
	for _, sum := range sums {
		needed := updatesBySum[sum]
		if sum == nil || 2*len(needed) <= len(sum.updates) || !sum.finishMoves() {
			added = append(added, needed...)
			continue
		}
		_, others := sum.partitionUpdates(needed)
		subtracted = append(subtracted, others...)
		added = append(added, &maskedUpdate{values: sum.getValues()})
	}
	return added, subtracted
}

// partitionUpdates splits the updates of sum into those that are in batch and the others.
func (sum *runningSum) partitionUpdates(batch []*maskedUpdate) (needed, others []*maskedUpdate) {
	for _, update := range sum.updates {
		if slices.Contains(batch, update) {
			needed = append(needed, update)
		} else {
			others = append(others, update)
		}
	}
	return needed, others
}

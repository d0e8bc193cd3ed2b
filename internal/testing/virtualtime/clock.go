// Package virtualtime holds the event queue and the host on which the ledger's tests, package nodetest and package
// simulation run validators on one goroutine.
package virtualtime

import (
	"container/heap"
	"time"
)

// Clock runs events in order of time, and those of equal time in order of creation. The zero value is ready for use.
type Clock struct {
	// Elapsed is the virtual time since the start. Only Clock modifies it.
	Elapsed time.Duration
	// EventCount is the number of events that have run.
	EventCount int

	events       eventHeap
	createdCount int
}

// RunAfter schedules run. A negative delay counts as 0.
func (clock *Clock) RunAfter(delay time.Duration, run func()) {
	clock.createdCount++
	heap.Push(&clock.events, &event{at: clock.Elapsed + max(0, delay), sequence: clock.createdCount, run: run})
}

// RunNextEvent advances the time to the earliest event, which must exist, and runs it.
func (clock *Clock) RunNextEvent() {
	next := heap.Pop(&clock.events).(*event)
	clock.Elapsed = next.at
	clock.EventCount++
	next.run()
}

// RunUntil runs events until isReached returns true or timeout has passed, and reports which of the two happened.
func (clock *Clock) RunUntil(timeout time.Duration, isReached func() bool) (wasReached bool) {
	deadline := clock.Elapsed + timeout
	for !isReached() {
		if len(clock.events) == 0 || clock.events[0].at > deadline {
			clock.Elapsed = deadline
			return false
		}
		clock.RunNextEvent()
	}
	return true
}

// RunFor advances the time by duration.
func (clock *Clock) RunFor(duration time.Duration) {
	clock.RunUntil(duration, func() bool { return false })
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (events eventHeap) Len() int { return len(events) }

func (events eventHeap) Less(left, right int) bool {
	first, second := events[left], events[right]
	return first.at < second.at || first.at == second.at && first.sequence < second.sequence
}

func (events eventHeap) Swap(left, right int) {
	events[left], events[right] = events[right], events[left]
}

func (events *eventHeap) Push(value any) { *events = append(*events, value.(*event)) }

func (events *eventHeap) Pop() any {
	last := (*events)[len(*events)-1]
	*events = (*events)[:len(*events)-1]
	return last
}

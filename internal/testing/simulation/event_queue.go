package simulation

import (
	"container/heap"
	"iter"
	"time"
)

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

// eventHeap implements heap.Interface. Events of equal time run in the order of their creation.
type eventHeap []*event

func (events eventHeap) Len() int { return len(events) }

func (events eventHeap) Less(left, right int) bool {
	return events[left].at < events[right].at ||
		events[left].at == events[right].at && events[left].sequence < events[right].sequence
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

// eventQueue is the virtual clock. now counts from startTime.
type eventQueue struct {
	now                      time.Duration
	events                   eventHeap
	createdCount, eventCount int
}

func (queue *eventQueue) runAfter(delay time.Duration, run func()) {
	queue.createdCount++
	heap.Push(&queue.events, &event{queue.now + max(0, delay), queue.createdCount, run})
}

func (queue *eventQueue) runNextEvent() {
	next := heap.Pop(&queue.events).(*event)
	queue.now = next.at
	queue.eventCount++
	next.run()
}

// actor is a client that is written as sequential code. It is a coroutine, which runs only inside events.
type actor struct {
	*world
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	// waitCount identifies the current wait, so that the timer of an earlier one is ignored.
	waitCount int
}

// actorStop is the panic value that unwinds an actor at the end of a run.
type actorStop struct{}

func (world *world) startActor(run func(*actor)) {
	started := &actor{world: world}
	var stop func()
	started.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (actorStop{}) {
				panic(value)
			}
		}()
		started.yield = yield
		run(started)
	})
	world.stopActors = append(world.stopActors, stop)
	world.runAfter(0, func() { started.resume() })
}

// sleep suspends the actor until duration has passed or an event calls resume.
func (actor *actor) sleep(duration time.Duration) {
	actor.endWaitAfter(duration)
	actor.waitForResume()
}

// interruptWait ends the actor's current wait in a later event, so another actor may call it.
func (actor *actor) interruptWait() { actor.endWaitAfter(0) }

func (actor *actor) endWaitAfter(duration time.Duration) {
	waitCount := actor.waitCount
	actor.runAfter(duration, func() {
		if actor.waitCount == waitCount {
			actor.resume()
		}
	})
}

func (actor *actor) waitForResume() {
	if !actor.yield(struct{}{}) {
		panic(actorStop{})
	}
	actor.waitCount++
}

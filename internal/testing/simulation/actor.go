package simulation

import (
	"iter"
	"time"
)

// actor is a client that is written as sequential code. It is a coroutine, which runs only inside events.
type actor struct {
	*world
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	// waitCount identifies the current wait, so that the timer of an earlier one is ignored.
	waitCount int
	// hasReturned is set once the actor's function has returned, so that it has no wait to interrupt.
	hasReturned bool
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
		started.hasReturned = true
	})
	world.stopActors = append(world.stopActors, stop)
	world.RunAfter(0, func() { started.resume() })
}

// sleep suspends the actor until duration has passed or an event calls resume.
func (actor *actor) sleep(duration time.Duration) {
	actor.endWaitAfter(duration)
	actor.waitForResume()
}

// interruptWait ends the actor's current wait in a later event, so another actor may call it.
func (actor *actor) interruptWait() {
	if !actor.hasReturned {
		actor.endWaitAfter(0)
	}
}

func (actor *actor) endWaitAfter(duration time.Duration) {
	waitCount := actor.waitCount
	actor.RunAfter(duration, func() {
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

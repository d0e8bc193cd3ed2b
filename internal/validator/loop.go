package validator

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// eventClass selects a queue of the event loop. The first values equal those of wire.Lane.
type eventClass int

const (
	// classUrgent holds consensus messages, timers and completions.
	classUrgent = eventClass(wire.LaneConsensus)
	classClient = eventClass(wire.LaneCount)
	classCount  = classClient + 1

	// maxUrgentRunLength keeps a peer that floods the consensus lane from starving the other classes.
	maxUrgentRunLength = 32
	// After urgent events have kept others waiting for maxUrgentRunTime, those get a turn of half that time. Otherwise
	// a saturated loop would never reach the payloads whose absence causes the urgent work
	// (journal/late-validators.md).
	maxUrgentRunTime = 10 * time.Millisecond
)

// eventLoop implements host.Host. Its queues have no bound of their own: the transport limits the messages of each
// peer, and a client has one request in progress.
type eventLoop struct {
	ctx context.Context
	// stop ends ctx with a cause. No event starts, and no message is sent, afterwards.
	stop       context.CancelCauseFunc
	send       func(to identity.PublicKey, message wire.Message)
	mesh       *transport.Mesh
	goroutines sync.WaitGroup
	nonEmpty   chan struct{}

	mutex           sync.Mutex
	queues          [classCount]fairQueue
	urgentRunLength int
	lastOtherClass  eventClass
	// urgentRunTime counts toward maxUrgentRunTime, and otherTurnTime is the rest of the other classes' turn.
	urgentRunTime, otherTurnTime time.Duration
}

func newEventLoop(ctx context.Context) *eventLoop {
	loop := &eventLoop{nonEmpty: make(chan struct{}, 1)}
	loop.ctx, loop.stop = context.WithCancelCause(ctx)
	return loop
}

// post queues an event of the validator itself from any goroutine.
func (loop *eventLoop) post(class eventClass, event func()) { loop.postFrom(nil, class, event) }

// postFrom queues event and charges its time to source, a comparable value.
// Events of one source and class run in order.
func (loop *eventLoop) postFrom(source any, class eventClass, event func()) {
	loop.mutex.Lock()
	loop.queues[class].pushEvent(source, event)
	loop.mutex.Unlock()
	select {
	case loop.nonEmpty <- struct{}{}:
	default:
	}
}

// takeEvent prefers classUrgent and serves the other classes in turn. It returns nil if all queues are empty.
func (loop *eventLoop) takeEvent() func() {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	isOtherTurn := loop.urgentRunLength == maxUrgentRunLength || loop.otherTurnTime > 0
	if loop.queues[classUrgent].eventCount == 0 || isOtherTurn {
		loop.urgentRunLength = 0
		for range classCount - 1 {
			loop.lastOtherClass = loop.lastOtherClass%(classCount-1) + 1
			if loop.queues[loop.lastOtherClass].eventCount > 0 {
				return loop.popEvent(loop.lastOtherClass)
			}
		}
		loop.urgentRunTime = 0
		loop.otherTurnTime = 0
	}
	if loop.queues[classUrgent].eventCount == 0 {
		return nil
	}
	loop.urgentRunLength++
	return loop.popEvent(classUrgent)
}

func (loop *eventLoop) popEvent(class eventClass) func() {
	run, source := loop.queues[class].popEvent()
	return func() {
		startedAt := time.Now()
		run()
		duration := time.Since(startedAt)
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		loop.queues[class].chargeSource(source, duration)
		loop.chargeClass(class, duration)
	}
}

func (loop *eventLoop) chargeClass(class eventClass, duration time.Duration) {
	if class != classUrgent {
		loop.otherTurnTime = max(0, loop.otherTurnTime-duration)
		return
	}
	loop.urgentRunTime += duration
	if loop.urgentRunTime >= maxUrgentRunTime {
		loop.urgentRunTime = 0
		loop.otherTurnTime = maxUrgentRunTime / 2
	}
}

// start runs events on a new goroutine until the loop is stopped.
func (loop *eventLoop) start() {
	loop.runGuarded(func() {
		for loop.ctx.Err() == nil {
			if event := loop.takeEvent(); event != nil {
				event()
				continue
			}
			select {
			case <-loop.nonEmpty:
			case <-loop.ctx.Done():
			}
		}
	})
}

// runGuarded runs task on a new goroutine. A *store.Failure stops the loop; any other panic is a bug and crashes.
func (loop *eventLoop) runGuarded(task func()) {
	loop.goroutines.Go(func() {
		defer func() {
			value := recover()
			if failure, isFailure := value.(*store.Failure); isFailure {
				loop.stop(failure)
			} else if value != nil {
				panic(value)
			}
		}()
		task()
	})
}

// Now implements host.Host.
func (*eventLoop) Now() time.Time { return time.Now() }

// After implements host.Host.
func (loop *eventLoop) After(delay time.Duration, callback func()) (cancel func()) {
	isCanceled := false // Only the loop uses it.
	timer := time.AfterFunc(delay, func() {
		loop.post(classUrgent, func() {
			if !isCanceled {
				callback()
			}
		})
	})
	return func() {
		isCanceled = true
		timer.Stop()
	}
}

// Go implements host.Host.
func (loop *eventLoop) Go(work func() (completion func())) {
	loop.runGuarded(func() {
		if completion := work(); completion != nil {
			loop.post(classUrgent, completion)
		}
	})
}

// Send implements host.Host.
func (loop *eventLoop) Send(to identity.PublicKey, message wire.Message) {
	if loop.ctx.Err() == nil {
		loop.send(to, message)
	}
}

// GetLinkRates implements host.Host.
func (loop *eventLoop) GetLinkRates() host.LinkRates { return loop.mesh.GetLinkRates() }

// GetProgress implements host.Host.
func (loop *eventLoop) GetProgress(from identity.PublicKey, kind wire.Kind) host.Progress {
	return loop.mesh.GetProgress(from, kind)
}

// ReadRandom implements host.Host.
func (*eventLoop) ReadRandom(buffer []byte) {
	_, _ = rand.Read(buffer) // It never fails.
}

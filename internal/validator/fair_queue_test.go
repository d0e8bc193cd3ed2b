package validator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCostlyEventsOfOneSourceDoNotDelayOthers(t *testing.T) {
	const floodEventTime, stepTime, stepCount = 10 * time.Millisecond, 10 * time.Microsecond, 100
	for _, source := range []any{"honest peer", nil} {
		synctest.Test(t, func(t *testing.T) {
			loop, floodCount := newEventLoop(t.Context()), 0
			var flood func()
			flood = func() {
				floodCount++
				time.Sleep(floodEventTime)
				loop.postFrom("flooder", classUrgent, flood)
			}
			var takeStep func(remainingCount int)
			takeStep = func(remainingCount int) {
				time.Sleep(stepTime)
				if remainingCount == 0 {
					loop.stop(nil)
				}
				loop.postFrom(source, classUrgent, func() { takeStep(remainingCount - 1) })
			}
			for range 4 {
				loop.postFrom("flooder", classUrgent, flood)
			}
			takeStep(stepCount)
			loop.start()
			loop.goroutines.Wait()
			if floodCount != 1 {
				t.Errorf("source %v: %d costly events ran during %d cheap ones, expected 1",
					source, floodCount, stepCount)
			}
		})
	}
}

func TestOwnEventsDoNotStarveAChargedPeer(t *testing.T) {
	queue, handledCount := &fairQueue{}, 0
	for range 2 {
		queue.pushEvent("peer", func() { handledCount++ })
	}
	for range 10 {
		queue.pushEvent(nil, func() {})
		run, source := queue.popEvent()
		run()
		queue.chargeSource(source, time.Millisecond)
	}
	if handledCount != 2 {
		t.Errorf("%d of the peer's events ran, expected 2", handledCount)
	}
}

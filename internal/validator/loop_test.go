package validator

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

func TestUrgentEventsRunFirstWithoutStarvingOthers(t *testing.T) {
	loop := newEventLoop(t.Context())
	payload, bulk := eventClass(wire.LanePayload), eventClass(wire.LaneBulk)
	urgentRun := slices.Repeat([]eventClass{classUrgent}, maxUrgentRunLength)
	var actual []eventClass
	for _, class := range slices.Concat([]eventClass{bulk, bulk, classClient, payload, classUrgent}, urgentRun) {
		loop.post(class, func() { actual = append(actual, class) })
	}
	for event := loop.takeEvent(); event != nil; event = loop.takeEvent() {
		event()
	}
	if expected := append(urgentRun, payload, classUrgent, bulk, classClient, bulk); !slices.Equal(actual, expected) {
		t.Errorf("order = %v, expected %v", actual, expected)
	}
}

func TestSlowUrgentEventsLeaveTheOthersAThirdOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payloadCount, payloadTime = 1000, 100 * time.Microsecond
		loop := newEventLoop(t.Context())
		var repeatUrgentEvent func()
		repeatUrgentEvent = func() {
			time.Sleep(time.Millisecond)
			loop.post(classUrgent, repeatUrgentEvent)
		}
		loop.post(classUrgent, repeatUrgentEvent)
		handledCount := 0
		for range payloadCount {
			loop.post(eventClass(wire.LanePayload), func() {
				time.Sleep(payloadTime)
				handledCount++
			})
		}
		start := time.Now()
		for handledCount < payloadCount {
			loop.takeEvent()()
		}
		elapsed, expected := time.Since(start), 3*payloadCount*payloadTime
		if (elapsed - expected).Abs() > expected/10 {
			t.Errorf("the payloads took %v, expected about %v", elapsed, expected)
		}
	})
}

func TestCancelStopsTimerThatAlreadyFired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newEventLoop(t.Context())
		var actual []string
		loop.post(classUrgent, func() {
			cancel := loop.After(time.Second, func() { actual = append(actual, "canceled timer") })
			loop.After(time.Hour, func() {
				actual = append(actual, "timer")
				loop.stop(nil)
			})
			loop.Go(func() func() { return nil })
			loop.Go(func() func() { return func() { actual = append(actual, "completion") } })
			time.Sleep(time.Minute)
			cancel()
			actual = append(actual, "event")
		})
		loop.start()
		loop.goroutines.Wait()
		if expected := []string{"event", "completion", "timer"}; !slices.Equal(actual, expected) {
			t.Errorf("order = %q, expected %q", actual, expected)
		}
	})
}

func TestStorageFailureStopsLoopBeforeNextSend(t *testing.T) {
	failure := &store.Failure{Operation: "write records", Cause: io.ErrShortWrite}
	for name, fail := range map[string]func(*eventLoop){
		"loop": func(*eventLoop) { panic(failure) },
		"worker": func(loop *eventLoop) {
			loop.Go(func() func() { panic(failure) })
			<-loop.ctx.Done()
		},
	} {
		loop, sendCount := newEventLoop(t.Context()), 0
		loop.send = func(identity.PublicKey, wire.Message) { sendCount++ }
		loop.post(classUrgent, func() {
			loop.Send(identity.PublicKey{}, wire.Message{})
			fail(loop)
			loop.Send(identity.PublicKey{}, wire.Message{})
		})
		loop.post(classUrgent, func() { t.Errorf("%s: an event ran after the failure", name) })
		loop.start()
		loop.goroutines.Wait()
		if cause := context.Cause(loop.ctx); !errors.Is(cause, failure) || sendCount != 1 {
			t.Errorf("%s: cause = %v, sendCount = %d, expected the failure and 1", name, cause, sendCount)
		}
	}
}

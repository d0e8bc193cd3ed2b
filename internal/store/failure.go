package store

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// RecoverFailure turns a panic with a *Failure into the result *err. The caller defers it.
func RecoverFailure(err *error) {
	value := recover()
	if failure, isFailure := value.(*Failure); isFailure {
		*err = failure
	} else if value != nil {
		panic(value)
	}
}

// failureLatch keeps the first Failure of a Disk, which may come from one of Pebble's own goroutines.
type failureLatch struct {
	once    sync.Once
	failure *Failure
	failed  chan struct{}
}

func newFailureLatch() *failureLatch { return &failureLatch{failed: make(chan struct{})} }

// GetFailureSignal returns a channel that is closed at the first Failure.
func (latch *failureLatch) GetFailureSignal() <-chan struct{} { return latch.failed }

// GetFailure returns the first Failure, or nil.
func (latch *failureLatch) GetFailure() *Failure {
	select {
	case <-latch.failed:
		return latch.failure
	default:
		return nil
	}
}

func (latch *failureLatch) recordFailure(operation string, cause error) {
	if pebble.IsCorruptionError(cause) && !errors.Is(cause, ErrCorrupt) {
		cause = fmt.Errorf("%w: %w", ErrCorrupt, cause)
	}
	latch.once.Do(func() {
		latch.failure = &Failure{Operation: operation, Cause: cause}
		close(latch.failed)
	})
}

func (latch *failureLatch) requireHealthy() {
	if failure := latch.GetFailure(); failure != nil {
		panic(failure)
	}
}

func (latch *failureLatch) requireSuccess(operation string, err error) {
	if err != nil {
		latch.recordFailure(operation, err)
	}
	latch.requireHealthy()
}

// runGuarded runs call on its own goroutine and returns when it ends or the Disk fails. Pebble reports a failed
// write by a panic or by Fatalf, with locks held, so that call and all concurrent ones may never return.
func (latch *failureLatch) runGuarded(operation string, call func() error) *Failure {
	if failure := latch.GetFailure(); failure != nil {
		return failure
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if value := recover(); value != nil {
				latch.recordFailure(operation, describeFatalError("%v", value))
			}
		}()
		if err := call(); err != nil {
			latch.recordFailure(operation, err)
		}
	}()
	select {
	case <-done:
	case <-latch.failed:
	}
	return latch.GetFailure()
}

// describeFatalError formats one of Pebble's messages, and wraps the error that ends arguments, if any.
func describeFatalError(format string, arguments ...any) error {
	fatal := fatalError{message: fmt.Sprintf(format, arguments...)}
	if len(arguments) > 0 {
		fatal.cause, _ = arguments[len(arguments)-1].(error)
	}
	return fatal
}

type fatalError struct {
	message string
	cause   error
}

func (fatal fatalError) Error() string { return fatal.message }
func (fatal fatalError) Unwrap() error { return fatal.cause }

// pebbleLogger drops Pebble's progress messages. Its errors arrive through the event listener.
type pebbleLogger struct{ latch *failureLatch }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return. It cannot panic either, because nothing recovers on Pebble's own goroutines.
func (logger pebbleLogger) Fatalf(format string, arguments ...any) {
	logger.latch.recordFailure("write records", describeFatalError(format, arguments...))
	select {}
}

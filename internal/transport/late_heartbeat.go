package transport

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// LateHeartbeatDivisor makes a heartbeat late after a third of the silence timeout: by default, once one is missed.
const LateHeartbeatDivisor = 3

type lateHeartbeatKey struct{}

// WithLateHeartbeatHandler returns a context with which Dialer.Dial and the calls of a Client run handle, on a new
// goroutine, whenever the server's handshake or heartbeat is late. The dial or call continues, and runs handle with
// isLate false if the server answers after all. It also runs handle with the IsUnready of each heartbeat.
func WithLateHeartbeatHandler(ctx context.Context, handle func(isLate, isUnready bool)) context.Context {
	return context.WithValue(ctx, lateHeartbeatKey{}, handle)
}

type silenceTimeoutKey struct{}

// WithSilenceTimeout returns a context whose handshakes and calls wait at least timeout for a server that has accepted
// the connection. It delays neither the handler of late heartbeats nor the failure of a connect.
func WithSilenceTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, silenceTimeoutKey{}, timeout)
}

// GetSilenceTimeout returns configured, or the longer timeout of WithSilenceTimeout.
func GetSilenceTimeout(ctx context.Context, configured time.Duration) time.Duration {
	timeout, _ := ctx.Value(silenceTimeoutKey{}).(time.Duration)
	return max(timeout, configured)
}

// startLateTimer runs the handler of ctx, if there is one, after delay unless stop is called first.
func startLateTimer(ctx context.Context, delay time.Duration) (stop func(isAnswered bool)) {
	handle, isSet := ctx.Value(lateHeartbeatKey{}).(func(bool, bool))
	if !isSet {
		return func(bool) {}
	}
	// mutex guards the timer and both flags, and orders the two calls of handle.
	var mutex sync.Mutex
	var timer *time.Timer
	var isStopped, isReported bool
	mutex.Lock()
	defer mutex.Unlock()
	dueAt := time.Now().Add(delay)
	timer = time.AfterFunc(delay, func() {
		runtime.Gosched() // The reader of a heartbeat that has arrived may be in the run queue.
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isStopped:
		case time.Since(dueAt) >= maxSchedulingDelay:
			// This process is starved of CPU, and a failover would add to that. The socket's timeout still applies.
			dueAt = time.Now().Add(delay)
			timer.Reset(delay)
		default:
			isReported = true
			handle(true, false)
		}
	})
	return func(isAnswered bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
		if isReported && isAnswered {
			handle(false, false)
		}
	}
}

// ReportHeartbeat runs the handler of ctx, if there is one.
func ReportHeartbeat(ctx context.Context, heartbeat *Heartbeat) {
	if handle, isSet := ctx.Value(lateHeartbeatKey{}).(func(bool, bool)); isSet {
		handle(false, heartbeat.IsUnready)
	}
}

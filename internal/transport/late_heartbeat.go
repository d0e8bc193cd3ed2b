package transport

import (
	"context"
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

// startLateTimer runs the handler of ctx, if there is one, after delay unless stop is called first.
func startLateTimer(ctx context.Context, delay time.Duration) (stop func(isAnswered bool)) {
	handle, isSet := ctx.Value(lateHeartbeatKey{}).(func(bool, bool))
	if !isSet {
		return func(bool) {}
	}
	handled := make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		handle(true, false)
		close(handled)
	})
	return func(isAnswered bool) {
		isPunctual := timer.Stop()
		if !isPunctual && isAnswered {
			<-handled
			handle(false, false)
		}
	}
}

func reportHeartbeat(ctx context.Context, heartbeat *Heartbeat) {
	if handle, isSet := ctx.Value(lateHeartbeatKey{}).(func(bool, bool)); isSet {
		handle(false, heartbeat.IsUnready)
	}
}

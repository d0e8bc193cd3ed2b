package transport

import (
	"context"
	"time"
)

// LateHeartbeatDivisor makes a heartbeat late after a third of the silence timeout: by default, once one is missed.
const LateHeartbeatDivisor = 3

type lateHeartbeatKey struct{}

// WithLateHeartbeatHandler returns a context with which Dialer.Dial and the calls of a Client run handle, on a new
// goroutine, whenever the server's handshake or heartbeat is late. The dial or call continues.
func WithLateHeartbeatHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, lateHeartbeatKey{}, handle)
}

// startLateTimer runs the handler of ctx, if there is one, after delay unless stop is called first.
func startLateTimer(ctx context.Context, delay time.Duration) (stop func()) {
	handle, isSet := ctx.Value(lateHeartbeatKey{}).(func())
	if !isSet {
		return func() {}
	}
	timer := time.AfterFunc(delay, handle)
	return func() { timer.Stop() }
}

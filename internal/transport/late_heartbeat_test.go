package transport

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestLateHeartbeatIsReportedBeforeTheCallFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reported := make(chan struct{})
		validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
			select {
			case <-reported:
			case <-ctx.Done():
			}
			return serveEcho(ctx, connection)
		})
		client := validator.dial(t, Dialer{SilenceTimeout: DefaultSilenceTimeout})
		ctx := WithLateHeartbeatHandler(t.Context(), sync.OnceFunc(func() { close(reported) }))
		_, err := client.Call(ctx, testRequest)
		requireSuccess(t, err)
	})
}

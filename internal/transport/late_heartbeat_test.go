package transport

import (
	"context"
	"slices"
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
		var reports []bool
		ctx := WithLateHeartbeatHandler(t.Context(), func(isLate, _ bool) {
			reports = append(reports, isLate)
			if isLate {
				close(reported)
			}
		})
		_, err := client.Call(ctx, testRequest)
		requireSuccess(t, err)
		if !slices.Equal(reports, []bool{true, false}) {
			t.Errorf("the values of isLate are %v, expected true and then false", reports)
		}
	})
}

package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
)

func TestOnlyAnUploadLeavesAConnectionThatBacksOffWhileHeartbeatsArrive(t *testing.T) {
	for _, test := range []struct {
		operation    protocol.Operation
		timeoutCount int
		expected     error
	}{
		{protocol.FinishUpload, 4, errBackingOff}, {protocol.FinishUpload, 3, nil}, {protocol.GetReceipt, 4, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			validator := startTestValidator(t, 1, func(ctx context.Context, connection *Connection) error {
				_, _ = connection.Reader.ReadFrame(FrameLimits{MaxHeaderBytes: 100})
				_ = connection.Writer.SendHeartbeat(Heartbeat{})
				_ = sendResponse(connection, nil)
				<-ctx.Done()
				return nil
			})
			client := validator.dial(t, Dialer{})
			client.countTimeouts = func(net.Conn) int { return test.timeoutCount }
			_, err := client.Call(t.Context(), &protocol.Request{Operation: test.operation})
			if !errors.Is(err, test.expected) {
				t.Errorf("%+v: the call ends with %v", test, err)
			}
		})
	}
}

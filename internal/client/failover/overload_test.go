package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestRefusalsOfOthersDoNotEndAnUploadAtAnOverloadedOwnGateway(t *testing.T) {
	request := Request{Round: 1, Timeout: time.Hour, GracePeriod: 10 * time.Second, MaxOverloadPause: 100 * time.Second}
	for _, test := range []struct {
		code     protocol.RefusalCode
		isSilent bool
		expected time.Duration
	}{
		{protocol.RefusalLate, false, request.GracePeriod + request.MaxOverloadPause},
		{protocol.RefusalLate, true, request.GracePeriod},
		{protocol.RefusalInvalid, false, request.GracePeriod},
	} {
		driver := newScriptedDriver(4)
		operation := driver.machine.StartOperation(request)
		attempt := operation.Advance(startTime).Attempts[0]
		attempt.RecordUploadEnd(startTime, time.Second)
		attempt.RecordSilence(startTime, test.isSilent)
		for _, gateway := range driver.order[1:] {
			operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, protocol.Refusal{Code: test.code})
		}
		endsAt := startTime.Add(test.expected)
		if operation.Advance(endsAt.Add(-latency)).Refusal != nil || operation.Advance(endsAt).Refusal == nil {
			t.Errorf("code=%v, isSilent=%t: the upload does not end after %v", test.code, test.isSilent, test.expected)
		}
	}
}

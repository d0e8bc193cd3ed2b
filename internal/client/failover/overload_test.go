package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestRefusalsOfOthersDoNotEndAnUploadAtAnOverloadedOwnGateway(t *testing.T) {
	request := Request{Round: 1, Timeout: time.Hour, GracePeriod: 10 * time.Second}
	for _, test := range []struct {
		code     protocol.RefusalCode
		isSilent bool
		isEnded  bool
	}{
		{protocol.RefusalLate, false, false},
		{protocol.RefusalLate, true, true},
		{protocol.RefusalInvalid, false, true},
	} {
		driver := newScriptedDriver(4)
		operation := driver.machine.StartOperation(request)
		attempt := operation.Advance(startTime).Attempts[0]
		attempt.RecordUploadStart(startTime)
		attempt.RecordUploadEnd(startTime, time.Second)
		attempt.RecordSilence(startTime, test.isSilent)
		for _, gateway := range driver.order[1:] {
			operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, protocol.Refusal{Code: test.code})
		}
		endsAt := startTime.Add(request.GracePeriod)
		if operation.Advance(endsAt.Add(-latency)).Refusal != nil {
			t.Errorf("%+v: the upload ends within the grace period", test)
		}
		if actual := operation.Advance(endsAt).Refusal != nil; actual != test.isEnded {
			t.Errorf("%+v: isEnded=%t after the grace period", test, actual)
		}
	}
}

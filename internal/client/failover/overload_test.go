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

func TestLateUploadAwaitsTheAnswerOfASlowOwnGateway(t *testing.T) {
	driver := newScriptedDriver(4)
	own := driver.order[0]
	driver.machine.FinishProbe(startTime, own, VerdictSilent)
	operation := driver.machine.StartOperation(Request{
		Round: 1, Timeout: time.Hour, GracePeriod: 10 * time.Second, DeliveryTime: time.Second, PhaseEnd: startTime,
	})
	operation.Advance(startTime)
	for _, gateway := range driver.order[1:] {
		refusal := protocol.Refusal{Code: protocol.RefusalLate}
		operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, refusal)
	}
	now := startTime.Add(2 * time.Second)
	if operation.Advance(now).Refusal != nil {
		t.Fatal("the upload ends during the probe of the own gateway")
	}
	driver.machine.FinishProbe(now, own, VerdictSucceeded)
	output := operation.Advance(now)
	if output.Refusal != nil || len(output.Attempts) != 1 || output.Attempts[0].Gateway != own {
		t.Fatalf("output is %+v, expected one attempt at the own gateway", output)
	}
	output.Attempts[0].FinishWithRefusal(now, protocol.Refusal{Code: protocol.RefusalLate})
	if operation.Advance(now).Refusal == nil {
		t.Error("the upload goes on after the own gateway's refusal")
	}
}

package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestOneHospitalCannotMakeARefusalFinal(t *testing.T) {
	driver := newScriptedDriver(4, standby)
	driver.setBehavior(refusing, 0, 2)
	driver.setBehavior(dead, 2, 5)
	if result := driver.runOperation(time.Minute); result.isSettled || len(result.attempts) < 4 {
		t.Errorf("isSettled=%t after attempts %v, expected repeated ones without an answer",
			result.isSettled, result.attempts)
	}
	driver.setBehavior(refusing, 4, 5)
	if result := driver.runOperation(time.Minute); !result.isSettled {
		t.Errorf("attempts %v gave no answer, expected the refusals of two validators to be final", result.attempts)
	}
}

func TestRemoteValidatorIsAskedOnlyUntilItRefuses(t *testing.T) {
	driver := newScriptedDriver(4)
	driver.setBehavior(dead, 0, 4)
	driver.setBehavior(refusing, 1, 2)
	requireAttempts(t, driver.runOperation(time.Minute), "0@0s 1@30ms")
}

func TestSearchContinuesWhileAProofIsAwaited(t *testing.T) {
	driver := newScriptedDriver(4)
	operation := driver.machine.StartOperation(Request{Round: 1, Timeout: time.Hour})
	refusal := protocol.Refusal{Code: protocol.RefusalLate}
	operation.StartAttempt(startTime, driver.order[0]).FinishWithRefusal(startTime, refusal)
	request := operation.StartAttempt(startTime, driver.order[0]).RequestProof(startTime, refusal)
	probes := operation.Advance(startTime.Add(silenceTimeout)).Probes
	if request != ProofAwaited || len(probes) == 0 {
		t.Errorf("request is %d with %d probes, expected ProofAwaited and a probe", request, len(probes))
	}
}

func TestFindAgreedRefusal(t *testing.T) {
	late := protocol.Refusal{Code: protocol.RefusalLate, Reason: "deadline"}
	falseReason := protocol.Refusal{Code: protocol.RefusalLate, Reason: "false"}
	aborted := protocol.Refusal{Code: protocol.RefusalAborted}
	invalid := protocol.Refusal{Code: protocol.RefusalInvalid}
	for _, test := range []struct {
		refusals []protocol.Refusal
		expected *protocol.Refusal
	}{
		{nil, nil},
		{[]protocol.Refusal{invalid, invalid, late, late}, nil},
		{[]protocol.Refusal{falseReason, late, late}, &late},
		{[]protocol.Refusal{invalid, late, aborted, late, aborted}, &late},
		{[]protocol.Refusal{invalid, invalid, late, aborted, late}, &late},
	} {
		actual := findAgreedRefusal(test.refusals, 3)
		if (actual == nil) != (test.expected == nil) || actual != nil && *actual != *test.expected {
			t.Errorf("%v: result is %v, expected %v", test.refusals, actual, test.expected)
		}
	}
}

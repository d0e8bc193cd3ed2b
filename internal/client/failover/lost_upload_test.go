package failover

import (
	"errors"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
)

// checkRepeatedUpload crashes the own gateway for downtime after it has the update, which all others refuse as late.
func checkRepeatedUpload(downtime time.Duration) error {
	driver := newScriptedDriver(4)
	operation := driver.machine.StartOperation(Request{Round: 1, Timeout: time.Hour, GracePeriod: 10 * time.Second})
	attempt := operation.Advance(startTime).Attempts[0]
	attempt.RecordUploadEnd(startTime, time.Second)
	attempt.Finish(startTime, VerdictFailed)
	for _, gateway := range driver.order[1:] {
		refusal := protocol.Refusal{Code: protocol.RefusalLate}
		operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, refusal)
	}
	for elapsed := time.Duration(0); elapsed < downtime+2*maxBackoff; elapsed += latency {
		output := operation.Advance(startTime.Add(elapsed))
		if output.Refusal != nil {
			return output.Refusal
		}
		if len(output.Attempts) == 1 && output.Attempts[0].IsAtOwnGateway() {
			return nil
		}
		verdict := VerdictSucceeded
		if elapsed < downtime {
			verdict = VerdictFailed
		}
		for _, gateway := range output.Probes {
			driver.machine.FinishProbe(startTime.Add(elapsed), gateway, verdict)
		}
	}
	return errors.New("the workstation has not uploaded again")
}

func TestLostUploadIsRepeatedAtARestartedGateway(t *testing.T) {
	if err := checkRepeatedUpload(5 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestLostUploadIsRepeatedAfterALongLossOfQuorum(t *testing.T) {
	knownissue.ExpectFailure(t, "a workstation waits only grace_period for a gateway that lost its update",
		func() error { return checkRepeatedUpload(time.Minute) })
}

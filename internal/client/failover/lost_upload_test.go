package failover

import (
	"errors"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const lostUploadGracePeriod = 10 * time.Second

// loseUpload crashes the own gateway after it has the update, which all others refuse as late.
func loseUpload() (*scriptedDriver, *Operation) {
	driver := newScriptedDriver(4)
	request := Request{Round: 1, Timeout: time.Hour, GracePeriod: lostUploadGracePeriod}
	operation := driver.machine.StartOperation(request)
	attempt := operation.Advance(startTime).Attempts[0]
	attempt.RecordUploadEnd(startTime, time.Second)
	attempt.Finish(startTime, VerdictFailed)
	for _, gateway := range driver.order[1:] {
		refusal := protocol.Refusal{Code: protocol.RefusalLate}
		operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, refusal)
	}
	return driver, operation
}

// checkRepeatedUpload restarts the own gateway after downtime, in which no gateway is ready.
func checkRepeatedUpload(downtime time.Duration) error {
	driver, operation := loseUpload()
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
	if err := checkRepeatedUpload(time.Minute); err != nil {
		t.Error(err)
	}
}

func TestWaitForAGatewayThatStaysDownEndsWithTheRound(t *testing.T) {
	driver, operation := loseUpload()
	requireProofAfterRoundEnd(t, driver, operation)
}

func TestWaitForAGatewayThatStaysDownEndsWithinTheNextCheckIn(t *testing.T) {
	driver, operation := loseUpload()
	operation.request.GracePeriod = 2 * time.Minute
	operation.request.CheckInTimeout = 3 * lostUploadGracePeriod
	requireProofAfterRoundEnd(t, driver, operation)
}

// The first validator of the order is faulty and proves nothing. The others prove the end of the round once it is over.
func requireProofAfterRoundEnd(t *testing.T, driver *scriptedDriver, operation *Operation) {
	const roundLength = 35 * time.Second
	requestCount := 0
	for elapsed := time.Duration(0); elapsed < roundLength+lostUploadGracePeriod; elapsed += latency {
		now := startTime.Add(elapsed)
		output := operation.Advance(now)
		if output.Refusal != nil {
			t.Fatalf("the upload ends after %v with %v, expected a proof", elapsed, output.Refusal)
		}
		for _, gateway := range output.Probes {
			verdict := VerdictSucceeded
			if gateway == driver.order[0] {
				verdict = VerdictFailed
			}
			driver.machine.FinishProbe(now, gateway, verdict)
		}
		for _, attempt := range output.Attempts {
			requestCount++
			refusal := protocol.Refusal{Code: protocol.RefusalLate}
			isProofRequested := attempt.RequestProof(now, refusal) != ProofSkipped
			if isProofRequested && elapsed >= roundLength && attempt.Gateway != driver.order[1] {
				if expected := 2 * int(elapsed/lostUploadGracePeriod); requestCount > expected {
					t.Errorf("requestCount=%d, expected at most %d", requestCount, expected)
				}
				return
			}
			attempt.FinishWithRefusal(now, refusal)
		}
	}
	t.Errorf("no honest validator is asked for a proof within %v of the round's end", lostUploadGracePeriod)
}

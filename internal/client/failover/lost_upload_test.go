package failover

import (
	"errors"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const lostUploadGracePeriod = 10 * time.Second

// holdUpload leaves the update with the own gateway for longer than it has stated. All others refuse it as late.
func holdUpload() (*scriptedDriver, *Operation, *Attempt) {
	driver := newScriptedDriver(4)
	operation := driver.machine.StartOperation(Request{Round: 1, GracePeriod: lostUploadGracePeriod})
	held := operation.Advance(startTime).Attempts[0]
	held.RecordUploadStart(startTime)
	held.RecordUploadEnd(startTime, 0)
	for _, gateway := range driver.order[1:] {
		refusal := protocol.Refusal{Code: protocol.RefusalLate}
		operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, refusal)
	}
	return driver, operation, held
}

// The own gateway crashes, and restarts after downtime, in which no gateway is ready.
func TestLostUploadIsRepeatedAtARestartedGateway(t *testing.T) {
	for _, downtime := range []time.Duration{5 * time.Second, time.Minute} {
		driver, operation, held := holdUpload()
		held.Finish(startTime, VerdictFailed)
		err := checkRepeatedUpload(driver, operation, downtime+2*maxBackoff, func(gateway Gateway, now time.Time) bool {
			return gateway == driver.order[0] && now.Sub(startTime) >= downtime
		})
		if err != nil {
			t.Errorf("downtime=%v: %v", downtime, err)
		}
	}
}

func TestLostUploadIsRepeatedAtAValidatorThatHasRefusedIt(t *testing.T) {
	driver, operation, held := holdUpload()
	held.Finish(startTime, VerdictFailed)
	isReady := func(gateway Gateway, _ time.Time) bool { return gateway != driver.order[0] }
	if err := checkRepeatedUpload(driver, operation, time.Second, isReady); err != nil {
		t.Error(err)
	}
}

func checkRepeatedUpload(
	driver *scriptedDriver, operation *Operation, timeout time.Duration, isReady func(Gateway, time.Time) bool,
) error {
	for now := startTime; now.Sub(startTime) < timeout; now = now.Add(latency) {
		output := operation.Advance(now)
		if output.Refusal != nil {
			return output.Refusal
		}
		if len(output.Attempts) == 1 && output.Attempts[0].IsRepeatedUpload() &&
			isReady(output.Attempts[0].Gateway, now) {
			return nil
		}
		for _, gateway := range output.Probes {
			verdict := VerdictFailed
			if isReady(gateway, now) {
				verdict = VerdictSucceeded
			}
			driver.machine.FinishProbe(now, gateway, verdict)
		}
	}
	return errors.New("the workstation has not uploaded again")
}

func TestWaitForAGatewayThatKeepsTheUpdateEndsWithTheRound(t *testing.T) {
	driver, operation, _ := holdUpload()
	requireProofAfterRoundEnd(t, driver, operation)
}

func TestWaitForAGatewayThatKeepsTheUpdateEndsWithinTheNextCheckIn(t *testing.T) {
	driver, operation, _ := holdUpload()
	operation.request.GracePeriod = 2 * time.Minute
	operation.request.CheckInTimeout = 3 * lostUploadGracePeriod
	requireProofAfterRoundEnd(t, driver, operation)
}

// Each validator takes a repeated upload while the phase is open, so f+1 refusals of that prove its end. The refusals
// of the earlier requests do not.
func TestWaitForAGatewayThatStaysDownEndsWithTheRefusalsOfARepeatedUpload(t *testing.T) {
	const threshold, timeout = 2, time.Second
	driver, operation, held := holdUpload()
	held.Finish(startTime, VerdictFailed)
	requestCount := 0
	for now := startTime; now.Sub(startTime) < timeout; now = now.Add(latency) {
		output := operation.Advance(now)
		if output.Refusal != nil {
			if requestCount != threshold {
				t.Errorf("the upload ends after %d repetitions, expected %d", requestCount, threshold)
			}
			return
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
			if !attempt.IsRepeatedUpload() {
				t.Errorf("IsRepeatedUpload of request %d is false, expected true", requestCount)
			}
			attempt.FinishWithRefusal(now, protocol.Refusal{Code: protocol.RefusalLate})
		}
	}
	t.Errorf("the upload has not ended after %v and %d repetitions", timeout, requestCount)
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

package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestSearchContinuesWhileAnOwnGatewaysProofIsAwaited(t *testing.T) {
	driver := newScriptedDriver(4)
	operation := driver.machine.StartOperation(Request{Round: 1, Timeout: time.Hour})
	refusal := protocol.Refusal{Code: protocol.RefusalLate}
	operation.Advance(startTime).Attempts[0].FinishWithRefusal(startTime, refusal)
	operation.StartAttempt(startTime, driver.order[0]).RequestProof(startTime, refusal)
	if probes := operation.Advance(startTime.Add(silenceTimeout)).Probes; len(probes) == 0 {
		t.Error("no other gateway is probed after the silence timeout")
	}
}

func TestOwnGatewayIsProbedBeforeThePhaseEnds(t *testing.T) {
	const phaseLength = 4 * time.Second
	driver := newScriptedDriver(4)
	request := Request{Round: 1, Timeout: time.Hour, PhaseEnd: startTime.Add(phaseLength)}
	operation := driver.machine.StartOperation(request)
	operation.StartAttempt(startTime, driver.order[1]).RecordUploadEnd(startTime, time.Second)
	wakeAt := operation.Advance(startTime).WakeAt
	probes := operation.Advance(wakeAt).Probes
	if delay := wakeAt.Sub(startTime); delay != 3*phaseLength/4 || len(probes) != 1 || probes[0] != driver.order[0] {
		t.Errorf("the probes after %v are %v, expected the own gateway after %v", delay, probes, 3*phaseLength/4)
	}
}

// Without evidence of a failure, a second upload would only compete with the own gateway's batch for the link.
func TestShortPhaseCausesNoSecondUpload(t *testing.T) {
	const gracePeriod = 10 * time.Second
	for name, standbys := range map[string][]Gateway{"standby": {standby}, "no standby": nil} {
		t.Run(name, func(t *testing.T) {
			driver := newScriptedDriver(4, standbys...)
			request := Request{
				Round: 1, Timeout: gracePeriod, MaxHoldTime: gracePeriod, PhaseEnd: startTime.Add(4 * time.Second),
			}
			upload := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
			upload.runFor(0)
			upload.attempts[0].RecordUploadStart(upload.now)
			upload.attempts[0].RecordUploadEnd(upload.now, time.Second)
			upload.runFor(gracePeriod - time.Second)
			upload.requireSteps(t, "0@0s")
		})
	}
}

func TestCheckInStaysAtASlowOwnGatewayAfterThePhase(t *testing.T) {
	driver := newScriptedDriver(4)
	request := Request{
		Round: 1, Timeout: silenceTimeout, PhaseEnd: startTime.Add(2 * time.Second), MaxHoldTime: 19 * time.Second,
	}
	checkIn := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	checkIn.runFor(22 * time.Second)
	checkIn.requireSteps(t, "0@0s 1@21s")
}

func TestUploadStaysInTheQueueOfAnOwnGatewayWhileThatAdvances(t *testing.T) {
	const phaseLength, gracePeriod, holdTime = 60 * time.Second, 10 * time.Second, 30 * time.Second
	for progressTime, expectedSteps := range map[time.Duration]string{
		0: "0@0s 1@45s", 40 * time.Second: "0@0s 1@49s", time.Hour: "0@0s 1@1m30s",
	} {
		driver := newScriptedDriver(4)
		request := Request{Round: 1, Timeout: gracePeriod, MaxHoldTime: holdTime, PhaseEnd: startTime.Add(phaseLength)}
		queued := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
		queued.runFor(0)
		for len(queued.attempts) == 1 {
			if queued.now.Sub(startTime) < progressTime {
				queued.attempts[0].RecordQueueProgress(queued.now)
			}
			queued.runFor(time.Second)
		}
		queued.requireSteps(t, expectedSteps)
	}
}

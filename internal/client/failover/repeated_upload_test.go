package failover

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestPunctualUploadIsRepeatedUnlessAGatewayWorksOnIt(t *testing.T) {
	failAttempt := func(attempt *Attempt) { attempt.Finish(startTime, VerdictFailed) }
	silenceAttempt := func(attempt *Attempt) { attempt.RecordSilence(startTime, true) }
	for name, test := range map[string]struct {
		isInTime, isAccepted bool
		applyFault           func(*Attempt)
		expected             bool
	}{
		"crash":                     {true, true, failAttempt, true},
		"silence":                   {true, true, silenceAttempt, true},
		"crash before the upload":   {true, false, failAttempt, true},
		"silence before the upload": {true, false, silenceAttempt, true},
		"no fault":                  {true, true, func(*Attempt) {}, false},
		"refusal that awaits its proof": {true, true, func(attempt *Attempt) {
			attempt.RequestProof(startTime, protocol.Refusal{Code: protocol.RefusalLate})
		}, true},
		"late start":                   {false, false, failAttempt, false},
		"late start that was accepted": {false, true, failAttempt, true},
	} {
		t.Run(name, func(t *testing.T) {
			driver := newScriptedDriver(4, standby)
			request := Request{Round: 1, Timeout: time.Hour, DeliveryTime: time.Second, PhaseEnd: startTime}
			if test.isInTime {
				request.PhaseEnd = startTime.Add(time.Millisecond)
			}
			operation := driver.machine.StartOperation(request)
			first := operation.Advance(startTime).Attempts[0]
			if test.isAccepted {
				first.RecordUploadStart(startTime)
			}
			test.applyFault(first)
			for _, gateway := range driver.order[1:3] {
				if actual := operation.StartAttempt(startTime, gateway).IsRepeatedUpload(); actual != test.expected {
					t.Errorf("IsRepeatedUpload at %s is %t, expected %t", gateway.Hospital, actual, test.expected)
				}
			}
		})
	}
}

func TestOwnGatewayGetsTheTimeOfItsBatches(t *testing.T) {
	upload := startPunctualUpload()
	upload.operation.request.DeliveryTime = time.Minute
	upload.attempts[0].RecordUploadEnd(startTime, time.Second)
	upload.runFor(61 * time.Second)
	upload.requireSteps(t, "0@0s 1@1m0s")
}

// startPunctualUpload ends an upload at the own validator at 0 s, which is 1 s before the end of the phase.
func startPunctualUpload() *upload {
	driver := newScriptedDriver(4, standby)
	request := Request{
		Round: 1, Timeout: 4 * time.Second, GracePeriod: 10 * time.Second, MaxHoldTime: time.Hour,
		PhaseEnd: startTime.Add(time.Second),
	}
	started := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	started.runFor(0)
	started.attempts[0].RecordUploadStart(startTime)
	started.attempts[0].RecordUploadEnd(startTime, time.Second)
	return started
}

func TestLateHeartbeatAfterThePhaseRepeatsNoUpload(t *testing.T) {
	for name, test := range map[string]struct {
		lateAt time.Duration
		// recordEvent runs 1 s after lateAt.
		recordEvent func(*Attempt, time.Time)
		expected    string
	}{
		"pause": {2 * time.Second, func(held *Attempt, now time.Time) { held.RecordSilence(now, false) }, "0@0s"},
		"not ready": {
			2 * time.Second, func(held *Attempt, now time.Time) { held.RecordSilence(now, true) }, "0@0s 1@3s",
		},
		"timeout": {
			2 * time.Second, func(held *Attempt, now time.Time) { held.Finish(now, VerdictSilent) }, "0@0s 1@3s",
		},
		"within the phase": {time.Second / 2, func(*Attempt, time.Time) {}, "0@0s 1@500ms"},
	} {
		t.Run(name, func(t *testing.T) {
			upload := startPunctualUpload()
			upload.runFor(test.lateAt)
			upload.attempts[0].RecordLateHeartbeat(upload.now)
			upload.runFor(time.Second)
			upload.behaviors[0].probe.verdict = VerdictSilent
			test.recordEvent(upload.attempts[0], upload.now)
			upload.runFor(time.Second / 2)
			upload.requireSteps(t, test.expected)
			if len(upload.attempts) > 1 && !upload.attempts[1].IsRepeatedUpload() {
				t.Error("IsRepeatedUpload at the standby is false, expected true")
			}
		})
	}
}

func TestStandbyThatHasRefusedAnUploadGetsItsRepetition(t *testing.T) {
	late := protocol.Refusal{Code: protocol.RefusalLate}
	for name, recordFault := range map[string]func(*Attempt, time.Time){
		"crash":     func(held *Attempt, now time.Time) { held.Finish(now, VerdictFailed) },
		"not ready": func(held *Attempt, now time.Time) { held.RecordSilence(now, true) },
	} {
		t.Run(name, func(t *testing.T) {
			upload := startPunctualUpload()
			upload.runFor(4 * time.Second)
			if actual := upload.attempts[1].RequestProof(upload.now, late); actual != ProofSkipped {
				t.Errorf("RequestProof is %d while the validator holds the update, expected ProofSkipped", actual)
			}
			upload.attempts[1].FinishWithRefusal(upload.now, late)
			upload.runFor(time.Second)
			upload.behaviors[0].probe.verdict = VerdictFailed
			recordFault(upload.attempts[0], upload.now)
			upload.runFor(0)
			upload.requireSteps(t, "0@0s 1@4s 1@5s")
			if !upload.attempts[2].IsRepeatedUpload() {
				t.Error("IsRepeatedUpload at the standby is false, expected true")
			}
			upload.attempts[2].FinishWithRefusal(upload.now, late)
			upload.runFor(time.Second)
			if slices.ContainsFunc(upload.attempts[3:], (*Attempt).IsAtOwnGateway) {
				t.Errorf("steps are %q, expected no third upload at the standby", upload.steps)
			}
		})
	}
}

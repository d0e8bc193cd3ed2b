package failover

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestUploadIsRepeatedOnlyAfterAnOwnGatewayFailsWithTheUpdate(t *testing.T) {
	failAttempt := func(attempt *Attempt) { attempt.Finish(startTime, VerdictFailed) }
	silenceAttempt := func(attempt *Attempt) { attempt.RecordSilence(startTime, true) }
	refuseAttempt := func(attempt *Attempt) {
		attempt.FinishWithRefusal(startTime, protocol.Refusal{Code: protocol.RefusalLate})
	}
	for name, test := range map[string]struct {
		isUploaded bool
		applyFault func(*Attempt)
		expected   bool
	}{
		"crash":                     {true, failAttempt, true},
		"silence":                   {true, silenceAttempt, true},
		"crash before the upload":   {false, failAttempt, false},
		"silence before the upload": {false, silenceAttempt, false},
		"refusal as late":           {true, refuseAttempt, false},
		"no fault":                  {true, func(*Attempt) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			upload := newScriptedDriver(4, standby).startUpload()
			if test.isUploaded {
				upload.attempts[0].RecordUploadEnd(startTime, time.Second)
			}
			test.applyFault(upload.attempts[0])
			if actual := upload.operation.StartAttempt(startTime, standby).IsRepeatedUpload(); actual != test.expected {
				t.Errorf("IsRepeatedUpload at the standby is %t, expected %t", actual, test.expected)
			}
			if upload.operation.StartAttempt(startTime, upload.order[2]).IsRepeatedUpload() {
				t.Error("IsRepeatedUpload at another hospital is true, expected false")
			}
		})
	}
}

// startPunctualUpload ends an upload at the own validator at 0 s, which is 1 s before the end of the phase.
func startPunctualUpload() *upload {
	driver := newScriptedDriver(4, standby)
	request := Request{
		Round: 1, Timeout: 4 * time.Second, GracePeriod: 10 * time.Second, PhaseEnd: startTime.Add(time.Second),
	}
	started := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	started.runFor(0)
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

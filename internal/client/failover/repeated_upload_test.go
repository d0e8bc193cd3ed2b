package failover

import (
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

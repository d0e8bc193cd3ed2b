package failover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const uploadPhase = 100 * time.Second

// upload drives one operation whose attempts end only when the test says so.
type upload struct {
	*scriptedDriver
	operation *Operation
	attempts  []*Attempt
	// steps has INDEX@TIME for each attempt, and -INDEX@TIME for each withdrawal.
	steps []string
}

func (driver *scriptedDriver) startUpload() *upload {
	request := Request{Round: 1, Timeout: 10 * time.Second, PhaseEnd: driver.now.Add(uploadPhase), Spread: 3}
	started := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	started.runFor(0)
	return started
}

// runFor answers each probe at once.
func (upload *upload) runFor(duration time.Duration) {
	end := upload.now.Add(duration)
	for {
		output := upload.operation.Advance(upload.now)
		for position, attempt := range slices.Concat(output.Withdrawn, output.Attempts) {
			step := fmt.Sprint(slices.Index(upload.order, attempt.Gateway), "@", upload.now.Sub(startTime))
			if position < len(output.Withdrawn) {
				step = "-" + step
			}
			upload.steps = append(upload.steps, step)
		}
		upload.attempts = append(upload.attempts, output.Attempts...)
		for _, gateway := range output.Probes {
			verdict := upload.behaviors[slices.Index(upload.order, gateway)].probe.verdict
			upload.machine.FinishProbe(upload.now, gateway, verdict)
		}
		switch {
		case len(output.Probes) > 0:
		case output.WakeAt.IsZero() || output.WakeAt.After(end):
			upload.now = end
			return
		default:
			upload.now = output.WakeAt
		}
	}
}

func (upload *upload) requireSteps(t *testing.T, expected string) {
	t.Helper()
	if actual := strings.Join(upload.steps, " "); actual != expected {
		t.Errorf("steps are %q, expected %q", actual, expected)
	}
}

func TestDeadlineOfAnUpload(t *testing.T) {
	for name, test := range map[string]struct {
		standbys      []Gateway
		receiptWithin time.Duration
		expected      string
	}{
		"three quarters of the phase":          {nil, time.Second, "0@0s 1@1m15s"},
		"a stated time delays a remote upload": {nil, 90 * time.Second, "0@0s 1@1m30s"},
		"no stated time delays the standby":    {[]Gateway{standby}, time.Hour, "0@0s 1@1m15s"},
	} {
		t.Run(name, func(t *testing.T) {
			upload := newScriptedDriver(4, test.standbys...).startUpload()
			upload.attempts[0].RecordUploadStart(upload.now)
			upload.attempts[0].RecordUploadEnd(upload.now, test.receiptWithin)
			upload.runFor(91 * time.Second)
			upload.requireSteps(t, test.expected)
		})
	}
}

func TestSilenceStartsASubstituteThatIsWithdrawnOnce(t *testing.T) {
	for expected, standbys := range map[string][]Gateway{
		"0@0s 1@3s -1@4s 1@8s": nil,
		"0@0s 1@0s -1@4s 1@5s": {standby},
	} {
		upload := newScriptedDriver(4, standbys...).startUpload()
		for range 2 {
			upload.attempts[0].RecordSilence(upload.now, true)
			upload.runFor(4 * time.Second)
			upload.attempts[0].RecordSilence(upload.now, false)
			upload.runFor(time.Second)
		}
		upload.requireSteps(t, expected)
		if upload.attempts[1].Commit() || !upload.attempts[2].Commit() {
			t.Error("Commit does not tell the withdrawn attempt from the open one")
		}
	}
}

func TestCountersignedSubstituteIsNotWithdrawn(t *testing.T) {
	upload := newScriptedDriver(4, standby).startUpload()
	upload.attempts[0].RecordSilence(upload.now, true)
	upload.runFor(time.Second)
	upload.attempts[1].Commit()
	upload.attempts[0].RecordSilence(upload.now, false)
	upload.runFor(time.Second)
	upload.requireSteps(t, "0@0s 1@0s")
}

func TestRestartedGatewayEndsOnlyAnIncompleteRemoteUpload(t *testing.T) {
	for isComplete, expected := range map[bool]string{false: "0@0s 1@0s 0@150ms -1@1s", true: "0@0s 1@0s"} {
		driver := newScriptedDriver(4)
		driver.setBehavior(dead, 0, 1)
		upload := driver.startUpload()
		upload.attempts[0].Finish(upload.now, VerdictFailed)
		upload.runFor(0)
		if isComplete {
			upload.attempts[1].RecordUploadEnd(upload.now, 0)
		}
		driver.setBehavior(healthy, 0, 1)
		upload.runFor(time.Second)
		// Only the acceptance shows that the own gateway will take the update.
		upload.attempts[len(upload.attempts)-1].RecordUploadStart(upload.now)
		upload.runFor(time.Second)
		upload.requireSteps(t, expected)
	}
}

func TestLaterOperationSkipsAGatewayThatWasSilent(t *testing.T) {
	driver := newScriptedDriver(4, standby)
	upload := driver.startUpload()
	upload.attempts[0].RecordSilence(upload.now, true)
	upload.runFor(0)
	upload.attempts[1].Finish(upload.now, VerdictSucceeded)
	upload.operation.Close()
	requireAttempts(t, driver.runOperation(time.Hour), "1@0s")
}

func TestHospitalSpreadsItsUploadsOverThreeValidators(t *testing.T) {
	var actual []int
	for position := range uint16(6) {
		driver := newScriptedDriver(13)
		driver.setBehavior(dead, 0, 2)
		upload := driver.startUpload()
		upload.operation.request.Position = position
		upload.attempts[0].Finish(upload.now, VerdictFailed)
		upload.runFor(0)
		actual = append(actual, slices.Index(driver.order, upload.attempts[1].Gateway))
	}
	if expected := []int{4, 2, 3, 4, 2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("the workstations use indexes %v of their order, expected %v", actual, expected)
	}
}

func TestLateRefusalsWaitForTheGatewayThatHoldsTheUpdate(t *testing.T) {
	upload := newScriptedDriver(4).startUpload()
	upload.operation.request.GracePeriod = 10 * time.Second
	upload.attempts[0].RecordUploadEnd(startTime, 0)
	for _, gateway := range upload.order[1:3] {
		late := protocol.Refusal{Code: protocol.RefusalLate}
		upload.operation.StartAttempt(startTime, gateway).FinishWithRefusal(startTime, late)
	}
	for delay, expected := range map[time.Duration]bool{9 * time.Second: false, 10 * time.Second: true} {
		if isSettled := upload.operation.Advance(startTime.Add(delay)).Refusal != nil; isSettled != expected {
			t.Errorf("isSettled is %t after %v, expected %t", isSettled, delay, expected)
		}
	}
}

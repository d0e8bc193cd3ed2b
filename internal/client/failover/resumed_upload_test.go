package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestUploadReturnsAtOnceToAnOwnGatewayThatKeepsAStepOfEachConnection(t *testing.T) {
	const step = protocol.UploadStepBytes
	for name, test := range map[string]struct {
		// offsets holds the start of each attempt, or -1 for one that fails before its first step.
		offsets     []int
		isContinued bool
	}{
		"progress":              {[]int{0, step, 5 * step, 6 * step}, true},
		"after an idle failure": {[]int{-1, 0}, true},
		"nothing is kept":       {[]int{0, 0}, false},
		"less than a step":      {[]int{0, step, 2*step - 4}, false},
		"no progress":           {[]int{0, -1}, false},
	} {
		driver := newScriptedDriver(4)
		own := driver.order[0]
		operation := driver.machine.StartOperation(Request{Round: 1, Timeout: time.Hour})
		attempts := operation.Advance(startTime).Attempts
		for _, offset := range test.offsets {
			if len(attempts) != 1 || attempts[0].Gateway != own {
				t.Fatalf("%s: the attempts before offset %d are %v, expected one at the own gateway",
					name, offset, attempts)
			}
			if offset >= 0 {
				attempts[0].RecordUploadProgress(offset)
			}
			attempts[0].Finish(startTime, VerdictFailed)
			for _, probed := range operation.Advance(startTime).Probes {
				driver.machine.FinishProbe(startTime, probed, VerdictSucceeded)
			}
			attempts = operation.Advance(startTime).Attempts
		}
		if isContinued := len(attempts) == 1 && attempts[0].Gateway == own; isContinued != test.isContinued {
			t.Errorf("%s: the next attempt is at the own gateway: %t, expected %t", name, isContinued, test.isContinued)
		}
	}
}

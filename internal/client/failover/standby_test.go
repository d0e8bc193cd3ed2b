package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// runUntilSecondAttempt answers each probe of the standby at once, and no other probe. It returns nil after a minute.
func (driver *scriptedDriver) runUntilSecondAttempt(first *Attempt, verdict Verdict, median time.Duration) *Attempt {
	for driver.now.Sub(startTime) < time.Minute {
		output := first.operation.Advance(driver.now)
		switch {
		case len(output.Attempts) > 0:
			return output.Attempts[0]
		case slices.Contains(output.Probes, standby):
			driver.machine.FinishProbe(driver.now, standby, verdict, median)
		default:
			driver.now = output.WakeAt
		}
	}
	return nil
}

func TestBatchIsRepeatedAtTheStandby(t *testing.T) {
	const never = -1
	for name, test := range map[string]struct {
		isHeartbeatLate                bool
		verdict                        Verdict
		median, ownBatchTime, expected time.Duration
	}{
		"late heartbeat":    {isHeartbeatLate: true},
		"after the minimum": {median: time.Millisecond, expected: time.Second},
		"1.5 medians":       {median: 700 * time.Millisecond, expected: 1050 * time.Millisecond},
		"slow link":         {median: time.Millisecond, ownBatchTime: 4 * time.Second, expected: 6 * time.Second},
		"no median":         {expected: never},
		"not if unready":    {isHeartbeatLate: true, verdict: VerdictFailed, expected: never},
	} {
		driver := newScriptedDriver(4, standby)
		driver.machine.ownBatchTime = test.ownBatchTime
		first := driver.commitOwnBatch(updateSizeBytes, 37)
		if test.isHeartbeatLate {
			first.RecordLateHeartbeat(startTime)
		}
		actual := time.Duration(never)
		if second := driver.runUntilSecondAttempt(first, test.verdict, test.median); second != nil {
			actual = driver.now.Sub(startTime)
		}
		if actual != test.expected {
			t.Errorf("%s: the second attempt starts after %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestGatewayWhoseBatchIsCreditedBecomesPreferred(t *testing.T) {
	for expectedIndex, isOtherBatchCredited := range []bool{false, true} {
		driver := newScriptedDriver(4, standby)
		first := driver.commitOwnBatch(updateSizeBytes, 0)
		first.operation.StartAttempt(startTime, standby).RecordCommitment(startTime, Batch{})
		if isOtherBatchCredited {
			first.RecordOtherBatchCredited()
		}
		first.Finish(startTime, VerdictSucceeded)
		first.operation.Close()
		requireAttempts(t, driver.runOperation(time.Hour), fmt.Sprint(expectedIndex, "@0s"))
	}
}

package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// runUntilSecondAttempt answers each probe of the standby at once, and no other probe. It returns nil after a minute.
func (driver *scriptedDriver) runUntilSecondAttempt(first *Attempt, verdict Verdict, status protocol.Status) *Attempt {
	for driver.now.Sub(startTime) < time.Minute {
		output := first.operation.Advance(driver.now)
		switch {
		case len(output.Attempts) > 0:
			return output.Attempts[0]
		case slices.Contains(output.Probes, standby):
			driver.machine.FinishProbe(driver.now, standby, verdict, status)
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
		"after the median":  {median: 1050 * time.Millisecond, expected: 1050 * time.Millisecond},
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
		status := protocol.Status{MedianBatchTime: test.median}
		if second := driver.runUntilSecondAttempt(first, test.verdict, status); second != nil {
			actual = driver.now.Sub(startTime)
		}
		if actual != test.expected {
			t.Errorf("%s: the second attempt starts after %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestMembersLearnOfAMedianAtAboutTheSameTime(t *testing.T) {
	for knownAfter := time.Second; knownAfter < 3*time.Second; knownAfter += 50 * time.Millisecond {
		driver := newScriptedDriver(4, standby)
		first := driver.commitOwnBatch(updateSizeBytes, 37)
		for driver.now.Sub(startTime) < knownAfter {
			output := first.operation.Advance(driver.now)
			if slices.Contains(output.Probes, standby) {
				driver.machine.FinishProbe(driver.now, standby, VerdictSucceeded, protocol.Status{})
			} else {
				driver.now = output.WakeAt
			}
		}
		driver.runUntilSecondAttempt(first, VerdictSucceeded, protocol.Status{MedianBatchTime: time.Second})
		if delay := driver.now.Sub(startTime) - knownAfter; delay > knownAfter/8 {
			t.Errorf("a median that is known after %v is used %v later, expected an eighth at most", knownAfter, delay)
		}
	}
}

func TestOnlyAWorkstationThatMissedARoundJoinsTheOpenBatchOfTheSpare(t *testing.T) {
	for name, test := range map[string]struct {
		round                    uint64
		hasOpenBatch, isExpected bool
	}{
		"credited in the previous round": {round: 2, hasOpenBatch: true},
		"idle spare":                     {round: 3},
		"colleagues at the spare":        {round: 3, hasOpenBatch: true, isExpected: true},
	} {
		driver := newScriptedDriver(4, standby)
		credited := driver.commitOwnBatch(updateSizeBytes, 0)
		credited.Finish(startTime, VerdictSucceeded)
		credited.operation.Close()
		first := driver.machine.StartOperation(test.round, time.Hour).StartAttempt(startTime, driver.order[0])
		first.RecordUploadStart(startTime)
		status := protocol.Status{HasOpenBatch: test.hasOpenBatch, MedianBatchTime: 1}
		second := driver.runUntilSecondAttempt(first, VerdictSucceeded, status)
		if isStarted := second != nil; isStarted != test.isExpected {
			t.Fatalf("%s: isStarted is %t for the second attempt, expected %t", name, isStarted, test.isExpected)
		}
		if second == nil {
			continue
		}
		second.RecordCommitment(startTime, Batch{})
		first.Finish(startTime, VerdictSucceeded)
		if driver.machine.lastServing != standby {
			t.Errorf("%s: the preferred gateway is %v, expected the standby", name, driver.machine.lastServing)
		}
	}
}

func TestAttemptAtTheSpareIsWithdrawnOnceIfTheHeartbeatsResume(t *testing.T) {
	driver := newScriptedDriver(4, standby)
	first := driver.commitOwnBatch(updateSizeBytes, 37)
	for _, expected := range []bool{true, false} {
		first.RecordLateHeartbeat(startTime)
		second := driver.runUntilSecondAttempt(first, VerdictSucceeded, protocol.Status{})
		isWithdrawn := second.WithdrawIfRedundant()
		if isWithdrawn {
			t.Fatal("the second attempt is withdrawn while the heartbeat is late")
		}
		first.RecordResumedHeartbeat()
		isWithdrawn = second.WithdrawIfRedundant()
		if isWithdrawn != expected {
			t.Fatalf("isWithdrawn is %t after a heartbeat, expected %t", isWithdrawn, expected)
		}
	}
}

func TestOverdueBatchIsRepeatedAtTheSpareAfterAWithdrawal(t *testing.T) {
	driver := newScriptedDriver(4, standby)
	first := driver.commitOwnBatch(updateSizeBytes, 37)
	status := protocol.Status{MedianBatchTime: time.Millisecond}
	first.RecordLateHeartbeat(startTime)
	second := driver.runUntilSecondAttempt(first, VerdictSucceeded, status)
	first.RecordResumedHeartbeat()
	second.WithdrawIfRedundant()
	driver.runUntilSecondAttempt(first, VerdictSucceeded, status)
	if elapsed := driver.now.Sub(startTime); elapsed != time.Second {
		t.Errorf("the next attempt starts after %v, expected 1s", elapsed)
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

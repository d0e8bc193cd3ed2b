package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

const (
	gracePeriod     = 10 * time.Second
	updateSizeBytes = 20_000_000
)

// commitOwnBatch returns an attempt at the own gateway, which has committed to 38 members at startTime.
func (driver *scriptedDriver) commitOwnBatch(sizeBytes, position int) *Attempt {
	attempt := driver.machine.StartOperation(1, time.Hour).StartAttempt(startTime, driver.order[0])
	members := make([]protocol.BatchMember, 38)
	members[position].Workstation = 1
	batch := Batch{GracePeriod: gracePeriod, UpdateSizeBytes: sizeBytes, Members: members, Workstation: 1}
	attempt.RecordCommitment(startTime, batch)
	attempt.RecordCommitment(startTime.Add(time.Second), batch) // A rebuilt batch changes no time.
	return attempt
}

func TestMembersOfAnOverdueBatchAreStaggered(t *testing.T) {
	for _, test := range []struct {
		sizeBytes, position                  int
		expectedDelay, expectedExclusiveTime time.Duration
	}{
		{updateSizeBytes, 0, 2 * time.Second, gracePeriod},
		{updateSizeBytes, 18, 4800 * time.Millisecond, gracePeriod},
		{updateSizeBytes, 37, 7840 * time.Millisecond, gracePeriod},
		{5 * updateSizeBytes, 37, 33200 * time.Millisecond, 36 * time.Second},
	} {
		driver := newScriptedDriver(4)
		operation := driver.commitOwnBatch(test.sizeBytes, test.position).operation
		delay := operation.Advance(startTime).WakeAt.Sub(startTime)
		exclusiveTime := operation.StartAttempt(startTime, driver.order[1]).GetCountersignDelay(startTime)
		if delay != test.expectedDelay || exclusiveTime != test.expectedExclusiveTime {
			t.Errorf("%+v: delay=%v and exclusiveTime=%v", test, delay, exclusiveTime)
		}
	}
}

func TestBatchIsExclusiveAgainstOtherHospitalsWithinItsStatedTime(t *testing.T) {
	const statedTime = gracePeriod / 2
	driver := newScriptedDriver(4, standby)
	own := driver.commitOwnBatch(updateSizeBytes, 0)
	own.SetStallTimeout(startTime, statedTime)
	local := own.operation.StartAttempt(startTime, standby)
	remote := own.operation.StartAttempt(startTime, driver.order[2])
	own.Finish(startTime, VerdictSucceeded)
	localDelay, remoteDelay := local.GetCountersignDelay(startTime), remote.GetCountersignDelay(startTime)
	if localDelay != 0 || remoteDelay != statedTime {
		t.Errorf("localDelay=%v and remoteDelay=%v, expected 0s and %v", localDelay, remoteDelay, statedTime)
	}
}

func TestUnrequestedMedianDoesNotMakeABatchOverdue(t *testing.T) {
	driver := newScriptedDriver(4)
	operation := driver.commitOwnBatch(updateSizeBytes, 0).operation
	now := startTime.Add(time.Second)
	driver.machine.FinishProbe(now, driver.order[1], VerdictSucceeded, protocol.Status{MedianBatchTime: 1})
	if output := operation.Advance(now); len(output.Probes)+len(output.Attempts) > 0 {
		t.Errorf("output is %+v, expected no failover before minBatchTimeout", output)
	}
}

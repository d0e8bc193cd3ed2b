package main

import (
	"slices"
	"testing"
)

func newFailedFixture(faultyValidators ...int) *fixture {
	run := newFixture()
	run.scenario["expect"] = object{"outcomes": []string{"any", "published"}}
	run.entries[firstResultIndex]["outcome"] = "failed"
	run.entries[firstResultIndex]["aggregate_digest"] = ""
	run.report["rounds"] = []object{{"recovery_message_count": 4, "faulty_validators": faultyValidators}, {}}
	return run
}

func TestRoundMayFailOnlyBeyondTheFaultLimit(t *testing.T) {
	run := newFailedFixture(0, 1)
	run.addFault("kill", -1, 0, 1, 2, 3, 4)
	if exitCode, output := run.runChecker(t); exitCode != 0 {
		t.Errorf("exit code is %d, expected 0:\n%s", exitCode, output)
	}
	requireBroken(t, newFailedFixture(0), promiseFailure)

	run = newFailedFixture(0, 1)
	run.entries[firstResultIndex]["aggregate_digest"] = "00"
	requireBroken(t, run, promiseFailure)

	run = newFailedFixture(0, 1)
	run.entries = slices.Delete(run.entries, firstCreditIndex, firstCreditIndex+2)
	requireBroken(t, run, promiseAbort)
}

// f hospitals that revoke all their workstations leave the sums, and so the survivor minimum, as they were.
func TestSurvivorMinimumRestoresRevokedWorkstations(t *testing.T) {
	enrolledCounts := map[string]int{}
	restoredCounts := map[string]int{}
	for index := range 60 {
		restoredCounts[formatHospitalName(index)] = 40
		if index >= 19 {
			enrolledCounts[formatHospitalName(index)] = 40
		}
	}
	if actual := maximizeSum(enrolledCounts, restoredCounts, 19, 19); actual != 41*40 {
		t.Errorf("the sum without the f largest is %d, expected %d", actual, 41*40)
	}
}

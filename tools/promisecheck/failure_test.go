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

package main

import (
	"fmt"
	"testing"
)

// At a scale of 1,000, a unit is 123 steps, so the mean of 4,000,000 values has a deviation of 0.55% of a step.
func TestToleranceOfTheModelFollowsTheRoundsResolution(t *testing.T) {
	for _, test := range []struct {
		scaleLimit, normLimit, mean float64
		isAccepted                  bool
	}{{1000, 0, 0.99, true}, {1000, 0, 0.9, false}, {1000, 0.001, 0.99, false}, {0, 0, 0.99, false}} {
		run := newFixture()
		for _, entry := range run.entries {
			entry["scale_limit"] = test.scaleLimit
			entry["norm_limit"] = fmt.Sprint(test.normLimit)
		}
		run.files["4/summary.json"] = formatSummary(4, test.mean*trainerStep)
		if exitCode, output := run.runAgentChecker(t); (exitCode == 0) != test.isAccepted {
			t.Errorf("%+v: exit code is %d:\n%s", test, exitCode, output)
		}
	}
}

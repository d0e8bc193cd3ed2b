package main

import (
	"strings"
	"testing"
)

func TestFirewalledWorkstationsMustLearnTheTrueOutcome(t *testing.T) {
	for _, test := range []struct{ creditedOutcome, uncreditedOutcome, expectedVerdict string }{
		{"finalized", "late", "kept    "},
		{"finalized", "unknown", "BROKEN  "},
		{"finalized", "finalized", "BROKEN  "},
		{"late", "late", "BROKEN  "},
	} {
		run := newFixture()
		run.scenario["firewall"] = "drop"
		run.alterHistory = func(history []object) []object {
			for _, line := range history {
				line["settled_outcome"] = test.uncreditedOutcome
			}
			history[0]["outcome"] = "unknown"
			history[0]["settled_outcome"] = test.creditedOutcome
			return history
		}
		if _, output := run.runChecker(t); !strings.Contains(output, test.expectedVerdict+promiseSettled) {
			t.Errorf("%+v: the output is:\n%s", test, output)
		}
	}
}

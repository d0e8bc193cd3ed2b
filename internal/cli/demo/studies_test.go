package demo_test

import (
	"regexp"
	"testing"
)

func TestEachStudyGetsTheMeanOfItsOwnHospitals(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(), "--validators", "4", "--members", "2", "--workstations", "12",
		"--studies", "2", "--rounds", "2").CombinedOutput()
	if err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	// The second study has one validator's hospital and both members.
	for _, study := range []string{"study-1", "study-2"} {
		rows := regexp.MustCompile(`(?m)^`+study+` +\d+ +6 +0 .* within the rounding bound`).FindAll(output, -1)
		if len(rows) != 2 {
			t.Errorf("%d rounds of %s have 6 credits and a checked model, expected 2:\n%s", len(rows), study, output)
		}
	}
}

package demo_test

import (
	"regexp"
	"testing"
)

func TestStandbyTakesOver(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(),
		"--validators", "4", "--workstations", "12", "--rounds", "3", "--takeover").CombinedOutput()
	expected := `(?m)hospital-1 is killed.*\n(.*\n)* +2 +11 +1 .*\n(.*\n)* +3 +11 +1 `
	if err != nil || !regexp.MustCompile(expected).Match(output) {
		t.Errorf("the demo ended with %v, expected output that matches %s:\n%s", err, expected, output)
	}
}

package demo_test

import (
	"regexp"
	"testing"
)

func TestMaliciousWorkstationIsCaught(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(),
		"--validators", "4", "--workstations", "12", "--rounds", "3", "--malicious").CombinedOutput()
	if err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	expected := `(?m)^ +2 +11 +1 .* skipped: .*\n(.*\n)* +3 .* within the noise bound`
	if !regexp.MustCompile(expected).Match(output) {
		t.Errorf("the output does not match %s:\n%s", expected, output)
	}
}

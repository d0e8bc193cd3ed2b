package demo_test

import (
	"regexp"
	"testing"
)

func TestMaliciousWorkstationIsCaught(t *testing.T) {
	t.Parallel()
	output, err := newDemoCommand(t, t.TempDir(),
		"--validators", "4", "--workstations", "12", "--rounds", "4", "--malicious").CombinedOutput()
	if err != nil {
		t.Fatalf("demo: %v\n%s", err, output)
	}
	expected := `(?m)^ +2 +11 +1 .* skipped: .*\n.* two mask layers(.*\n)+ +3 +11 +1 .* skipped: (.*\n)+` +
		` +hospital-3 is found guilty(.*\n)+ +4 +9 +0 .* within the rounding bound`
	if !regexp.MustCompile(expected).Match(output) {
		t.Errorf("the output does not match %s:\n%s", expected, output)
	}
}

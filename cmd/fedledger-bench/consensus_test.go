package main

import (
	"regexp"
	"testing"
)

func TestConsensusBenchmark(t *testing.T) {
	t.Parallel()
	expected := regexp.MustCompile(`^light: payloads=1 samples=3 median_ms=[0-9].*\n` +
		`burst: payloads=1535 samples=2 median_ms=[0-9].*\n$`)
	for _, policy := range []string{"--rotate-leader=false", "--rotate-leader"} {
		output, err := runBench(t, "consensus", policy,
			"--validators", "4", "--light-samples", "3", "--burst-samples", "2", "--burst-payloads", "1535")
		if err != nil || !expected.MatchString(output) {
			t.Errorf("%s ended with %v, expected output that matches %q:\n%s", policy, err, expected, output)
		}
	}
	requireFailure(t, "a burst has 2400 payloads, expected 1 to 1536", "consensus", "--validators", "4")
}

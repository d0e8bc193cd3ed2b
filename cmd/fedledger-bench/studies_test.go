package main

import (
	"os/exec"
	"strings"
	"testing"
)

func TestStudiesKeepTheirPromises(t *testing.T) {
	t.Parallel()
	const path = "../../scenarios/studies-smoke.json"
	directory := t.TempDir()
	requireSuccess(t, "run", path, "--output", directory)
	output, err := exec.CommandContext(t.Context(), "go", "run",
		"../../tools/promisecheck", path, directory).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "kept    each study's statement") {
		t.Errorf("promisecheck ended with %v:\n%s", err, output)
	}
}

func TestStudyWithTooFewReleasesFailsTheRun(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"rounds":0,"expect":{"outcomes":[]},"studies":[{"name":"lung","hospitals":[0,1,2],
		"collusion_limit":1,"parameters":10,"rounds":1,"dropout_fraction":1,"settings":{"submit_timeout":"100ms"},
		"expect":{"published":1}}]`)
	requireFailure(t, "study lung has 0 published and 1 aborted rounds", "run", path, "--output", t.TempDir())
}

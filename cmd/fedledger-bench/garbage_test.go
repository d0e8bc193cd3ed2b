package main

import (
	"os/exec"
	"testing"
)

func TestGarbageIsSkipped(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"hospitals":[2,2,2,2,2,2,2],"rounds":3,"submit_timeout_s":15,
		"expect":{"outcomes":["published","published","published"]},
		"workstation_faults":[{"kind":"garbage_update","fraction":1,"hospitals":[2],"rounds":[1]},
			{"kind":"garbage_update","fraction":1,"hospitals":[5],"rounds":[2]}]`)
	directory := t.TempDir()
	requireSuccess(t, "run", path, "--output", directory)
	checker := exec.CommandContext(t.Context(), "go", "run", "../../tools/promisecheck", path, directory)
	output, err := checker.CombinedOutput()
	if err != nil {
		t.Errorf("promisecheck: %v\n%s", err, output)
	}
}

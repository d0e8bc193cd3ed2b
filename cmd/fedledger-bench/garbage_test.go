package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestGarbageIsSkippedAndItsSourcesAreExcluded(t *testing.T) {
	t.Parallel()
	// Round 1 has one mask layer. In round 2 hospital 5 has invalid proofs, and hospital 4 false commitments. So does
	// hospital 0 in the last round, whose verdicts the runner must wait for.
	path := writeScenario(t, `"hospitals":[2,2,2,2,2,2,2],"rounds":4,"submit_timeout_s":15,
		"expect":{"outcomes":["published","published","published","published"]},
		"workstation_faults":[{"kind":"garbage_update","fraction":1,"hospitals":[4,5],"rounds":[1,2]},
			{"kind":"garbage_update","fraction":1,"hospitals":[0],"rounds":[4]}]`)
	directory := t.TempDir()
	requireSuccess(t, "run", path, "--output", directory)
	entries, _ := os.ReadFile(filepath.Join(directory, "validators", "0", "entries.jsonl"))
	for _, expected := range []string{
		`"round":2,"hospital":"hospital-4","verdict":"guilty"`, `"round":4,"hospital":"hospital-0","verdict":"guilty"`,
	} {
		if !strings.Contains(string(entries), expected) {
			t.Errorf("the log lacks %s", expected)
		}
	}
	rounds := readReport(t, directory).Rounds
	if rounds[0].MaskLayerCount != 1 || rounds[1].MaskLayerCount != 2 || rounds[1].InvestigationSeconds <= 0 ||
		rounds[1].OverlapsInvestigation || !rounds[2].OverlapsInvestigation ||
		rounds[1].CreditedCount != 12 || rounds[2].CreditedCount != 12 {
		t.Errorf("the rounds are %+v, expected two layers from round 2 on, its investigation during round 3, and 12 "+
			"credits in both", rounds)
	}
	checker := exec.CommandContext(t.Context(), "go", "run", "../../tools/promisecheck", path, directory)
	output, err := checker.CombinedOutput()
	if err != nil {
		t.Errorf("promisecheck: %v\n%s", err, output)
	}
}

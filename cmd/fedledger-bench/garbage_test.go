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
	// Hospital 2 answers falsely for round 1, and hospital 5 never answers for round 2.
	path := writeScenario(t, `"hospitals":[2,2,2,2,2,2,2],"rounds":5,"submit_timeout_s":15,
		"expect":{"outcomes":["published","published","published","published","published"]},
		"workstation_faults":[{"kind":"garbage_update","fraction":1,"hospitals":[2],"rounds":[1]},
			{"kind":"garbage_update","fraction":1,"hospitals":[5],"rounds":[2]}]`)
	directory := t.TempDir()
	requireSuccess(t, "run", path, "--output", directory)
	entries, _ := os.ReadFile(filepath.Join(directory, "validators", "0", "entries.jsonl"))
	for _, expected := range []string{`"hospital-2","verdict":"guilty"`, `"hospital-5","verdict":"overdue"`} {
		if !strings.Contains(string(entries), expected) {
			t.Errorf("the log lacks %s", expected)
		}
	}
	rounds := readReport(t, directory).Rounds
	if rounds[0].InvestigationSeconds <= 0 || rounds[1].InvestigationSeconds != 0 ||
		!rounds[2].OverlapsInvestigation || rounds[4].CreditedCount != 10 {
		t.Errorf("the rounds are %+v, expected a time for the first investigation, none for the second, which "+
			"overlaps round 3, and 10 credits in round 5", rounds)
	}
	checker := exec.CommandContext(t.Context(), "go", "run", "../../tools/promisecheck", path, directory)
	output, err := checker.CombinedOutput()
	if err != nil {
		t.Errorf("promisecheck: %v\n%s", err, output)
	}
}

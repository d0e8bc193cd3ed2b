package main

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/internal/testing/bench/report"
)

// Hospital 4 is a member whose link takes a second for the packed aggregate, from which its gateway derives the model.
// The validator of hospital 3 is dead.
func TestCycleIncludesTheDownloadOverTheSlowestLink(t *testing.T) {
	t.Parallel()
	const workstationsPerHospital, linkSeconds = 3, 1.0
	// After a kill in round 2, a request to the dead validator can time out, which alone would satisfy the lower bound.
	for processCount, killRound := range map[string]string{"1": "2", "2": "1"} {
		path := writeScenario(t, `"hospitals":[3,3,3,3,3],"validator_count":4,"rounds":2,"parameters":250000,
			"expect":{"outcomes":["published","published"]},"links":[{"hospitals":[4],"mbit_s":3,"queue_s":0.01}],
			"validator_faults":[{"kind":"kill","validators":[3],"round":`+killRound+`,"phase":"check_in","delay_s":0}]`)
		directory := t.TempDir()
		requireSuccess(t, "run", path, "--output", directory, "--processes", processCount)
		rounds := readReport(t, directory).Rounds
		first, last := rounds[0], rounds[1]
		if first.CycleSeconds != 0 || math.Abs(last.CycleSeconds-last.RoundSeconds-last.ModelDownloadSeconds) > 1e-6 {
			t.Errorf("the rounds are %+v, expected cycle_s only in the last, as round_s plus model_download_s", rounds)
		}
		// The transfer cannot begin before the validators close the submit phase.
		minSeconds := last.Hospitals[0]["submit_due"] + 0.9*linkSeconds
		if actual := last.Hospitals[4]["model"]; actual < minSeconds {
			t.Errorf("hospital 4 has the model at %.2f s, expected at least %.2f", actual, minSeconds)
		}
		history, _ := os.ReadFile(filepath.Join(directory, "history.jsonl"))
		downloadCounts := map[int]int{}
		for text := range bytes.Lines(history) {
			var line report.HistoryLine
			if err := json.Unmarshal(text, &line); err != nil {
				t.Fatal(err)
			}
			if !bytes.Contains(text, []byte(`"model_verified_at"`)) {
				continue
			}
			downloadCounts[line.Workstation/workstationsPerHospital]++
			if line.Round != 2 || line.VerifiedAt == 0 || line.ModelVerifiedAt < line.VerifiedAt {
				t.Errorf("the history has %s, expected model_verified_at only after a receipt of round 2", text)
			}
		}
		for _, hospital := range []int{0, 1, 2, 4} {
			if downloadCounts[hospital] != 1 {
				t.Errorf("hospital %d has %d downloads, expected 1", hospital, downloadCounts[hospital])
			}
		}
	}
}

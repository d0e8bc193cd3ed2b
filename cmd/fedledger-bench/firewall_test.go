package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFirewalledWorkstationsSettleTheirOutcomes(t *testing.T) {
	t.Parallel()
	// The three workstations of hospital 1 are late, and their validator misses the end of the round.
	_, directory := runScenario(t, `"firewall":"drop","submit_timeout_s":6,
		"workstation_faults":[{"kind":"late","fraction":1,"hospitals":[1]}],
		"validator_faults":[{"kind":"kill","validators":[1],"round":1,"phase":"submit","delay_s":0,"duration_s":8}]`)
	history, err := os.ReadFile(filepath.Join(directory, "history.jsonl"))
	if count := strings.Count(string(history), `"settled_outcome":"late"`); err != nil || count != 3 {
		t.Errorf("%d outcomes are settled as late (error %v), expected 3:\n%s", count, err, history)
	}
}

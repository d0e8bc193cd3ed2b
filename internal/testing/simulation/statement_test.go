package simulation_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/simulation"
)

// runPoisonedSchedule also requires that an auditor accepts the log, and verifies no credit of a hidden source.
func runPoisonedSchedule(t *testing.T, schedule *simulation.Schedule) simulation.Result {
	t.Helper()
	result := runSchedule(t, schedule)
	statement, err := computeStatement(t, result.Log)
	if err != nil {
		t.Fatal(err)
	}
	hiddenCounts := countHiddenContributions(t, result)
	for _, credit := range statement.Credits {
		if expected := hiddenCounts[credit.Hospital]; credit.UnverifiedContributions < expected {
			t.Errorf("%s has %d unverified contributions, expected at least %d",
				credit.Hospital, credit.UnverifiedContributions, expected)
		}
	}
	return result
}

func computeStatement(t *testing.T, log simulation.LogCopy) (*audit.Statement, error) {
	directory := t.TempDir()
	genesisFile, formatErr := log.Genesis.Format()
	genesis, parseErr := audit.ParseGenesis(genesisFile)
	lines := append(bytes.Join(log.Entries, []byte{'\n'}), '\n')
	err := errors.Join(formatErr, parseErr,
		os.WriteFile(filepath.Join(directory, "entries.jsonl"), lines, 0o600),
		os.WriteFile(filepath.Join(directory, "checkpoint"), []byte(log.Checkpoint), 0o600))
	if err != nil {
		return nil, err
	}
	return audit.ComputeStatement(t.Context(), genesis, directory, audit.Period{})
}

// countHiddenContributions returns, by hospital, its contributions to the investigated rounds that it poisoned and in
// which no hospital is guilty.
func countHiddenContributions(t *testing.T, result simulation.Result) map[string]uint64 {
	countsByRound := map[uint64]uint64{}
	isUnresolved := map[uint64]bool{}
	for _, line := range result.Log.Entries {
		// A verdict has all the fields that are read from the other types.
		var entry auditlog.Verdict
		err := json.Unmarshal(line, &entry)
		switch {
		case err != nil:
			t.Fatal(err)
		case entry.Type == auditlog.TypeContribution && entry.Hospital == result.PoisonSources[entry.Round]:
			countsByRound[entry.Round]++
		case entry.Type == auditlog.TypeInvestigation:
			isUnresolved[entry.Round] = true
		case entry.Verdict == auditlog.VerdictGuilty:
			delete(isUnresolved, entry.Round)
		}
	}
	counts := map[string]uint64{}
	for round := range isUnresolved {
		counts[result.PoisonSources[round]] += countsByRound[round]
	}
	return counts
}

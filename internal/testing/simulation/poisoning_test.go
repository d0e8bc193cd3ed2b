package simulation_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/audit"
	"tavora.example/fedledger/internal/testing/simulation"
	"tavora.example/fedledger/internal/wire/canonical"
)

// The schedules' own checks require each due verdict, and allow no other.
func TestMaliciousHospitalsAreConvictedAndAnAuditorAgrees(t *testing.T) {
	t.Parallel()
	invalidProofCount := 0
	for seed := range uint64(3) {
		schedule := simulation.NewSchedule(seed, 7)
		schedule.RoundCount = 20
		schedule.Hospitals[0].IsMalicious = true
		schedule.Hospitals[1].IsMalicious = true
		result := runSchedule(t, schedule)
		requireCount(t, result, "rounds published", 20)
		requireCount(t, result, "verdicts guilty", 2)
		invalidProofCount += result.Counts["garbage with an invalid proof"]
		statement, err := computeStatement(t, result.Log)
		if err != nil {
			t.Fatal(err)
		}
		for index, credit := range statement.Credits {
			if (credit.GuiltyVerdicts == 1) != (index < 2) || credit.UnverifiedContributions != 0 {
				t.Errorf("the statement of %s has the findings %+v", credit.Hospital, credit.Findings)
			}
		}
	}
	if invalidProofCount == 0 {
		t.Error("no source has tried an invalid proof")
	}
}

func TestInvestigationsUnderGeneratedFaultsConvictNobody(t *testing.T) {
	t.Parallel()
	generateSchedule := func(seed uint64, validatorCount int) *simulation.Schedule {
		schedule := simulation.GenerateSchedule(seed, validatorCount)
		schedule.InvestigateEveryRound()
		return schedule
	}
	counts := simulation.Sweep(generateSchedule, 1, 6, []int{4, 7}, 2, func(result simulation.Result) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	})
	if counts["investigations"] == 0 || counts["verdicts guilty"] != 0 {
		t.Errorf("%d investigations have %d verdicts, expected some with none",
			counts["investigations"], counts["verdicts guilty"])
	}
}

func computeStatement(t *testing.T, log simulation.LogCopy) (*audit.Statement, error) {
	directory := t.TempDir()
	genesisFile, formatErr := log.Genesis.Format()
	genesis, parseErr := audit.ParseGenesis(genesisFile)
	lines := append(bytes.Join(log.Entries, []byte{'\n'}), '\n')
	var epochLines []byte
	for _, proof := range log.EpochProofs {
		epochLines = append(append(epochLines, canonical.EncodeJSON(proof)...), '\n')
	}
	err := errors.Join(formatErr, parseErr,
		os.WriteFile(filepath.Join(directory, "epochs.jsonl"), epochLines, 0o600),
		os.WriteFile(filepath.Join(directory, "entries.jsonl"), lines, 0o600),
		os.WriteFile(filepath.Join(directory, "checkpoint"), []byte(log.Checkpoint), 0o600))
	if err != nil {
		return nil, err
	}
	return audit.ComputeStatement(t.Context(), genesis, directory, audit.Period{})
}

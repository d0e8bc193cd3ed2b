package validator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/validator/integrity"
)

func checkDataDirectory(t *testing.T, dataDirectory string) *integrity.Report {
	view, err := store.OpenView(dataDirectory)
	requireSuccess(t, err)
	defer view.Close()
	report, err := integrity.Check(view, t.Context().Err)
	requireSuccess(t, err)
	return report
}

// Format version 1 could lose records without a trace in the store. Here each validator lacks a different entry, so
// the log survives only if none discards more than it has lost.
func TestScrubRefillsEntriesThatAllValidatorsLostSilently(t *testing.T) {
	t.Parallel()
	consortium, _ := startConsortiumAfterRound(t)
	waitForReports := func(description string, isReached func(*integrity.Report) bool) {
		deadline := time.Now().Add(testTimeout / 2)
		for index := range validatorCount {
			for !isReached(checkDataDirectory(t, consortium.GetDataDirectory(index))) {
				if time.Now().After(deadline) {
					t.Fatalf("validator %d lacks %s:\n%s", index, description,
						readFile(t, consortium.GetLogPath(index)))
				}
				time.Sleep(store.SyncDelay)
			}
		}
	}
	waitForReports("round 2", func(report *integrity.Report) bool { return report.Snapshot.Domain.Round == 2 })
	for index := range validatorCount {
		consortium.terminateValidator(t, index)
		disk, err := store.Open(consortium.GetDataDirectory(index))
		requireSuccess(t, err)
		key := store.NewKey("logstore/v1/entry", uint64(2+2*index))
		disk.Write(new(store.Batch).DeleteRange(key, append(key, 0)))
		requireSuccess(t, disk.Close())
		if count := checkDataDirectory(t, consortium.GetDataDirectory(index)).DamagedEntryCount; count != 1 {
			t.Fatalf("validator %d has %d damaged entries, expected 1", index, count)
		}
	}
	consortium.startValidators(t)
	waitForReports("an intact log", func(report *integrity.Report) bool {
		return report.DamagedEntryCount == 0 && report.MissingEntryCount == 0 && report.Snapshot.Domain.Round == 2
	})
}

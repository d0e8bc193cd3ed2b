package agent

import (
	"context"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"tavora.example/fedledger/workstation"
)

func listRecords(t *testing.T, directory Directory, maxCount uint64) (records []*Record) {
	for record, err := range directory.IterateRecords(maxCount) {
		requireNoError(t, err)
		records = append(records, record)
	}
	return records
}

func TestOldRecordsTakeABoundedNumberOfFiles(t *testing.T) {
	const absentRound, damagedRound, pendingRound, lastRound = 5, 6, 7, keptRecordCount + archiveBatchSize + 50
	directory := Directory(t.TempDir())
	requireNoError(t, os.Mkdir(directory.getRoundsPath(), 0o700))
	requireNoError(t, directory.saveRecord(newRecordWithEpochs(2, 2)))
	for round := uint64(3); round <= lastRound; round++ {
		content, _ := json.Marshal(Record{
			Version: 1, Round: round, Outcome: workstation.OutcomeUnknown, Receipt: &workstation.Receipt{Round: round},
		})
		requireNoError(t, os.WriteFile(directory.getRecordPath(round), content, 0o600))
	}
	requireNoError(t, os.Remove(directory.getRecordPath(absentRound)))
	requireNoError(t, os.Truncate(directory.getRecordPath(damagedRound), 60))
	expected := listRecords(t, directory, 0)
	requireRecords := func(expectedFileCount int) {
		t.Helper()
		rounds, _ := directory.listRecordRounds()
		if len(rounds) != expectedFileCount || !reflect.DeepEqual(listRecords(t, directory, 0), expected) ||
			!reflect.DeepEqual(listRecords(t, directory, lastRound-10), expected[9:]) {
			t.Fatalf("%d records have files, expected %d, or the records have changed", len(rounds), expectedFileCount)
		}
	}

	// A crash after the first batch tears a line.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireNoError(t, directory.archiveRecords(canceled, []uint64{pendingRound}))
	lines, err := os.ReadFile(directory.getArchivePath())
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(directory.getArchivePath(), append(lines, `{"version":1,"round":25`...), 0o600))
	requireRecords(lastRound - archiveBatchSize)

	finished := make(chan struct{})
	close(finished)
	requireNoError(t, (&agent{Options: Options{Directory: directory}}).runBacklog(t.Context(), finished))
	requireRecords(keptRecordCount + 1)
}

package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tavora.example/fedledger/workstation"
)

const epochProofSizeBytes = 14_000

func newRecordWithEpochs(round uint64, epochCount int) *Record {
	record := &Record{Version: recordVersion, Round: round, Receipt: &workstation.Receipt{Round: round}}
	for index := range epochCount {
		record.Receipt.Epochs = append(record.Receipt.Epochs,
			workstation.ProvenEntry{Proof: strings.Repeat(string(rune('a'+index)), epochProofSizeBytes)})
	}
	return record
}

func newRecordDirectory(t *testing.T) Directory {
	directory := Directory(t.TempDir())
	requireNoError(t, os.Mkdir(directory.getRoundsPath(), 0o700))
	return directory
}

func requireStoredReceipt(t *testing.T, directory Directory, expected *Record) {
	t.Helper()
	actual, err := directory.LoadRecord(expected.Round)
	requireNoError(t, err)
	if !reflect.DeepEqual(actual.Receipt, expected.Receipt) {
		t.Fatalf("the loaded receipt of round %d differs from the saved one", expected.Round)
	}
}

func TestRecordsDoNotRepeatEpochProofs(t *testing.T) {
	directory := newRecordDirectory(t)
	for round := range 20 {
		requireNoError(t, directory.saveRecord(newRecordWithEpochs(uint64(round+1), 1+round/10)))
	}
	requireStoredReceipt(t, directory, newRecordWithEpochs(10, 1))
	requireStoredReceipt(t, directory, newRecordWithEpochs(11, 2))
	files, err := os.ReadDir(directory.getRoundsPath())
	requireNoError(t, err)
	var sizeBytes int64
	for _, file := range files {
		info, err := file.Info()
		requireNoError(t, err)
		sizeBytes += info.Size()
	}
	if sizeBytes > 4*epochProofSizeBytes {
		t.Errorf("20 records take %d bytes, expected at most %d", sizeBytes, 4*epochProofSizeBytes)
	}
}

func TestVersion1RecordKeepsItsEpochProofs(t *testing.T) {
	directory := newRecordDirectory(t)
	record := newRecordWithEpochs(1, 2)
	record.Version = 1
	record.Outcome = workstation.OutcomeUnknown
	content, err := json.Marshal(record)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(directory.getRecordPath(1), content, 0o600))
	requireStoredReceipt(t, directory, record)
	requireNoError(t, directory.saveRecord(record))
	requireStoredReceipt(t, directory, record)
}

func TestLostEpochsFileLosesNoReceipt(t *testing.T) {
	directory := newRecordDirectory(t)
	requireNoError(t, directory.saveRecord(newRecordWithEpochs(1, 2)))
	paths, _ := filepath.Glob(filepath.Join(directory.getRoundsPath(), "*.epochs"))
	if len(paths) != 1 {
		t.Fatalf("the epochs files are %q, expected one", paths)
	}
	requireNoError(t, os.WriteFile(paths[0], []byte(`[{"entry":"damaged"}]`), 0o600))
	requireStoredReceipt(t, directory, newRecordWithEpochs(1, 0))
	requireNoError(t, directory.saveRecord(newRecordWithEpochs(2, 2)))
	requireStoredReceipt(t, directory, newRecordWithEpochs(1, 2))
	requireNoError(t, os.Remove(paths[0]))
	requireStoredReceipt(t, directory, newRecordWithEpochs(1, 0))
	if _, err := directory.LoadRecord(3); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the error for round 3 is %v, expected fs.ErrNotExist", err)
	}
}

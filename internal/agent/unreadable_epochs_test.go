package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tavora.example/fedledger/workstation"
)

func TestAgentResumesWithUnreadableEpochsFile(t *testing.T) {
	directory := Directory(t.TempDir())
	path := directory.getRecordPath(1)
	receipt := &workstation.Receipt{Round: 1, Epochs: []workstation.ProvenEntry{{Entry: "entry"}}}
	err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
		writeRecordFile(path, Record{Round: 1, Outcome: workstation.OutcomeFinalized, Receipt: receipt}))
	digest, writeError := writeEpochs(path, receipt.Epochs)
	epochsPath := getEpochsPath(path, digest)
	err = errors.Join(err, writeError, os.Rename(epochsPath, epochsPath+".saved"), os.Mkdir(epochsPath, 0o700))
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	restarted := &agent{logger: slog.New(slog.NewTextHandler(&output, nil))}
	restarted.Directory = directory
	record, err := restarted.loadLastRecord()
	if err != nil || record.Receipt == nil || !strings.Contains(output.String(), epochsPath) {
		t.Fatalf("the record is %+v with error %v and log %q, expected its receipt and a warning", record, err, &output)
	}
	for _, err := range directory.IterateRecords(0) {
		if err != nil {
			t.Errorf("IterateRecords fails: %v", err)
		}
	}
	err = errors.Join(directory.saveRecord(record), os.Remove(epochsPath), os.Rename(epochsPath+".saved", epochsPath))
	if err != nil {
		t.Fatal(err)
	}
	if record, err = directory.LoadRecord(1); err != nil || !reflect.DeepEqual(record.Receipt, receipt) {
		t.Errorf("the rewritten record is %+v with error %v, expected the receipt with its epoch proofs", record, err)
	}
}

package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tavora.example/fedledger/workstation"
)

func TestUnreadableEpochsFileIsAnErrorAndNotDamage(t *testing.T) {
	directory := Directory(t.TempDir())
	path := directory.getRecordPath(1)
	receipt := &workstation.Receipt{Round: 1, Epochs: []workstation.ProvenEntry{{Entry: "entry"}}}
	err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
		writeRecordFile(path, Record{Round: 1, Outcome: workstation.OutcomeFinalized, Receipt: receipt}))
	digest, writeError := writeEpochs(path, receipt.Epochs)
	epochsPath := getEpochsPath(path, digest)
	if err := errors.Join(err, writeError, os.Remove(epochsPath), os.Mkdir(epochsPath, 0o700)); err != nil {
		t.Fatal(err)
	}
	record, err := directory.LoadRecord(1)
	if readError, isReadError := errors.AsType[*fs.PathError](err); !isReadError || readError.Path != epochsPath {
		t.Errorf("the record is %+v with error %v, expected the failed read of %s", record, err, epochsPath)
	}
}

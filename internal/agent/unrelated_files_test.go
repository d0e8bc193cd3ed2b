package agent

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyRecordFileNamesCountAsRounds(t *testing.T) {
	directory := Directory(t.TempDir())
	requireNoError(t, os.MkdirAll(filepath.Join(directory.getRoundsPath(), "2026"), 0o700))
	for _, name := range []string{"1", "000000009", "2027.json", "0000000008.json"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory.getRoundsPath(), name), nil, 0o600))
	}
	requireNoError(t, directory.saveRecord(&Record{Round: 3, Outcome: OutcomeAbsent}))
	if records := listRecords(t, directory, 0); len(records) != 1 || records[0].Round != 3 {
		t.Errorf("records are %v, expected only that of round 3", records)
	}
}

func TestStartRemovesThePartialFilesOfAKilledAgent(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "ct[1]"))
	requireNoError(t, os.MkdirAll(directory.getRoundsPath(), 0o700))
	isRemovedByName := map[string]bool{
		".trust.json.partial-A":            true,
		".conflict.json.partial-A":         true,
		"rounds/.000000007.json.partial-A": true,
		"rounds/.archive.jsonl.partial-A":  true,
		"trust.json":                       false,
		"rounds/000000007.json":            false,
		"rounds/notes.partial-A":           false,
		// Another command may be writing it.
		".model.safetensors.partial-A": false,
	}
	for name := range isRemovedByName {
		requireNoError(t, os.WriteFile(directory.joinPath(name), nil, 0o600))
	}
	release, err := directory.acquire()
	requireNoError(t, err)
	defer release()
	for name, isRemoved := range isRemovedByName {
		if _, err := os.Stat(directory.joinPath(name)); os.IsNotExist(err) != isRemoved {
			t.Errorf("removal of %s is %t, expected %t", name, !isRemoved, isRemoved)
		}
	}

	activePath := directory.joinPath(".trust.json.partial-B")
	requireNoError(t, os.WriteFile(activePath, nil, 0o600))
	if _, err := directory.acquire(); err == nil {
		t.Fatal("a second agent has acquired the directory")
	}
	_, err = os.Stat(activePath)
	requireNoError(t, err)
}

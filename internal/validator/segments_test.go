package validator_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const testSegmentCount = 2

// writeUnsealedLog gives each validator a ledger before round 2, with two segments' entries in its records.
func (consortium *testConsortium) writeUnsealedLog(t *testing.T) {
	disk, err := store.Open(consortium.GetDataDirectory(0))
	requireSuccess(t, err)
	snapshot, genesisEntry := round.NewGenesisSnapshot(consortium.genesis)
	// A validator with empty records derives the second entry too.
	_, opening := round.Open(snapshot)
	entries := [][]byte{genesisEntry, opening, auditlog.FormatEntry(auditlog.RoundResult{
		Header: auditlog.Header{Type: auditlog.TypeRoundResult, Round: 1}, Outcome: auditlog.OutcomeAborted,
	})}
	for len(entries) < testSegmentCount*segment.EntryCount {
		entries = append(entries, fmt.Appendf(nil, `{"type":"padding","index":%d}`, len(entries)))
	}
	logstore.New(disk).Append(auditlog.Frontier{}, entries)
	for _, entry := range entries[1:] {
		snapshot.Frontier.Append(entry)
	}
	snapshot.Domain.Round++
	disk.WriteSynced(new(store.Batch).Set(store.NewKey("node/v1/snapshot"), wire.Encode(snapshot)))
	requireSuccess(t, disk.Close())
	for index := 1; index < validatorCount; index++ {
		requireSuccess(t, cloneDataDirectory(consortium.GetDataDirectory(0), consortium.GetDataDirectory(index)))
	}
}

func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	output, err := newCommand(t.Context(), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%q fails with %v:\n%s", arguments, err, output)
	}
	return output
}

// waitForSegments waits until the validator has a whole log, with intact segments.
func (consortium *testConsortium) waitForSegments(t *testing.T, index int) {
	t.Helper()
	hasSegments := func() bool {
		view, err := store.OpenView(consortium.GetDataDirectory(index))
		if err != nil {
			return false
		}
		defer view.Close()
		defer store.RecoverFailure(&err)
		log := logstore.New(view)
		return len(log.ListSegments()) == testSegmentCount && log.CountMissing() == 0 && log.VerifySegment(0) == nil
	}
	for deadline := time.Now().Add(testTimeout / 2); !hasSegments(); time.Sleep(3 * store.SyncDelay) {
		if time.Now().After(deadline) {
			t.Fatalf("validator %d lacks intact segments:\n%s", index, readFile(t, consortium.GetLogPath(index)))
		}
	}
}

func flipMiddleBit(t *testing.T, path string) {
	content := []byte(readFile(t, path))
	content[len(content)/2] ^= 1
	// Tables are hard links to those of other validators.
	requireSuccess(t, os.Remove(path))
	requireSuccess(t, os.WriteFile(path, content, 0o600))
}

func TestLogIsSealedRepairedAndRestored(t *testing.T) {
	t.Parallel()
	consortium := foundTestConsortium(t, nil)
	consortium.writeUnsealedLog(t)
	consortium.startValidators(t)
	consortium.runRound(t)
	for index := range validatorCount {
		consortium.waitForSegments(t, index)
	}
	dataDirectory := consortium.GetDataDirectory(0)
	directory := filepath.Dir(dataDirectory)
	getSegmentPath := func(start int64) string {
		return filepath.Join(dataDirectory, store.SegmentDirectoryName, segment.FormatName(start))
	}
	intactFile, err := os.Open(getSegmentPath(segment.EntryCount))
	requireSuccess(t, err)
	defer func() { _ = intactFile.Close() }()
	restartAfter := func(damage func()) {
		consortium.terminateValidator(t, 0)
		damage()
		consortium.startValidator(t, 0)
		consortium.waitForStatusCode(t, 0, "/api/receipt?round=2&workstation=workstation-0", http.StatusOK)
		consortium.waitForSegments(t, 0)
	}

	restartAfter(func() {
		flipMiddleBit(t, getSegmentPath(0))
		output, err := newCommand(t.Context(), "validator", "verify", "--directory", directory).CombinedOutput()
		if err == nil || !strings.Contains(string(output), segment.FormatName(0)) {
			t.Errorf("'validator verify' ends with %v and %q, expected the name of the damaged segment", err, output)
		}
	})
	restartAfter(func() { addDamagedCompactionInput(t, filepath.Join(dataDirectory, "records")) })
	before, _ := intactFile.Stat()
	after, _ := os.Stat(intactFile.Name())
	log := readFile(t, consortium.GetLogPath(0))
	if !os.SameFile(before, after) || !strings.Contains(log, "moved corrupt records") {
		t.Error("an intact segment was replaced, or the records were not")
	}

	var backup struct{ Path string }
	requireSuccess(t, json.Unmarshal(runCommand(t, "validator", "backup", t.TempDir(), "--incremental", "--plaintext",
		"--directory", directory, "--json"), &backup))
	runCommand(t, "validator", "verify", "--backup", backup.Path)
	logCopy := t.TempDir()
	runCommand(t, "validator", "export-log", logCopy, "--backup", backup.Path)
	restartAfter(func() {
		requireSuccess(t, os.RemoveAll(dataDirectory))
		runCommand(t, "validator", "restore", backup.Path, "--directory", directory)
		runCommand(t, "validator", "verify", "--directory", directory)
	})
}

package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/durable"
)

// padToSegmentEnd appends entries without a rule until remainingCount are left in the segment.
func (log *testLog) padToSegmentEnd(remainingCount int) *testLog {
	paddingCount := segment.EntryCount - len(log.entries)%segment.EntryCount - remainingCount
	log.entries = append(log.entries, slices.Repeat([][]byte{[]byte("{}")}, paddingCount)...)
	return log
}

// newSegmentedLog has 7 ended rounds. Its segments end among the contributions of rounds 3 and 5, and the validators
// change before round 3.
func newSegmentedLog(genesis *Genesis) *testLog {
	log := newTestLog(genesis).publishRound(0, 1).sealRoster(0).endRound(auditlog.OutcomeAborted)
	log.changeWorkstation("workstation-1", "hospital-1", "workstation-1", true).startEpoch(log.signers...)
	log.padToSegmentEnd(2).publishRound(0, 2, 3).publishRound(2)
	return log.padToSegmentEnd(2).publishRound(0, 3).publishRound(0).publishRound(2)
}

// cacheVariables select the user's cache directory on Linux, macOS and Windows.
var cacheVariables = []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"}

// useEmptyCache gives the test's user a new cache directory.
func useEmptyCache(t *testing.T) {
	directory := t.TempDir()
	for _, variable := range cacheVariables {
		t.Setenv(variable, directory)
	}
}

func requireNewSegments(t *testing.T, genesis *Genesis, directory string, expectedCount int) []string {
	t.Helper()
	paths, err := Compress(t.Context(), genesis, directory)
	if err != nil || len(paths) != expectedCount {
		t.Fatalf("Compress returns %q and %v, expected %d paths", paths, err, expectedCount)
	}
	return paths
}

// queryRound returns the statement of round and the next, the proof for workstation-0, and the report on that proof.
func queryRound(t *testing.T, genesis *Genesis, directory string, round uint64) (answers string, err error) {
	from := testStartTime.Add(time.Duration(round) * time.Hour)
	period := Period{from, from.Add(2 * time.Hour)}
	statement, statementError := ComputeStatement(t.Context(), genesis, directory, period)
	proof, err := ProveCredit(t.Context(), genesis, directory, "workstation-0", round)
	var report *ReceiptReport
	if err == nil && proof.IsCredited {
		var receipt Receipt
		encoded, _ := json.Marshal(proof)
		requireSuccess(t, json.Unmarshal(encoded, &receipt))
		report, err = VerifyReceiptInLog(t.Context(), genesis, directory, &receipt)
	}
	encoded, encodingError := json.Marshal([]any{statement, proof, report})
	return string(encoded), errors.Join(statementError, err, encodingError)
}

func TestVerifiedCopyAnswersFromTheSegmentsThatItNeeds(t *testing.T) {
	useEmptyCache(t)
	log := newSegmentedLog(newTestGenesis(8))
	plain, sealed := log.writeDirectory(t), log.writeDirectory(t)
	paths := requireNewSegments(t, log.genesis, sealed, 2)
	// Each step archives one more segment.
	for step, round := range []uint64{3, 4, 6} {
		expected, expectedError := queryRound(t, log.genesis, plain, round)
		actual, err := queryRound(t, log.genesis, sealed, round)
		if err := errors.Join(expectedError, err); err != nil || actual != expected {
			t.Fatalf("round %d gives %s with error %v, expected %s", round, actual, err, expected)
		}
		if step < len(paths) {
			requireSuccess(t, os.Remove(paths[step]))
		}
	}
	local, err := openDirectory(log.genesis, sealed, durable.SharedLock)
	requireSuccess(t, err)
	defer local.close()
	_, err = local.formatConsistencyProof(t.Context(), 2*segment.EntryCount)
	requireSuccess(t, err)
	_, err = Verify(t.Context(), log.genesis, sealed)
	requireError(t, err, ErrIncomplete, segment.FormatName(0)+" is absent; restore it from the archive")
	useEmptyCache(t)
	_, err = queryRound(t, log.genesis, sealed, 6)
	requireError(t, err, ErrIncomplete, segment.FormatName(0))
}

func TestCacheHidesNoFault(t *testing.T) {
	useEmptyCache(t)
	genesis := newTestGenesis(8)
	prefix := newTestLog(genesis).publishRound(0, 1).padToSegmentEnd(2).sealRoster(0)
	writeSealed := func(log *testLog) string {
		directory := log.endRound(auditlog.OutcomePublished).openRound().writeDirectory(t)
		requireNewSegments(t, genesis, directory, 1)
		return directory
	}
	proveRound := func(genesis *Genesis, directory string, round uint64) error {
		_, err := ProveCredit(t.Context(), genesis, directory, "workstation-0", round)
		return err
	}
	valid := writeSealed(prefix.cloneLog())
	requireSuccess(t, proveRound(genesis, valid, 1))

	repeated := prefix.cloneLog().creditWorkstation("workstation-0", "hospital-0", "workstation-0")
	requireError(t, proveRound(genesis, writeSealed(repeated), 1), ErrTampered, "credited twice")

	forged := prefix.cloneLog()
	forged.entries[4] = auditlog.FormatEntry(
		newTestLog(genesis).newContribution("workstation-1", "hospital-1", deriveKey("forger")))
	forgedDirectory := writeSealed(forged)
	for range 2 {
		requireError(t, proveRound(genesis, forgedDirectory, 1), ErrTampered, "the signature")
	}

	witnessed, err := prefix.requireWitnesses(t, 1, newTestLog(genesis).publishRound(3).cosignHead(t, 1, "a"))
	requireSuccess(t, err)
	requireError(t, proveRound(witnessed, valid, 1), ErrFork, "rewritten")

	writeTestFile(t, valid, formatSegmentName(0), readTestFile(t, forgedDirectory, formatSegmentName(0)))
	_, err = ComputeStatement(t.Context(), genesis, valid, Period{})
	requireError(t, err, ErrTampered, "root")
	requireError(t, proveRound(genesis, valid, 1), ErrTampered, "root")
}

func TestCachedStateIsCompleteOrRefused(t *testing.T) {
	useEmptyCache(t)
	for field := range reflect.TypeFor[ledgerState]().Fields() {
		if !field.IsExported() && field.Name != "founding" && field.Name != "investigations" {
			t.Fatalf("ledgerState.%s is unexported, so the cache omits it", field.Name)
		}
	}
	log := newGovernedLog(newTestGenesis(8))
	directory := log.writeDirectory(t)
	requireSuccess(t, replayDirectory(t.Context(), log.genesis, directory, nil, func(replayed *replay) error {
		frontier := replayed.tree.Frontier
		states := replayed.getStateCache()
		states.prepareStore(frontier, replayed.state)()
		loaded := newReplay(replayed.logDirectory)
		if !loaded.loadState(frontier) || !reflect.DeepEqual(loaded.state, replayed.state) {
			return fmt.Errorf("the loaded state is %+v, expected %+v", loaded.state, replayed.state)
		}
		content := readTestFile(t, states.directory, formatCacheName(frontier))
		content = bytes.Replace(content, []byte("joiner"), []byte("joinex"), 1)
		writeTestFile(t, states.directory, formatCacheName(frontier), content)
		if loaded.loadState(frontier) {
			return errors.New("a damaged state is loaded")
		}
		return nil
	}))
}

func TestSyncSealsAndContinuesAfterEachInterruption(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).padToSegmentEnd(2).publishRound(0, 1)
	longer := log.cloneLog().publishRound(2)
	fixture.serveLogs(longer)
	for _, isIndexed := range []bool{false, true} {
		directory := log.writeDirectory(t)
		requireNewSegments(t, log.genesis, directory, 1)
		remainderPath := filepath.Join(directory, formatRemainderName(segment.EntryCount))
		requireSuccess(t, os.Rename(filepath.Join(directory, entriesFileName), remainderPath))
		writeTestFile(t, directory, entriesFileName, joinLines(log.entries))
		redundantName := entriesFileName
		if !isIndexed {
			requireSuccess(t, os.Remove(filepath.Join(directory, segmentIndexFileName)))
			redundantName = formatSegmentName(0)
		}
		fixture.directory = directory
		fixture.requireCopy(t, log, redundantName)
		fixture.requireSync(t, longer)
		_, err := os.Stat(remainderPath)
		if actual := readTestFile(t, directory, entriesFileName); err == nil ||
			!bytes.Equal(actual, joinLines(longer.entries[segment.EntryCount:])) {
			t.Errorf("isIndexed=%t: a remainder exists, or entries.jsonl has other entries than the tail", isIndexed)
		}
	}
}

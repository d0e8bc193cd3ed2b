package audit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/keyfile"
)

func TestSyncTakesLargestCheckpointAndOnlyNewEntries(t *testing.T) {
	fixture := newSyncFixture(t)
	oldLog, newLog := newTestLog(fixture.genesis).publishRound(0, 1, 2, 4), newGovernedLog(fixture.genesis)
	fixture.serveLogs(oldLog)
	if result := fixture.requireSync(t, oldLog); len(result.Failures) != 3 {
		t.Errorf("failures are %v, expected those of 3 validators", result.Failures)
	}
	fixture.serveLogs(oldLog, oldLog, newLog, oldLog)
	result, expectedCount := fixture.requireSync(t, newLog), len(newLog.entries)-len(oldLog.entries)
	if servedCount := fixture.validators[2].countServedEntries(); result.NewEntryCount != int64(expectedCount) ||
		servedCount != expectedCount {
		t.Errorf("%d entries are new and %d were served, expected %d", result.NewEntryCount, servedCount, expectedCount)
	}
	if result := fixture.requireSync(t, newLog); result.NewEntryCount != 0 || result.Validator != "hospital-2" {
		t.Errorf("result is %+v, expected no new entries from hospital-2", result)
	}
}

func TestSyncResumesAfterInterruption(t *testing.T) {
	fixture := newSyncFixture(t)
	oldLog := newTestLog(fixture.genesis).publishRound(0)
	newLog := oldLog.cloneLog().publishRound(0, 1, 2, 3, 4, 5)
	fixture.serveLogs(oldLog)
	fixture.requireSync(t, oldLog)
	const missingCount = 2
	partial := newLog.entries[:len(newLog.entries)-missingCount]
	fixture.validators[0].serveLog(newLog, partial)
	_, err := fixture.syncLog(t)
	requireError(t, err, nil, "no validator served the log")
	_, err = Verify(t.Context(), fixture.genesis, fixture.directory)
	requireError(t, err, ErrIncomplete, "interrupted sync")
	writeTestFile(t, fixture.directory, entriesFileName, append(joinLines(partial), `{"type":"torn`...))
	fixture.serveLogs(newLog)
	if fixture.requireSync(t, newLog); fixture.validators[0].countServedEntries() != missingCount {
		t.Errorf("%d entries were served, expected %d", fixture.validators[0].countServedEntries(), missingCount)
	}
}

func TestSyncSurvivesWrongEntries(t *testing.T) {
	for name, corrupt := range map[string]func(entries [][]byte) [][]byte{
		"edited":           func(entries [][]byte) [][]byte { entries[8] = []byte("{}"); return entries },
		"edited, then cut": func(entries [][]byte) [][]byte { entries[8] = []byte("{}"); return entries[:10] },
		"two lines":        func(entries [][]byte) [][]byte { entries[8] = []byte("{}\n{}"); return entries },
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newSyncFixture(t)
			oldLog := newTestLog(fixture.genesis).publishRound(0)
			newLog := oldLog.cloneLog().publishRound(0, 1, 2, 3)
			newestLog := newLog.cloneLog().publishRound(1)
			fixture.serveLogs(oldLog)
			fixture.requireSync(t, oldLog)
			fixture.serveLogs(newestLog, newLog)
			fixture.validators[0].serveLog(newestLog, corrupt(slices.Clone(newestLog.entries)))
			if result := fixture.requireSync(t, newLog); result.Failures["hospital-0"] == "" {
				t.Errorf("failures are %v, expected one of hospital-0", result.Failures)
			}
		})
	}
}

func TestSyncRefusesRollbackAndForkWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		expected error
		// served returns the logs of the validators, the refused one first, from the local log and the round before it.
		served func(previous, local *testLog) []*testLog
	}{
		"rollback": {ErrRollback, func(previous, _ *testLog) []*testLog { return []*testLog{previous, previous} }},
		"shorter fork": {
			ErrFork, func(previous, local *testLog) []*testLog { return []*testLog{previous.publishRound(3), local} },
		},
		"equal fork": {
			ErrFork, func(previous, local *testLog) []*testLog {
				return []*testLog{previous.publishRound(3, 4), local}
			},
		},
		"longer fork": {
			ErrFork, func(previous, local *testLog) []*testLog {
				return []*testLog{previous.publishRound(3, 4, 5), local}
			},
		},
		"fork of two validators": {ErrFork, func(_, local *testLog) []*testLog {
			return []*testLog{local.cloneLog().publishRound(3), local.publishRound(4, 5)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newSyncFixture(t)
			previous := newTestLog(fixture.genesis).publishRound(0)
			local := previous.cloneLog().publishRound(1, 2)
			fixture.serveLogs(local)
			fixture.requireSync(t, local)
			accepted := local.cloneLog()
			served := test.served(previous, accepted)
			fixture.serveLogs(served...)
			_, err := fixture.syncLog(t)
			conflict, isConflict := errors.AsType[*ConflictError](err)
			if !isConflict || !errors.Is(err, test.expected) {
				t.Fatalf("error is %v, expected a conflict of kind %v", err, test.expected)
			}
			for name, log := range map[string]*testLog{"accepted": accepted, "refused": served[0]} {
				if actual, err := os.ReadFile(filepath.Join(conflict.EvidenceDirectory, name)); err != nil ||
					string(actual) != log.signCheckpoint() {
					t.Errorf("%s is %q (error %v), expected %q", name, actual, err, log.signCheckpoint())
				}
			}
			fixture.requireCopy(t, local)
		})
	}
}

func TestSyncLeavesTamperedCopyUnchanged(t *testing.T) {
	fixture := newSyncFixture(t)
	log := newTestLog(fixture.genesis).publishRound(0)
	fixture.serveLogs(log)
	fixture.requireSync(t, log)
	writeTestFile(t, fixture.directory, entriesFileName, append(joinLines(log.entries), "{}\n"...))
	for range 2 {
		_, err := fixture.syncLog(t)
		requireError(t, err, ErrTampered, "covers only")
	}
}

func TestSyncSelectsValidatorsAndNeedsEnrolledKey(t *testing.T) {
	fixture := newSyncFixture(t)
	oldLog := newTestLog(fixture.genesis)
	newLog, hospital := oldLog.cloneLog().publishRound(0), fixture.genesis.parsed.Membership.Hospitals[1]
	fixture.serveLogs(oldLog, newLog, newLog.cloneLog().publishRound(1))
	fixture.options.Validators = []string{"hospital-0"}
	fixture.requireSync(t, oldLog)
	fixture.options.Validators = []string{hospital.Key.String() + "@" + hospital.Address}
	fixture.requireSync(t, newLog)
	fixture.options.Validators = []string{"hospital-9"}
	_, err := fixture.syncLog(t)
	requireError(t, err, nil, `validator is "hospital-9"`)
	fixture.options = SyncOptions{KeyDirectory: t.TempDir()}
	_, err = keyfile.CreateIdentity(fixture.options.KeyDirectory)
	requireSuccess(t, err)
	_, err = fixture.syncLog(t)
	requireError(t, err, nil, "no validator served the log")
}

func TestConflictAfterAnInterruptionLeavesAValidCopy(t *testing.T) {
	// The restored log ends before the checkpoint, within the tail, or after it.
	for roundCount, expected := range map[int]error{0: ErrRollback, 2: ErrFork, 5: ErrFork} {
		t.Run(strconv.Itoa(roundCount), func(t *testing.T) { checkConflictAfterInterruption(t, roundCount, expected) })
	}
}

func checkConflictAfterInterruption(t *testing.T, restoredRoundCount int, expectedKind error) {
	fixture := newSyncFixture(t)
	previous := newTestLog(fixture.genesis).publishRound(0)
	local := previous.cloneLog().publishRound(1)
	lost := local.cloneLog().publishRound(2, 3).publishRound(2)
	fixture.serveLogs(local)
	fixture.requireSync(t, local)
	partial := lost.entries[:len(lost.entries)-2]
	fixture.validators[0].serveLog(lost, partial)
	_, err := fixture.syncLog(t)
	requireError(t, err, nil, "no validator served the log")
	for range restoredRoundCount {
		previous.publishRound(4)
	}
	fixture.serveLogs(previous)
	expectedText := "lost entries"
	if errors.Is(expectedKind, ErrFork) {
		expectedText = "neither extends the other"
		// A failed check for a fork must keep the tail too.
		fixture.validators[0].firstServedIndex.Store(1)
		_, err = fixture.syncLog(t)
		requireError(t, err, nil, "test gap")
		fixture.validators[0].firstServedIndex.Store(0)
	}
	for range 2 {
		_, err = fixture.syncLog(t)
		requireError(t, err, expectedKind, expectedText)
		fixture.requireCopy(t, local)
		conflict, _ := errors.AsType[*ConflictError](err)
		actual := readTestFile(t, conflict.EvidenceDirectory, "unverified.jsonl")
		if expected := joinLines(partial[len(local.entries):]); !slices.Equal(actual, expected) {
			t.Errorf("the saved tail is %q, expected %q", actual, expected)
		}
	}
}

package audit

import (
	"errors"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestKeysOfAnEndedEpochProveAForkOnlyWithThePolicysWitnesses(t *testing.T) {
	fixture := newSyncFixture(t)
	founding := fixture.genesis
	log := newGovernedLog(founding).endRound(auditlog.OutcomeAborted).openRound()
	longer := newTestLog(founding)
	for len(longer.entries) <= len(log.entries) {
		longer.publishRound(3)
	}
	shorter := newTestLog(founding).publishRound(3)
	prefix := newTestLog(founding).publishRound(0, 1, 2, 4)
	current := newGovernedLog(founding).endRound(auditlog.OutcomePublished).openRound()
	fixture.serveLogs(log, log, log, log)
	type files = []witnessedFile
	byA, byB := log.cosignHead(t, 1, "a"), log.cosignHead(t, 1, "b")
	for name, test := range map[string]struct {
		files    files
		expected error
	}{
		"true prefix":   {files{byA, byB, prefix.cosignHead(t, 1, "c")}, nil},
		"shorter":       {files{byA, byB, shorter.cosignHead(t, 1, "c")}, ErrIncomplete},
		"longer":        {files{byA, byB, longer.cosignHead(t, 1, "c")}, ErrIncomplete},
		"forged epoch":  {files{byA, byB, newBranchedLog(founding).cosignHead(t, 1, "c")}, ErrIncomplete},
		"one twice":     {files{byA, byB, shorter.cosignHead(t, 1, "c"), longer.cosignHead(t, 1, "c")}, ErrIncomplete},
		"two witnesses": {files{byA, shorter.cosignHead(t, 1, "b"), longer.cosignHead(t, 1, "c")}, ErrFork},
		"current epoch": {files{byA, byB, current.cosignHead(t, 1, "c")}, ErrFork},
	} {
		requireVerdict := func(operation string, err error) {
			isNamed := err != nil && strings.Contains(err.Error(), "witness c cosigned a checkpoint of an ended epoch")
			if !errors.Is(err, test.expected) || errors.Is(err, ErrIncomplete) && !isNamed {
				t.Errorf("%s: %s gives %v, expected %v", name, operation, err, test.expected)
			}
		}
		var err error
		fixture.genesis, err = log.requireWitnesses(t, 1, test.files...)
		requireSuccess(t, err)
		_, err = Verify(t.Context(), fixture.genesis, log.writeDirectory(t))
		requireVerdict("Verify", err)
		for _, fixture.directory = range []string{t.TempDir(), prefix.writeDirectory(t), log.writeDirectory(t)} {
			_, err = fixture.syncLog(t)
			requireVerdict("Sync", err)
		}
	}
}

func TestSyncUpdatesTheCopyButIsIncompleteWithoutRecentCosignatures(t *testing.T) {
	fixture := newSyncFixture(t)
	founding := fixture.genesis
	log := newTestLog(founding).publishRound(0)
	fixture.serveLogs(log, log, log, log)
	for cosignedHour, expected := range map[int]error{1: ErrIncomplete, 2: nil} {
		var err error
		fixture.directory = t.TempDir()
		fixture.genesis, err = log.requireWitnesses(t, 2,
			log.cosignHead(t, 2, "a"), log.cosignHead(t, cosignedHour, "b"))
		requireSuccess(t, err)
		if _, err := fixture.syncLog(t); !errors.Is(err, expected) {
			t.Errorf("cosignedHour=%d: Sync gives %v, expected %v", cosignedHour, err, expected)
		}
		_, err = Verify(t.Context(), founding, fixture.directory)
		requireSuccess(t, err)
	}
}

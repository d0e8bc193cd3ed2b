package audit

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
)

func TestValidLogWithMembershipChanges(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	report, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	expected := Report{report.Checkpoint, 2, 2, 1, 0, 10, 0, 0, 0, 0, nil, nil, ""}
	if !reflect.DeepEqual(*report, expected) {
		t.Errorf("report is %+v, expected %+v", *report, expected)
	}
	if expected := strings.Join(strings.Split(log.signCheckpoint(), "\n")[:3],
		" "); report.Checkpoint.String() != expected {
		t.Errorf("checkpoint is %q, expected %q", report.Checkpoint, expected)
	}
}

func TestLastCheckpointOfEpochIsValid(t *testing.T) {
	log := newTestLog(newTestGenesis(8)).sealRoster(0).endRound(auditlog.OutcomePublished)
	signers := log.signers
	log.startEpoch(laterValidators...)
	_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
	log.signers, log.signerEpoch, log.epochs = signers, 1, nil
	_, err = Verify(t.Context(), log.genesis, log.writeDirectory(t))
	requireSuccess(t, err)
}

func TestEveryChangeOfOneEntryFails(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	directory, lastIndex := log.writeDirectory(t), len(log.entries)-1
	for index, line := range log.entries {
		swapped, otherIndex := slices.Clone(log.entries), (index+1)%len(log.entries)
		swapped[index], swapped[otherIndex] = swapped[otherIndex], swapped[index]
		for name, entries := range map[string][][]byte{
			"edited": slices.Replace(slices.Clone(log.entries), index, index+1,
				bytes.Replace(line, []byte("{"), []byte("{ "), 1)),
			"dropped":   slices.Delete(slices.Clone(log.entries), index, index+1),
			"reordered": swapped,
			"repeated":  slices.Insert(slices.Clone(log.entries), index, line),
			"added":     slices.Insert(slices.Clone(log.entries), index+1, []byte(`{"type":"future_type"}`)),
		} {
			writeTestFile(t, directory, entriesFileName, joinLines(entries))
			_, err := Verify(t.Context(), log.genesis, directory)
			// Without its last two entries the log is a valid prefix, or breaks no rule yet.
			if !errors.Is(err, ErrTampered) &&
				(name != "dropped" || index < lastIndex-1 || !errors.Is(err, ErrIncomplete)) {
				t.Errorf("entry %d %s: error is %v, expected %v", index, name, err, ErrTampered)
			}
		}
	}
}

func TestDamagedDirectory(t *testing.T) {
	log := newGovernedLog(newTestGenesis(8))
	checkpoint, entries := log.signCheckpoint(), joinLines(log.entries)
	lastSignatureStart := strings.LastIndex(checkpoint, "—")
	firstSignature, _, _ := strings.Cut(checkpoint[strings.Index(checkpoint, "—"):], "\n")
	for name, test := range map[string]struct {
		fileName     string
		content      []byte
		expected     error
		expectedText string
	}{
		"one signature short": {
			checkpointFileName, []byte(checkpoint[:lastSignatureStart]), ErrTampered,
			"3 validators signed, expected at least 4",
		},
		"repeated signature": {
			checkpointFileName, []byte(checkpoint[:lastSignatureStart] + firstSignature + "\n"), ErrTampered,
			"several signature lines",
		},
		"other ledger": {
			checkpointFileName, []byte(newTestLog(newTestGenesis(4)).signCheckpoint()), ErrOtherLedger, "genesis file",
		},
		"empty checkpoint":    {checkpointFileName, []byte{}, ErrIncomplete, "no line end"},
		"no checkpoint":       {checkpointFileName, nil, ErrIncomplete, "checkpoint does not exist"},
		"no entries":          {entriesFileName, nil, ErrIncomplete, entriesFileName},
		"no epoch proofs":     {epochsFileName, nil, ErrIncomplete, "proves only those up to epoch 1"},
		"invalid epoch proof": {epochsFileName, []byte("{}\n"), ErrTampered, "epochs.jsonl, line 1"},
		"truncated entry":     {entriesFileName, entries[:len(entries)/2], ErrIncomplete, "but the checkpoint covers"},
		"trailing byte":       {entriesFileName, append(slices.Clone(entries), 'x'), ErrTampered, "covers only"},
		"oversized entry": {
			entriesFileName, bytes.Repeat([]byte("x"), 2*bufferSizeBytes), ErrTampered,
			"line 1: the entry has more than",
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := log.writeDirectory(t)
			if requireSuccess(t, os.Remove(filepath.Join(directory, test.fileName))); test.content != nil {
				writeTestFile(t, directory, test.fileName, test.content)
			}
			_, err := Verify(t.Context(), log.genesis, directory)
			requireError(t, err, test.expected, test.expectedText)
		})
	}
}

// Each of these logs has a valid checkpoint, so only the named rule can reject it.
func TestSignedLogThatBreaksRuleFails(t *testing.T) {
	const published = auditlog.OutcomePublished
	base := newGovernedLog(newTestGenesis(8))
	editContribution := func(log *testLog, sampleCount uint32) {
		contribution := log.newContribution("workstation-2", "hospital-2", deriveKey("workstation-2"))
		contribution.SampleCount = sampleCount
		log.appendEntry(contribution)
	}
	for expectedText, extend := range map[string]func(*testLog){
		`"workstation-3" is credited twice`: func(log *testLog) {
			log.creditWorkstation("workstation-3", "hospital-3", "workstation-3")
		},
		`key that workstation "workstation-0"`: func(log *testLog) {
			log.creditWorkstation("workstation-0", "hospital-0", "workstation-0")
		},
		`key that workstation "workstation-2"`: func(log *testLog) { editContribution(log, testSampleCount-1) },
		"sample_count 101, expected 1 to 100":  func(log *testLog) { editContribution(log, testSampleCount+1) },
		`"workstation-1" is not enrolled`: func(log *testLog) {
			log.creditWorkstation("workstation-1", "hospital-1", "workstation-1")
		},
		`"unknown" is not enrolled`: func(log *testLog) {
			log.creditWorkstation("unknown", "hospital-1", "unknown")
		},
		`but belongs to "hospital-2"`: func(log *testLog) {
			log.creditWorkstation("workstation-2", "hospital-3", "workstation-2")
		},
		"round 4 states 2 contributions": func(log *testLog) { log.creditCount++; log.endRound(published) },
		`outcome is "other"`:             func(log *testLog) { log.endRound("other") },
		`unexpected "round_open" entry`:  func(log *testLog) { log.openRound() },
		`unexpected "workstation" entry`: func(log *testLog) {
			log.changeWorkstation("workstation-3", "hospital-3", "second", false)
		},
		`unexpected "contribution" entry`: func(log *testLog) {
			log.endRound(published).creditWorkstation("joiner", "=new,site", "joiner")
		},
		`"round_open" entry of round 6 in`: func(log *testLog) {
			log.endRound(published).domain.Round++
			log.openRound()
		},
		"opens in epoch 3, expected 2": func(log *testLog) {
			log.endRound(published).domain.Epoch++
			log.openRound()
		},
		"update_bits=15 with 2 mask layers": func(log *testLog) {
			log.endRound(published).domain.Round++
			log.appendEntry(auditlog.RoundOpen{
				Header: log.newHeader(auditlog.TypeRoundOpen), Epoch: log.domain.Epoch, MaskLayerCount: 2,
				UpdateBits: 15,
			})
		},
		`moves from hospital "hospital-3"`: func(log *testLog) {
			log.endRound(published).changeWorkstation("workstation-3", "hospital-2", "key", false)
		},
		`key that workstation "workstation-3"`: func(log *testLog) {
			replayed := bytes.Replace(log.entries[len(log.entries)-1], []byte(`"round":4`), []byte(`"round":5`), 1)
			log.endRound(published).openRound().sealRoster()
			log.entries = append(log.entries, replayed)
		},
		`"hospital-2" is suspended`: func(log *testLog) {
			log.endRound(published).appendEntry(auditlog.Hospital{
				Header: log.newHeader(auditlog.TypeHospital), Hospital: "hospital-2", IsSuspended: true,
			})
			log.openRound().sealRoster(2)
		},
		"approval of 3 hospitals, expected at least 4": func(log *testLog) {
			approvers := []string{"hospital-0", "hospital-1", "hospital-2", "hospital-2", "outsider"}
			log.endRound(published).appendEntry(auditlog.Decision{
				Header: log.newHeader(auditlog.TypeDecision), Outcome: auditlog.OutcomeApplied, Approvers: approvers,
			})
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			log := base.cloneLog()
			extend(log)
			_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
			requireError(t, err, ErrTampered, expectedText)
			requireError(t, err, ErrTampered, fmt.Sprintf("line %d:", len(log.entries)))
		})
	}
}

func TestEpochMustBeCertifiedByPreviousValidators(t *testing.T) {
	genesis := newTestGenesis(8)
	honest := newGovernedLog(genesis)
	changeValidators := func(log *testLog) *testLog {
		return log.sealRoster(0).endRound(auditlog.OutcomePublished).startEpoch(laterValidators...)
	}
	selfAppointed := newTestLog(genesis)
	selfAppointed.signers = laterValidators[1:] // Two founders, one short of their quorum.
	rewritten := changeValidators(newTestLog(genesis)).publishRound(0, 1, 2, 3, 4, 5, 6, 7).publishRound(0, 1, 2, 3)
	shortened, retired := changeValidators(newTestLog(genesis)), honest.cloneLog()
	rewritten.epochs, shortened.epochs = honest.epochs, honest.epochs
	retired.signers, retired.signerEpoch, retired.epochs = newTestLog(genesis).signers, 1, nil
	for expectedText, log := range map[string]*testLog{
		"epochs.jsonl, line 1":                       changeValidators(selfAppointed),
		"that the validators of epoch 1 signed last": rewritten,
		"but epoch 1 ended at":                       shortened,
		"the entry is of epoch 2":                    retired,
	} {
		_, err := Verify(t.Context(), genesis, log.writeDirectory(t))
		requireError(t, err, ErrTampered, expectedText)
	}
}

func TestInvalidSignatureIsFoundInEveryWindow(t *testing.T) {
	for _, forgedWindow := range []int{0, 1} {
		log, forgedLine := newTestLog(newTestGenesis(8)).sealRoster(), 0
		for window := range 2 {
			if name := getWorkstationName(4 * window); window == forgedWindow {
				forgedLine = len(log.creditWorkstation(name, "hospital-0", "forger").entries)
			} else {
				log.creditWorkstation(name, "hospital-0", name)
			}
			log.entries = append(log.entries, slices.Repeat([][]byte{[]byte("{}")}, (1-window)*maxWindowEntries)...)
		}
		_, err := Verify(t.Context(), log.genesis, log.writeDirectory(t))
		requireError(t, err, ErrTampered, fmt.Sprintf("line %d: the signature", forgedLine))
	}
}

func TestVerifyRefusesDirectoryDuringSync(t *testing.T) {
	log := newTestLog(newTestGenesis(8))
	path := log.writeDirectory(t)
	directory, err := openDirectory(log.genesis, path, durable.ExclusiveLock)
	requireSuccess(t, err)
	defer directory.close()
	_, err = Verify(t.Context(), log.genesis, path)
	requireError(t, err, durable.ErrLocked, "another audit command")
}

func FuzzVerify(f *testing.F) {
	log := newGovernedLog(newTestGenesis(8))
	directory, entries := log.writeDirectory(f), joinLines(log.entries)
	epochs, err := os.ReadFile(filepath.Join(directory, epochsFileName))
	requireSuccess(f, err)
	f.Add(entries, epochs)
	f.Fuzz(func(t *testing.T, fuzzedEntries, fuzzedEpochs []byte) {
		writeTestFile(t, directory, entriesFileName, fuzzedEntries)
		writeTestFile(t, directory, epochsFileName, fuzzedEpochs)
		_, err := Verify(t.Context(), log.genesis, directory)
		if err == nil && !bytes.Equal(fuzzedEntries, entries) ||
			err != nil && errors.Is(err, ErrTampered) == errors.Is(err, ErrIncomplete) {
			t.Fatalf("error is %v, expected one negative verdict for changed entries", err)
		}
	})
}

package round_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

func TestSnapshotWithTheBudgetsOfAllWorkstationsDecodes(t *testing.T) {
	snapshot := *newStudyLedger(t, 4, 0, 1).Snapshot
	snapshot.WorkstationRhos = map[string]differential.Decimal{}
	for id := range membership.MaxWorkstations {
		snapshot.WorkstationRhos[fmt.Sprint(id)] = 1
	}
	_, err := round.DecodeSnapshot(wire.Encode(snapshot))
	requireEqual(t, "the error", err, nil)
}

func TestConsentsOfAHospitalHaveALimitAcrossStudies(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 0) // Each quota is 1.
	ledger.skipsChecks = true
	name := strings.Repeat("w", membership.MaxNameBytes)
	enrollment := governance.Enrollment{Name: name, Key: deriveKey(name).GetPublicKey(), MaxSampleCount: 1}
	ledger.requireOutcome(1, governance.Action{Enroll: []governance.Enrollment{enrollment}}, "")
	joinByName := func(id membership.StudyID, expected string) {
		t.Helper()
		consent := ledger.newConsent(1, id)
		consent.Workstations = []string{name}
		ledger.requireOutcome(1, ledger.signConsent(1, consent), expected)
	}
	const lastID = 81 // 80 names of 102 bytes fit 8 KiB.
	for id := membership.StudyID(1); id < lastID; id++ {
		ledger.applyChange(newStudyChange(fmt.Sprint("study", id), []int{0, 1, 2}, newExactSettings()))
		joinByName(id, "")
		ledger.applyChange(governance.Change{Kind: governance.EndStudy, Study: id})
	}
	ledger.applyChange(newStudyChange("last", []int{0, 1, 2}, newExactSettings()))
	joinByName(lastID, "bytes of workstation names")
	ledger.joinStudy(lastID, 1)
	ledger.leaveStudy(1, 1)
	joinByName(lastID, "")
	joinByName(lastID, "")
}

func TestRetainedRoundsHaveALimitAcrossStudies(t *testing.T) {
	ledger := newStudyLedger(t, 4, 0, 1)
	newChange := func(name, roundCount string) governance.Change {
		return newStudyChange(name, []int{0, 1, 2}, values{"privacy": "exact", "retained_rounds": roundCount})
	}
	for index := range 15 {
		ledger.applyChange(newChange(fmt.Sprint("study", index), "4096"))
	}
	ledger.applyChange(newChange("small", "2"))
	ledger.requireOutcome(0, newProposal(newChange("last", "4096")), "retained_rounds of all studies")
	ledger.applyChange(newChange("last", "4094"))
	ledger.applyChange(newQueryChange("ages", []int{0, 1, 2}, false))
	ledger.requireOutcome(0, newProposal(governance.Change{
		Kind: governance.SetSettings, Study: 16, Settings: values{"retained_rounds": "3"},
	}), "retained_rounds of all studies")
}

func TestOnlyProtocol5LogsTheSizeOfALargeSnapshot(t *testing.T) {
	snapshot := *newStudyLedger(t, 4, 0, 1).Snapshot
	snapshot.Anchor = make([]byte, round.MaxUnloggedSnapshotBytes-1<<10)
	for _, version := range []int{4, 5} {
		snapshot.Version = version
		state, entry := round.Open(&snapshot)
		sizeBytes := len(state.EncodedSnapshot.Join())
		isLogged := strings.Contains(string(entry), fmt.Sprint(`"snapshot_size_bytes":`, sizeBytes))
		requireEqual(t, fmt.Sprint("isLogged in protocol ", version), isLogged, version == 5)
		requireEqual(t, "the acceptance without an entry",
			state.GetMaxEarlierSnapshotBytes() >= sizeBytes, version == 4)
	}
}

func newLedgerWithStudies(t failer, studyCount int) *studyLedger {
	ledger := newStudyLedger(t, 4, 0, 1)
	for index := range studyCount {
		ledger.applyChange(newStudyChange(fmt.Sprint("study", index), []int{0, 1, 2}, newExactSettings()))
	}
	return ledger
}

// setModelCount gives the study with index count retained models, in a new round.
func (ledger *studyLedger) setModelCount(index, count int) {
	snapshot := *ledger.Snapshot
	snapshot.StudyStates = slices.Clone(snapshot.StudyStates)
	study := *snapshot.StudyStates[index].Get()
	study.Models = slices.Repeat(study.Models[:1], count)
	snapshot.StudyStates[index] = wire.NewImmutable(study)
	ledger.State, _ = round.Open(&snapshot)
}

func TestVotesCannotRetainModelsWithoutLimit(t *testing.T) {
	ledger := newLedgerWithStudies(t, 2)
	ledger.skipsChecks = true
	change := governance.NewModelChange(model.NewFlatModel(5))
	change.Study = 2
	ledger.setModelCount(0, governance.MaxRetainedModels)
	ledger.requireOutcome(0, newProposal(change), "expected fewer than 150000")
	ledger.requireOutcome(0, newProposal(governance.Change{Kind: governance.EndStudy, Study: 1}), "")
	ledger.setModelCount(0, governance.MaxRetainedModels-10)
	ledger.requireOutcome(0, newProposal(change), "")
}

func TestDigestOfASnapshotCoversEachPart(t *testing.T) {
	encoded := newLedgerWithStudies(t, 2).EncodedSnapshot
	joined := encoded.Join()
	split, err := round.SplitSnapshot(joined)
	if err != nil || split.ComputeDigest() != encoded.ComputeDigest() || len(joined) > encoded.GetSizeBytes() {
		t.Fatalf("the %d joined bytes, of at most %d, give another digest (error: %v)",
			len(joined), encoded.GetSizeBytes(), err)
	}
	for offset := range joined {
		altered := slices.Clone(joined)
		altered[offset]++
		if split, err := round.SplitSnapshot(altered); err == nil && split.ComputeDigest() == encoded.ComputeDigest() {
			t.Fatalf("a change of byte %d keeps the digest", offset)
		}
	}
}

func FuzzSplitSnapshot(f *testing.F) {
	f.Add(newLedgerWithStudies(f, 1).EncodedSnapshot.Join())
	f.Fuzz(func(t *testing.T, data []byte) {
		split, err := round.SplitSnapshot(data)
		if err != nil {
			return
		}
		if snapshot, err := round.DecodeSnapshotParts(split.Parts); err == nil &&
			len(snapshot.StudyStates) < len(split.Parts)/2 {
			t.Fatalf("%d parts give %d studies", len(split.Parts), len(snapshot.StudyStates))
		}
	})
}

// The studies hold 480 MiB, which no round changes.
func BenchmarkOpenWithLargeStudies(b *testing.B) {
	snapshot := *newLedgerWithStudies(b, 60).Snapshot
	for index, stored := range snapshot.StudyStates {
		study := *stored.Get()
		study.Task.Configuration = membership.Configuration{"padding": strings.Repeat("x", 8<<20)}
		snapshot.StudyStates[index] = wire.NewImmutable(study)
	}
	round.Open(&snapshot)
	for b.Loop() {
		round.Open(&snapshot)
	}
}

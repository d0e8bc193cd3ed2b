package audit

import (
	"bytes"
	"encoding/gob"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/round"
)

var (
	firstHistorySeed = flag.Uint64("first-history-seed", 1, "the first seed of TestRandomHistoriesAreValid")
	historyCount     = flag.Uint64("history-count", 16, "the number of seeds of TestRandomHistoriesAreValid")
	historyStepCount = flag.Int("history-steps", 300, "the number of steps in each history")
)

// TestRandomHistoriesAreValid requires that nothing that hospitals can sign panics the ledger or makes the auditor
// reject its log, and that the cache changes no verdict or statement.
func TestRandomHistoriesAreValid(t *testing.T) {
	useEmptyCache(t)
	for offset := range *historyCount {
		seed := *firstHistorySeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			ledger := newRandomLedger(t, seed)
			for range *historyStepCount {
				ledger.executeStep()
			}
			requireValidEntries(t, ledger)
			requireEqualStatements(t, ledger)
		})
	}
}

// requireValidEntries feeds each entry to three replays: one without a cache, one that continues from the cached form
// of its state, and one that takes its state for that of an earlier release.
func requireValidEntries(t *testing.T, ledger *randomLedger) {
	genesis := ledger.log.genesis
	directory := &logDirectory{genesis: genesis, head: auditlog.Head{Epoch: ledger.Domain.Epoch}}
	plain, cached, inherited := newReplay(directory), newReplay(directory), newReplay(directory)
	var stream bytes.Buffer
	encoder, decoder := gob.NewEncoder(&stream), gob.NewDecoder(&stream)
	for index, line := range ledger.log.entries {
		for name, replay := range map[string]*replay{"plain": plain, "cached": cached, "inherited": inherited} {
			entry, err := parseEntry(line)
			requireSuccess(t, err)
			if err := replay.applyEntry(entry, line); err != nil {
				t.Fatalf("the %s replay rejects entry %d: %v\n%s", name, index, err,
					joinLines(ledger.log.entries[max(0, index-20):index+1]))
			}
		}
		if snapshot := ledger.snapshots[index]; snapshot != nil {
			requireEqualState(t, plain.state, snapshot)
			requireEqualState(t, cached.state, snapshot)
		}
		requireSuccess(t, encoder.Encode(cached.state.prepareForCache()))
		cached.state = newLedgerState(genesis)
		requireSuccess(t, decoder.Decode(cached.state))
		requireSuccess(t, cached.state.restoreInvestigations())
		inherited.state.markInherited(genesis.parsed.Version)
	}
}

// requireEqualState finds a difference from the ledger before it causes a rejection, and one that excuses a forgery.
func requireEqualState(t *testing.T, state *ledgerState, snapshot *round.Snapshot) {
	for _, view := range snapshot.ListStudies() {
		members := view.Membership
		study := state.Studies[members.GetID()]
		policy := members.Settings.GetPolicy()
		actual := []any{
			study.checkTerms(), study.getPolicy(), study.Settings.GetBudget(study.Accountant.SpentRho), study.Model,
			study.IsPaused, study.IsPausedByLead, study.IsEnded, study.ReleaseCount, study.Task,
			uint64(study.Accountant.UncoveredReleaseCount),
			*state.getFailureFlag(members.GetID()), fmt.Sprint(study.Configuration),
		}
		expected := []any{
			nil, policy, members.Settings.GetBudget(view.SpentRho), view.Model,
			members.IsPaused, members.IsPausedByLead, members.IsEnded, view.ReleaseCount, view.Task.Number,
			view.NoiselessReleaseCount,
			view.IsAfterFailure, fmt.Sprint(members.Configuration),
		}
		for _, hospital := range members.Hospitals {
			name := hospital.Name
			actual = append(actual, study.Acceptances.Get(name, policy).Policy,
				members.GetID() == 0 || state.hasJoined(study, name))
			expected = append(expected, members.Acceptances.Get(name, policy).Policy, members.HasJoined(name))
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("in round %d the auditor has for study %d\n%+v, expected\n%+v",
				snapshot.Domain.Round, members.GetID(), actual, expected)
		}
	}
}

// requireEqualStatements compares the statements of a copy without segments with the ledger's credits, and with those
// of a copy whose segments end at random entries: from an empty cache, from a full one, and without the first segment.
func requireEqualStatements(t *testing.T, ledger *randomLedger) {
	genesis := ledger.log.genesis
	plain := ledger.log.writeDirectory(t)
	_, err := Verify(t.Context(), genesis, plain)
	requireSuccess(t, err)
	_, err = TraceLineage(t.Context(), genesis, plain, ledger.firstModel)
	requireSuccess(t, err)
	statement, err := ComputeStatement(t.Context(), genesis, plain, Period{})
	requireSuccess(t, err)
	for _, credit := range statement.Credits {
		actual := credit.PublishedSamples + credit.AbortedSamples + credit.FailedSamples
		if expected := ledger.samples[credit.Hospital]; actual != expected {
			t.Errorf("hospital %q has %d samples, expected %d", credit.Hospital, actual, expected)
		}
	}
	ends := map[int]bool{1: true}
	for range 4 {
		ends[1+ledger.random.IntN(len(ledger.log.entries)-1)] = true
	}
	segmented := ledger.log.writeDirectory(t)
	paths := splitEntries(t, segmented, ledger.log.entries, slices.Sorted(maps.Keys(ends)))
	rounds := RoundRange{FirstRound: 1 + ledger.Domain.Round/2, LastRound: ledger.Domain.Round}
	study := ledger.selectStudy(ledger.drawStudyID()).GetName()
	expected, err := ComputeStudyRoundStatement(t.Context(), genesis, plain, study, rounds)
	requireSuccess(t, err)
	for range 2 {
		actual, err := ComputeStudyRoundStatement(t.Context(), genesis, segmented, study, rounds)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the statement from the segments is %+v with error %v, expected %+v", actual, err, expected)
		}
		requireSuccess(t, durable.RemoveFile(paths[0]))
	}
}

// splitEntries moves the entries of directory into segments of format 2, which may have any length, up to each of ends.
func splitEntries(t *testing.T, directory string, entries [][]byte, ends []int) (paths []string) {
	requireSuccess(t, os.Mkdir(filepath.Join(directory, segmentDirectoryName), 0o700))
	var frontier auditlog.Frontier
	var records []segmentRecord
	for _, end := range ends {
		name := filepath.Join(segmentDirectoryName, fmt.Sprintf(format2NameFormat, frontier.Size, end))
		lines := entries[frontier.Size:end]
		writeTestFile(t, directory, name, joinLines(lines))
		paths = append(paths, filepath.Join(directory, name))
		for _, line := range lines {
			frontier.Append(line)
		}
		records = append(records, segmentRecord(frontier.Clone()))
	}
	writeTestFile(t, directory, segmentIndexFileName, formatLines(records))
	writeTestFile(t, directory, entriesFileName, joinLines(entries[frontier.Size:]))
	return paths
}

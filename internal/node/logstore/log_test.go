package logstore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
)

const entriesPerRound = 5

// history is a complete log with the frontier before each entry and after the last.
type history struct {
	entries   [][]byte
	frontiers []auditlog.Frontier
}

func newHistory(size, paddingBytes int) history {
	made := history{frontiers: []auditlog.Frontier{{}}}
	for index := range size {
		// The name has the text by which ParseOpenedRound selects the entries to parse.
		entry := auditlog.Contribution{
			Workstation: auditlog.TypeRoundOpen + strings.Repeat("x", paddingBytes), SampleCount: uint32(index),
		}
		entry.Header = auditlog.Header{Type: auditlog.TypeContribution, Round: uint64(index / entriesPerRound)}
		if index%entriesPerRound == 0 {
			entry.Type = auditlog.TypeRoundOpen
		}
		frontier := made.frontiers[index].Clone()
		frontier.Append(auditlog.FormatEntry(entry))
		made.entries = append(made.entries, auditlog.FormatEntry(entry))
		made.frontiers = append(made.frontiers, frontier)
	}
	return made
}

func (history history) getHead(size int) auditlog.Head {
	return auditlog.Head{Size: int64(size), Root: history.frontiers[size].GetRoot()}
}

func (history history) formatCheckpoint(size int) string {
	return history.getHead(size).FormatCheckpoint(&identity.Committee{}, nil)
}

func (history history) appendRange(log *Log, start, end int) *Log {
	log.Append(history.frontiers[start], history.entries[start:end])
	return log
}

func areEqual(left, right [][]byte) bool { return slices.EqualFunc(left, right, bytes.Equal) }

func TestAnyPatternOfGapsIsProvableAndBackfilled(t *testing.T) {
	const size = 70
	all := newHistory(size, 0)
	peer := all.appendRange(New(memorystore.New()), 0, size)
	rapid.Check(t, func(t *rapid.T) {
		records, isStored := memorystore.New(), make([]bool, size+1)
		findGap := func(start int) int { return start + slices.Index(isStored[start:], false) }
		for range rapid.IntRange(0, 6).Draw(t, "appendCount") {
			start := rapid.IntRange(0, size-1).Draw(t, "start")
			end := rapid.IntRange(start, min(start+20, size)).Draw(t, "end")
			all.appendRange(New(records), start, end)
			copy(isStored[start:end], slices.Repeat([]bool{true}, end-start))
		}
		log := New(records)
		for index := range size {
			if !areEqual(log.ReadEntries(int64(index), math.MaxInt64), all.entries[index:findGap(index)]) {
				t.Fatalf("ReadEntries(%d) does not end at the gap at %d", index, findGap(index))
			}
			proof, err := log.Prove(int64(index), all.formatCheckpoint(max(index+1, findGap(index))))
			if isStored[index] && (err != nil || proof.Entry != string(all.entries[index])) ||
				!isStored[index] && !errors.Is(err, ErrAbsent) {
				t.Fatalf("Prove(%d) returned %v with isStored=%t", index, err, isStored[index])
			}
			if index%entriesPerRound == 0 {
				start, entries := log.ListRound(uint64(index / entriesPerRound))
				if !areEqual(entries, all.entries[index:min(findGap(index), index+entriesPerRound)]) ||
					isStored[index] && start != int64(index) {
					t.Fatalf("the round at index %d has %d entries from %d", index, len(entries), start)
				}
			}
		}
		for start := findGap(0); ; start = findGap(0) {
			if actual := log.GetCompleteSize(); actual != int64(start) {
				t.Fatalf("complete size is %d, expected %d", actual, start)
			}
			if start == size {
				break
			}
			treeSize := rapid.IntRange(start+1, size).Draw(t, "treeSize")
			excerpt, err := peer.ReadExcerpt(int64(start), int64(treeSize))
			if err := errors.Join(err, log.BackfillEntries(excerpt, all.getHead(treeSize))); err != nil {
				t.Fatal(err)
			}
			copy(isStored[start:treeSize], slices.Repeat([]bool{true}, treeSize-start))
		}
		for index := range int64(size) {
			if _, err := log.Prove(index, all.formatCheckpoint(size)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestBackfillRefusesFalseExcerpts(t *testing.T) {
	const size = 60
	all := newHistory(size, 60_000)
	peer := all.appendRange(New(memorystore.New()), 0, size)
	for name, falsify := range map[string]func(*Excerpt){
		"changed entry":   func(excerpt *Excerpt) { excerpt.Entries[3] = []byte("{}") },
		"omitted entry":   func(excerpt *Excerpt) { excerpt.Entries = excerpt.Entries[1:] },
		"too many":        func(excerpt *Excerpt) { excerpt.Entries = slices.Repeat(excerpt.Entries, 3) },
		"no entries":      func(excerpt *Excerpt) { excerpt.Entries = nil },
		"no proof":        func(excerpt *Excerpt) { excerpt.Proof = nil },
		"earlier start":   func(excerpt *Excerpt) { excerpt.Start-- },
		"start after gap": func(excerpt *Excerpt) { excerpt.Start++ },
		"negative start":  func(excerpt *Excerpt) { excerpt.Start = -1 },
	} {
		log := all.appendRange(New(memorystore.New()), 0, 3)
		excerpt, err := peer.ReadExcerpt(3, size)
		if err != nil || len(excerpt.Entries) != 35 {
			t.Fatalf("ReadExcerpt failed with %v or does not have the 35 entries that reach 2 MiB", err)
		}
		falsify(excerpt)
		if err := log.BackfillEntries(excerpt, all.getHead(size)); !errors.Is(err, ErrInvalidExcerpt) ||
			log.GetCompleteSize() != 3 {
			t.Errorf("%s: error is %v and complete size %d, expected ErrInvalidExcerpt and 3",
				name, err, log.GetCompleteSize())
		}
	}
	for _, request := range [][2]int64{{-1, 5}, {5, 5}, {0, size + 1}, {size, size + 1}, {0, math.MaxInt64}} {
		if _, err := peer.ReadExcerpt(request[0], request[1]); err == nil {
			t.Errorf("ReadExcerpt(%d, %d) succeeded", request[0], request[1])
		}
	}
}

func TestBackfillDuringAppend(t *testing.T) {
	const joinSize, size = 150, 300
	all := newHistory(size, 0)
	peer, log := all.appendRange(New(memorystore.New()), 0, size), New(memorystore.New())
	var appending sync.WaitGroup
	appending.Go(func() {
		for index := joinSize; index < size; index++ {
			all.appendRange(log, index, index+1)
		}
	})
	for index := range joinSize {
		excerpt, err := peer.ReadExcerpt(int64(index), int64(index+1))
		if err := errors.Join(err, log.BackfillEntries(excerpt, all.getHead(index+1))); err != nil {
			t.Error(err)
		}
	}
	appending.Wait()
	if log.GetCompleteSize() != size || !areEqual(log.ReadEntries(0, size), all.entries) {
		t.Errorf("complete size is %d, expected all %d entries", log.GetCompleteSize(), size)
	}
}

func TestCrashLosesOnlyWholeAppends(t *testing.T) {
	all, records := newHistory(30, 0), memorystore.New()
	all.appendRange(all.appendRange(New(records), 0, 10), 10, 20)
	records.CrashKeeping(1)
	log := New(records)
	if log.GetCompleteSize() != 10 {
		t.Fatalf("complete size is %d, expected 10", log.GetCompleteSize())
	}
	if all.appendRange(log, 5, 30); !areEqual(log.ReadEntries(0, 30), all.entries) {
		t.Error("the replayed log differs")
	}
}

func TestCorruptionIsNeverProven(t *testing.T) {
	all := newHistory(8, 0)
	for _, key := range [][]byte{
		store.NewKey(entryTable, 2), store.NewKey(hashTable, uint64(tlog.StoredHashIndex(0, 3))),
	} {
		records := memorystore.New()
		log := all.appendRange(New(records), 0, 8)
		value, _ := records.Get(key)
		value[5] ^= 1
		records.Write(new(store.Batch).Set(key, value))
		if _, err := log.Prove(2, all.formatCheckpoint(8)); !errors.Is(err, auditlog.ErrCorruptLog) {
			t.Errorf("record %q: error is %v, expected auditlog.ErrCorruptLog", key, err)
		}
	}
}

// Package logstore keeps the entries and Merkle hashes of the audit log in a store.Store and proves entries.
//
// A validator that joins from a snapshot lacks the entries before it. The log then has a gap, the entries after the
// gap are provable all the same, and BackfillEntries closes the gap from peers. All methods are safe for concurrent
// use.
//
// New entries are records, until SealSegment moves them to a segment. Of a segment, the records keep only the rounds
// and the hashes from its root upwards. Tables, with big-endian numbers:
//
//	logstore/v1/entry/INDEX  the entry
//	logstore/v1/hash/INDEX   the hash at a tlog storage index
//	logstore/v1/round/ROUND  the index of the round's round_open entry, in CBOR
//	logstore/v1/ranges/      the ranges of stored entries, in CBOR
//	logstore/v1/sealed/      those of them that are in segments
package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const (
	entryTable  = "logstore/v1/entry"
	hashTable   = "logstore/v1/hash"
	roundTable  = "logstore/v1/round"
	rangesTable = "logstore/v1/ranges"
	sealedTable = "logstore/v1/sealed"
)

// ErrAbsent reports an entry or a hash that is in a gap or after the end of the log.
var ErrAbsent = errors.New("not in the local log")

// Log is the audit log of one validator.
type Log struct {
	store store.Store
	// segmentMutex serializes all changes except Append, which the event loop calls. It is locked before writeMutex.
	segmentMutex sync.Mutex
	// writeMutex keeps the stored ranges in the order of the batches that change them.
	writeMutex                   sync.Mutex
	ranges, sealed, unregistered atomic.Pointer[rangeSet]
	// pending holds the fetched beginning of the segment at the first gap.
	pending atomic.Pointer[fetchedRun]
	// damagedSegment holds the start of a segment in which a read has failed.
	damagedSegment atomic.Pointer[int64]
}

// New returns the log in records. It reads two records.
func New(records store.Store) *Log {
	log := &Log{store: records}
	ranges, _ := readRecord[rangeSet](records, store.NewKey(rangesTable))
	log.ranges.Store(&ranges)
	sealed, _ := readRecord[rangeSet](records, store.NewKey(sealedTable))
	log.sealed.Store(&sealed)
	return log
}

func newEntryKey(index int64) []byte { return store.NewKey(entryTable, uint64(index)) }

func newHashKey(hashIndex int64) []byte { return store.NewKey(hashTable, uint64(hashIndex)) }

func readRecord[T any](records store.Store, key []byte) (value T, isFound bool) {
	data, isFound := records.Get(key)
	if !isFound {
		return value, false
	}
	decoded, err := wire.Decode[T](data)
	if err != nil {
		panic(&store.Failure{Operation: fmt.Sprintf("read record %q", key), Cause: err})
	}
	return *decoded, true
}

// Append stores entries, which follow frontier, in one unsynced batch. Repeating a call changes nothing.
func (log *Log) Append(frontier auditlog.Frontier, entries [][]byte) {
	if len(entries) == 0 {
		return
	}
	batch := newEntryBatch(frontier, entries)
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	log.writeRanges(batch, log.ranges.Load().addRange(frontier.Size, frontier.Size+int64(len(entries))))
}

// writeRanges writes batch together with ranges. The caller holds writeMutex.
func (log *Log) writeRanges(batch *store.Batch, ranges rangeSet) {
	log.store.Write(batch.Set(store.NewKey(rangesTable), wire.Encode(ranges)))
	log.ranges.Store(&ranges)
}

func newEntryBatch(frontier auditlog.Frontier, entries [][]byte) *store.Batch {
	batch := new(store.Batch)
	addFrontier(batch, frontier)
	for _, entry := range entries {
		index := frontier.Size
		batch.Set(newEntryKey(index), entry)
		for level, hash := range frontier.AppendAndListHashes(entry) {
			batch.Set(newHashKey(tlog.StoredHashIndex(level, index>>level)), hash[:])
		}
		if round, isOpening := auditlog.ParseOpenedRound(entry); isOpening {
			batch.Set(store.NewKey(roundTable, round), wire.Encode(index))
		}
	}
	return batch
}

// addFrontier stores every hash that a proof of an entry after frontier needs from a gap before it.
func addFrontier(batch *store.Batch, frontier auditlog.Frontier) {
	for position, hashIndex := range auditlog.ListFrontierIndexes(frontier.Size) {
		batch.Set(newHashKey(hashIndex), bytes.Clone(frontier.Hashes[position][:]))
	}
}

// GetCompleteSize returns the number of entries before the first gap.
func (log *Log) GetCompleteSize() int64 { return log.ranges.Load().findEnd(0) }

// ReadEntries returns the entries in [start, end) up to the first that is absent.
func (log *Log) ReadEntries(start, end int64) [][]byte {
	return log.readWhile(start, end, func([]byte) bool { return true })
}

// readWhile is ReadEntries that also stops before the first entry that isIncluded refuses.
func (log *Log) readWhile(start, end int64, isIncluded func(entry []byte) bool) (entries [][]byte) {
	end = min(end, log.ranges.Load().findEnd(start))
	index := start
	addEntry := func(entry []byte) bool {
		if index >= end || !isIncluded(entry) {
			end = index
			return false
		}
		entries = append(entries, entry)
		index++
		return true
	}
	for previous := int64(-1); previous < index && index < end; {
		previous = index
		// The records come first, because SealSegment may delete them at any time.
		log.store.Scan(newEntryKey(index), newEntryKey(end), func(key, entry []byte) bool {
			// After a lost record, each later entry would otherwise be returned under a wrong index.
			return bytes.Equal(key, newEntryKey(index)) && addEntry(entry)
		})
		if index < end && log.IsSealed(index) {
			for _, entry := range log.readSealedEntries(index) {
				addEntry(entry)
			}
		}
	}
	return entries
}

// ListRound returns the stored entries from the round_open of round up to the next round_open or a gap, and the
// index of the first. It returns no entries if that round_open is absent.
func (log *Log) ListRound(round uint64) (start int64, entries [][]byte) {
	start, isFound := readRecord[int64](log.store, store.NewKey(roundTable, round))
	if !isFound {
		return 0, nil
	}
	return start, log.readWhile(start, math.MaxInt64, func(entry []byte) bool {
		// A round opens a second time after an upgrade, and the table may name either entry.
		opened, isOpening := auditlog.ParseOpenedRound(entry)
		return !isOpening || opened == round
	})
}

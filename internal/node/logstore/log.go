// Package logstore keeps the entries and Merkle hashes of the audit log in a store.Store and proves entries.
//
// A validator that joins from a snapshot lacks the entries before it. The log then has a gap, the entries after the
// gap are provable all the same, and Backfill closes the gap from peers. All methods are safe for concurrent use.
//
// Tables, with big-endian numbers:
//
//	logstore/v1/entry/INDEX  the entry
//	logstore/v1/hash/INDEX   the hash at a tlog storage index
//	logstore/v1/round/ROUND  the index of the round's round_open entry, in CBOR
//	logstore/v1/ranges/      the ranges of stored entries, in CBOR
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
)

var (
	// ErrAbsent reports an entry or a hash that is in a gap or after the end of the log.
	ErrAbsent = errors.New("not in the local log")
	// ErrCorrupt reports stored entries or hashes that contradict a checkpoint.
	ErrCorrupt = errors.New("the local log does not match the checkpoint")
)

// Log is the audit log of one validator.
type Log struct {
	store store.Store
	// writeMutex keeps the stored ranges in the order of the batches that change them.
	writeMutex sync.Mutex
	ranges     atomic.Pointer[rangeSet]
}

// New returns the log in records. It reads one record.
func New(records store.Store) *Log {
	log := &Log{store: records}
	ranges, _ := readRecord[rangeSet](records, store.NewKey(rangesTable))
	log.ranges.Store(&ranges)
	return log
}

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
	start := frontier.Size
	batch := new(store.Batch)
	// The frontier holds every hash that a proof of a later entry needs from a gap before it.
	for position, hashIndex := range auditlog.ListFrontierIndexes(start) {
		batch.Set(store.NewKey(hashTable, uint64(hashIndex)), bytes.Clone(frontier.Hashes[position][:]))
	}
	for _, entry := range entries {
		index := frontier.Size
		batch.Set(store.NewKey(entryTable, uint64(index)), entry)
		for level, hash := range frontier.AppendAndListHashes(entry) {
			batch.Set(store.NewKey(hashTable, uint64(tlog.StoredHashIndex(level, index>>level))), hash[:])
		}
		if round, isOpening := parseRoundOpen(entry); isOpening {
			batch.Set(store.NewKey(roundTable, round), wire.Encode(index))
		}
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	ranges := log.ranges.Load().add(start, frontier.Size)
	log.store.Write(batch.Set(store.NewKey(rangesTable), wire.Encode(ranges)))
	log.ranges.Store(&ranges)
}

// parseRoundOpen returns the round that entry opens. The search for the type avoids parsing most entries.
func parseRoundOpen(entry []byte) (round uint64, isOpening bool) {
	if !bytes.Contains(entry, []byte(auditlog.TypeRoundOpen)) {
		return 0, false
	}
	header, err := auditlog.ParseEntry[auditlog.Header](entry, auditlog.TypeRoundOpen)
	if err != nil {
		return 0, false
	}
	return header.Round, true
}

// GetCompleteSize returns the number of entries before the first gap.
func (log *Log) GetCompleteSize() int64 { return log.ranges.Load().findEnd(0) }

// ReadEntries returns the entries in [start, end) up to the first that is absent.
func (log *Log) ReadEntries(start, end int64) [][]byte {
	return log.readWhile(start, end, func(int, []byte) bool { return true })
}

// readWhile is ReadEntries that also stops before the first entry that isIncluded refuses.
func (log *Log) readWhile(start, end int64, isIncluded func(position int, entry []byte) bool) [][]byte {
	if end = min(end, log.ranges.Load().findEnd(start)); start >= end {
		return nil
	}
	var entries [][]byte
	getKey := func(index int64) []byte { return store.NewKey(entryTable, uint64(index)) }
	log.store.Scan(getKey(start), getKey(end), func(key, entry []byte) bool {
		// After a lost record, each later entry would otherwise be returned under a wrong index.
		if !bytes.Equal(key, getKey(start+int64(len(entries)))) || !isIncluded(len(entries), entry) {
			return false
		}
		entries = append(entries, entry)
		return true
	})
	return entries
}

// ListRound returns the stored entries from the round_open of round up to the next round_open or a gap, and the
// index of the first. It returns no entries if that round_open is absent.
func (log *Log) ListRound(round uint64) (start int64, entries [][]byte) {
	start, isFound := readRecord[int64](log.store, store.NewKey(roundTable, round))
	if !isFound {
		return 0, nil
	}
	return start, log.readWhile(start, math.MaxInt64, func(_ int, entry []byte) bool {
		// A round opens a second time after an upgrade, and the table may name either entry.
		opened, isOpening := parseRoundOpen(entry)
		return !isOpening || opened == round
	})
}

// Prove returns the proof of the entry at index under checkpoint, whose signatures the caller has verified.
// It returns ErrCorrupt instead of a proof that does not lead to the checkpoint's root.
func (log *Log) Prove(index int64, checkpoint string) (*auditlog.Proof, error) {
	head, err := auditlog.ParseHead(checkpoint)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= head.Size {
		return nil, fmt.Errorf("entry index is %d, expected 0 to %d under the checkpoint", index, head.Size-1)
	}
	entry, isFound := log.store.Get(store.NewKey(entryTable, uint64(index)))
	if !isFound {
		return nil, fmt.Errorf("entry %d: %w", index, ErrAbsent)
	}
	path, err := tlog.ProveRecord(head.Size, index, tlog.HashReaderFunc(log.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove entry %d of %d: %w", index, head.Size, err)
	}
	proof := auditlog.NewProof(entry, index, path, checkpoint)
	if _, _, err := proof.VerifyInclusion(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return proof, nil
}

func (log *Log) readHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		data, isFound := log.store.Get(store.NewKey(hashTable, uint64(index)))
		if !isFound {
			return nil, fmt.Errorf("hash %d: %w", index, ErrAbsent)
		}
		if err := wire.CopyExact(hashes[position][:], data); err != nil {
			return nil, fmt.Errorf("%w: hash %d: %w", ErrCorrupt, index, err)
		}
	}
	return hashes, nil
}

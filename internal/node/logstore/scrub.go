package logstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/store"
)

// GetSize returns the index after the last stored entry.
func (log *Log) GetSize() int64 {
	ranges := *log.ranges.Load()
	if len(ranges) == 0 {
		return 0
	}
	return ranges[len(ranges)-1].End
}

// CountMissing returns the number of entries in gaps.
func (log *Log) CountMissing() (missingCount int64) {
	var previousEnd int64
	for _, stored := range *log.ranges.Load() {
		missingCount += stored.Start - previousEnd
		previousEnd = stored.End
	}
	return missingCount
}

// FindDamaged returns the indexes in [start, end) that are in no gap or segment, but whose entry, hashes or round
// index are absent or inconsistent. Without any, the hashes in the records are those of their entries.
func (log *Log) FindDamaged(start, end int64) (damaged []int64) {
	ranges := *log.ranges.Load()
	entries := log.readTable(entryTable, start, end)
	hashes := log.readTable(hashTable, tlog.StoredHashIndex(0, start), tlog.StoredHashIndex(0, end))
	for _, hashIndex := range auditlog.ListFrontierIndexes(start) {
		hashes[hashIndex], _ = log.store.Get(newHashKey(hashIndex))
	}
	for index := start; index < end; index++ {
		entry, isFound := entries[index]
		isIntact := isFound && hasConsistentHashes(index, entry, hashes) && log.hasRoundIndex(index, entry)
		if !isIntact && ranges.findEnd(index) > index && !log.IsSealed(index) {
			damaged = append(damaged, index)
		}
	}
	return damaged
}

func (log *Log) readTable(table string, start, end int64) map[int64][]byte {
	values := map[int64][]byte{}
	log.store.Scan(store.NewKey(table, uint64(start)), store.NewKey(table, uint64(end)), func(key, value []byte) bool {
		values[int64(binary.BigEndian.Uint64(key[len(key)-8:]))] = value
		return true
	})
	return values
}

// hasConsistentHashes compares the root of each subtree that the entry at index completes with its two children.
func hasConsistentHashes(index int64, entry []byte, hashes map[int64][]byte) bool {
	expected := tlog.RecordHash(entry)
	for level := 0; bytes.Equal(hashes[tlog.StoredHashIndex(level, index>>level)], expected[:]); level++ {
		if level == bits.TrailingZeros64(^uint64(index)) {
			return true
		}
		left := hashes[tlog.StoredHashIndex(level, index>>level-1)]
		if len(left) != tlog.HashSize {
			return false
		}
		expected = tlog.NodeHash(tlog.Hash(left), expected)
	}
	return false
}

func (log *Log) hasRoundIndex(index int64, entry []byte) bool {
	round, isOpening := auditlog.ParseOpenedRound(entry)
	if !isOpening {
		return true
	}
	_, isFound := log.store.Get(store.NewKey(roundTable, round))
	return isFound
}

// DiscardDamaged turns the damaged entries in [start, end) into gaps, which BackfillEntries closes, and returns their
// count.
func (log *Log) DiscardDamaged(start, end int64) int {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	return log.discardDamaged(start, end)
}

func (log *Log) discardDamaged(start, end int64) int {
	damaged := log.FindDamaged(start, end)
	if len(damaged) == 0 {
		return 0
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	ranges := *log.ranges.Load()
	for _, index := range damaged {
		ranges = ranges.removeRange(index, index+1)
	}
	log.writeRanges(new(store.Batch), ranges)
	return len(damaged)
}

// VerifyRoot returns auditlog.ErrCorruptLog unless the stored hashes give the root of head.
func (log *Log) VerifyRoot(head auditlog.Head) error {
	root, err := tlog.TreeHash(head.Size, tlog.HashReaderFunc(log.readHashes))
	if err == nil && root != tlog.Hash(head.Root) {
		err = fmt.Errorf("%w: the first %d entries have root %v, expected %v",
			auditlog.ErrCorruptLog, head.Size, root, tlog.Hash(head.Root))
	}
	return err
}

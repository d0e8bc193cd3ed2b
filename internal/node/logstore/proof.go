package logstore

import (
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// Prove is auditlog.ProveEntry for the stored entry at index. The caller has verified the signatures of checkpoint.
func (log *Log) Prove(index int64, checkpoint string) (*auditlog.Proof, error) {
	entry, isFound := log.store.Get(newEntryKey(index))
	if !isFound {
		entries := log.ReadEntries(index, index+1)
		if len(entries) == 0 {
			return nil, fmt.Errorf("entry %d: %w", index, ErrAbsent)
		}
		entry = entries[0]
	}
	return auditlog.ProveEntry(tlog.HashReaderFunc(log.readHashes), entry, index, checkpoint)
}

// ProvePrefix is auditlog.ProvePrefix for this log.
func (log *Log) ProvePrefix(size int64, head auditlog.Head) (*auditlog.Prefix, error) {
	return auditlog.ProvePrefix(tlog.HashReaderFunc(log.readHashes), size, head)
}

// RequireProof is Prove for an entry that the validator has stored. A log that cannot prove it is corrupt, which is a
// *store.Failure.
func (log *Log) RequireProof(index int64, checkpoint string) *auditlog.Proof {
	proof, err := log.Prove(index, checkpoint)
	if err != nil {
		panic(&store.Failure{Operation: "prove a log entry", Cause: err})
	}
	return proof
}

func (log *Log) readHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	// sealedIndexes holds the indexes to read from each segment, by its start.
	sealedIndexes := map[int64][]int64{}
	for position, index := range indexes {
		if data, isFound := log.store.Get(newHashKey(index)); isFound {
			err := wire.CopyExact(hashes[position][:], data)
			if err != nil {
				return nil, fmt.Errorf("%w: hash %d: %w", auditlog.ErrCorruptLog, index, err)
			}
			continue
		}
		start := segment.FindCompletingEntry(index) / segment.EntryCount * segment.EntryCount
		if !log.IsSealed(start) || index >= getRootIndex(start) {
			return nil, fmt.Errorf("hash %d: %w", index, ErrAbsent)
		}
		sealedIndexes[start] = append(sealedIndexes[start], index)
	}
	for _, start := range slices.Sorted(maps.Keys(sealedIndexes)) {
		sealedHashes, err := log.readSealedHashes(start, sealedIndexes[start])
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			if sealedPosition := slices.Index(sealedIndexes[start], index); sealedPosition >= 0 {
				hashes[position] = sealedHashes[sealedPosition]
			}
		}
	}
	return hashes, nil
}

package logstore

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// FindUnsealed returns the start of the first segment whose entries are still records, if it ends by limit. It must
// also end by the first gap, because the hashes that a segment copies from a gap may be the damaged ones.
func (log *Log) FindUnsealed(limit int64) (start int64, isFound bool) {
	start = log.sealed.Load().findEnd(0)
	return start, start+segment.EntryCount <= min(log.GetCompleteSize(), limit)
}

// SealSegment moves the entries of a segment that FindUnsealed has returned from the records to a file. The records
// remain until that file is durable, so a crash at any point loses nothing. Data of formats 1 and 2, which has all
// entries in the records, is migrated by the same steps, and each frees more space than it takes.
//
// SealSegment returns the number of entries that it has turned into gaps instead, because they are damaged.
func (log *Log) SealSegment(start int64) (damagedCount int) {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	end := start + segment.EntryCount
	if unsealed, isFound := log.FindUnsealed(end); !isFound || unsealed != start {
		return 0 // A scrub has made a gap meanwhile.
	}
	for tileStart := start; tileStart < end; tileStart += segment.TileEntryCount {
		damagedCount += log.discardDamaged(tileStart, tileStart+segment.TileEntryCount)
	}
	if damagedCount > 0 {
		return damagedCount
	}
	before, beforeError := log.readFrontier(start)
	after, afterError := log.readFrontier(end)
	requireSealable(start, errors.Join(beforeError, afterError))
	log.writeSegment(before, after, log.ReadEntries)
	// The ranges start at 0, so that they include what a crash has left uncompacted.
	log.store.CompactRange(newEntryKey(0), newEntryKey(end))
	log.store.CompactRange(newHashKey(0), newHashKey(tlog.StoredHashIndex(0, end)))
	return 0
}

// writeSegment stores the segment between two frontiers. It decodes the file first, because that becomes the only local
// copy of the entries.
func (log *Log) writeSegment(before, after auditlog.Frontier, readEntries func(start, end int64) [][]byte) {
	start := before.Size
	content, end, err := segment.Encode(before, func(start, end int64) ([][]byte, error) {
		return readEntries(start, end), nil
	})
	requireSealable(start, err)
	if !slices.Equal(end.Hashes, after.Hashes) {
		requireSealable(start, auditlog.ErrCorruptLog)
	}
	reader, err := segment.Open(bytes.NewReader(content), start)
	requireSealable(start, err)
	requireSealable(start, reader.VerifyEntries())
	log.store.WriteSegment(segment.FormatName(start), content)
	log.registerSegments(start, []*segment.Index{reader.Index})
}

func requireSealable(start int64, err error) {
	if err != nil {
		panic(&store.Failure{Operation: "seal " + segment.FormatName(start), Cause: err})
	}
}

// registerSegments replaces the records of consecutive segments, whose files are durable, by their summaries.
func (log *Log) registerSegments(start int64, indexes []*segment.Index) {
	end := start + int64(len(indexes))*segment.EntryCount
	batch := new(store.Batch).DeleteRange(newEntryKey(start), newEntryKey(end)).
		DeleteRange(newHashKey(tlog.StoredHashIndex(0, start)), newHashKey(tlog.StoredHashIndex(0, end)))
	addFrontier(batch, indexes[0].Start)
	for _, index := range indexes {
		_, completed := index.ComputeEndFrontier()
		for position, hash := range completed {
			batch.Set(newHashKey(getRootIndex(index.Start.Size)+int64(position)), hash[:])
		}
		for _, opening := range index.Openings {
			batch.Set(store.NewKey(roundTable, opening.Round), wire.Encode(opening.Index))
		}
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	// A reader that misses the records must find the segment, so this precedes their deletion.
	sealed := log.sealed.Load().addRange(start, end)
	log.sealed.Store(&sealed)
	log.writeRanges(batch.Set(store.NewKey(sealedTable), wire.Encode(sealed)), log.ranges.Load().addRange(start, end))
}

// getRootIndex returns the tlog storage index of the root of the segment at start.
func getRootIndex(start int64) int64 {
	return tlog.StoredHashIndex(segment.Height, start/segment.EntryCount)
}

func (log *Log) readFrontier(size int64) (auditlog.Frontier, error) {
	hashes, err := log.readHashes(auditlog.ListFrontierIndexes(size))
	return auditlog.Frontier{Size: size, Hashes: auditlog.ConvertHashes[wire.Digest](hashes)}, err
}

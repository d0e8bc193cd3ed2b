package logstore

import (
	"fmt"
	"io"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// segmentFile reads a segment of a store without holding a descriptor.
type segmentFile struct {
	store store.Store
	name  string
}

// ReadAt implements io.ReaderAt.
func (file segmentFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount := file.store.ReadSegment(file.name, buffer, offset)
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// IsSealed reports whether the entry at index is in a segment.
func (log *Log) IsSealed(index int64) bool { return log.sealed.Load().findEnd(index) > index }

// ListSegments returns the index of the first entry of each segment.
func (log *Log) ListSegments() (starts []int64) {
	for _, sealed := range *log.sealed.Load() {
		for start := sealed.Start; start < sealed.End; start += segment.EntryCount {
			starts = append(starts, start)
		}
	}
	return starts
}

// ListAbsentSegments returns those of ListSegments that have no file.
func (log *Log) ListAbsentSegments() []int64 {
	names := log.store.ListSegments()
	return slices.DeleteFunc(log.ListSegments(), func(start int64) bool {
		_, isPresent := slices.BinarySearch(names, segment.FormatName(start))
		return isPresent
	})
}

// GetSegmentFile returns the unverified file of the segment at start. An absent one is empty.
func (log *Log) GetSegmentFile(start int64) io.ReaderAt {
	return segmentFile{log.store, segment.FormatName(start)}
}

// GetSegmentRoot returns the Merkle root of the segment at start, or nil if its record is lost.
func (log *Log) GetSegmentRoot(start int64) []byte {
	root, _ := log.store.Get(newHashKey(getRootIndex(start)))
	return root
}

func (log *Log) openSegment(start int64) (*segment.Reader, error) {
	return log.OpenSegmentCopy(start, log.GetSegmentFile(start))
}

// OpenSegmentCopy opens file if its index is that of this log's segment at start. The hashes in the records thus link
// each entry that it returns to the checkpoint of VerifyRoot.
func (log *Log) OpenSegmentCopy(start int64, file io.ReaderAt) (*segment.Reader, error) {
	reader, err := segment.Open(file, start)
	if err != nil {
		return nil, err
	}
	_, completed := reader.ComputeEndFrontier()
	hashIndexes := auditlog.ListFrontierIndexes(start)
	for position := range completed {
		hashIndexes = append(hashIndexes, getRootIndex(start)+int64(position))
	}
	expected, _ := log.readHashes(hashIndexes) // A lost hash fails the comparison.
	if !slices.Equal(slices.Concat(auditlog.ConvertHashes[tlog.Hash](reader.Start.Hashes), completed), expected) {
		return nil, fmt.Errorf("%w: its Merkle hashes differ from those in the records", segment.ErrDamaged)
	}
	return reader, nil
}

// readSealedEntries returns the entries from index to the end of its tile, or none if they are damaged.
func (log *Log) readSealedEntries(index int64) [][]byte {
	start := index - index%segment.EntryCount
	var content *segment.TileContent
	reader, err := log.openSegment(start)
	if err == nil {
		content, err = reader.ReadTile(reader.FindTile(index))
	}
	if err != nil {
		log.damagedSegment.Store(&start)
		return nil
	}
	return content.Entries[index-content.Start.Size:]
}

// readSealedHashes returns hashes inside the segment at start. Damaged ones are absent, as they soon are in a gap.
func (log *Log) readSealedHashes(start int64, hashIndexes []int64) (hashes []tlog.Hash, err error) {
	reader, err := log.openSegment(start)
	if err == nil {
		hashes, err = reader.ReadHashes(hashIndexes)
	}
	if err != nil {
		log.damagedSegment.Store(&start)
		return nil, fmt.Errorf("%s: %w: %w", segment.FormatName(start), ErrAbsent, err)
	}
	return hashes, nil
}

// VerifySegment reads the whole segment at start, and returns segment.ErrDamaged unless it is intact.
func (log *Log) VerifySegment(start int64) error {
	reader, err := log.openSegment(start)
	if err != nil {
		return err
	}
	return reader.VerifyChecksums()
}

// TakeDamagedSegment returns the start of a segment in which a read has failed since the previous call.
func (log *Log) TakeDamagedSegment() (start int64, isFound bool) {
	damaged := log.damagedSegment.Swap(nil)
	if damaged == nil {
		return 0, false
	}
	return *damaged, true
}

// UnsealDamaged returns the damage of the segment at start, if it has any. It has then moved the intact tiles back to
// the records and turned the others into gaps, so that BackfillEntries and SealSegment replace the file. Validators
// that have lost different tiles of one segment thus complete each other.
func (log *Log) UnsealDamaged(start int64) (damage error) {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	if log.IsSealed(start) {
		damage = log.VerifySegment(start)
	}
	if damage == nil {
		return nil
	}
	var intactRanges rangeSet
	reader, indexError := log.openSegment(start)
	for tile := 0; indexError == nil && tile < len(reader.Tiles); tile++ {
		if content, err := reader.ReadTile(tile); err == nil {
			log.store.Write(newEntryBatch(content.Start, content.Entries))
			intactRanges = intactRanges.addRange(content.Start.Size, content.Start.Size+segment.TileEntryCount)
		}
	}
	log.unregisterSegment(start, intactRanges)
	// A file without a usable index stays until SealSegment replaces it, because zstd can still read its entries.
	if indexError == nil {
		log.store.WriteSynced(new(store.Batch))
		log.store.DeleteSegment(segment.FormatName(start))
	}
	return damage
}

func (log *Log) unregisterSegment(start int64, intactRanges rangeSet) {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	end := start + segment.EntryCount
	log.unregistered.Store(new(log.listUnregistered().removeRange(start, end)))
	ranges := log.ranges.Load().removeRange(start, end)
	for _, intact := range intactRanges {
		ranges = ranges.addRange(intact.Start, intact.End)
	}
	sealed := log.sealed.Load().removeRange(start, end)
	log.writeRanges(new(store.Batch).Set(store.NewKey(sealedTable), wire.Encode(sealed)), ranges)
	log.sealed.Store(&sealed)
}

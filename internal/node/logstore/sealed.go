package logstore

import (
	"fmt"
	"io"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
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
	if !slices.Equal(slices.Concat(convertHashes[tlog.Hash](reader.Start.Hashes), completed), expected) {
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

package logstore

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// A segment ends after the entry that reaches either limit.
const (
	maxSegmentBytes   = 2 << 20
	maxSegmentEntries = 1 << 14
)

// ErrInvalidSegment reports a segment that is not part of the trusted log.
var ErrInvalidSegment = errors.New("invalid log segment")

// Segment is a run of consecutive entries that a receiver with all earlier entries can verify.
type Segment struct {
	Start   int64
	Entries [][]byte
	// Proof is the consistency proof from the log that ends with Entries to the requested tree size.
	Proof []wire.Digest
}

// ReadPage is ReadEntries that stops after the entry that reaches maxSizeBytes.
func (log *Log) ReadPage(start, end int64, maxSizeBytes int) [][]byte {
	sizeBytes := 0
	return log.readWhile(start, end, func(_ int, entry []byte) bool {
		hasRoom := sizeBytes < maxSizeBytes
		sizeBytes += len(entry)
		return hasRoom
	})
}

// ReadSegment returns at least one and about 2 MiB at most of the entries in [start, treeSize).
func (log *Log) ReadSegment(start, treeSize int64) (*Segment, error) {
	if start < 0 || start >= treeSize || treeSize > auditlog.MaxSize {
		return nil, fmt.Errorf("start is %d and treeSize is %d, expected 0 <= start < treeSize <= %d",
			start, treeSize, int64(auditlog.MaxSize))
	}
	entries := log.ReadPage(start, min(treeSize, start+maxSegmentEntries), maxSegmentBytes)
	if len(entries) == 0 {
		return nil, fmt.Errorf("entry %d: %w", start, ErrAbsent)
	}
	end := start + int64(len(entries))
	proof, err := tlog.ProveTree(treeSize, end, tlog.HashReaderFunc(log.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove consistency of sizes %d and %d: %w", end, treeSize, err)
	}
	return &Segment{Start: start, Entries: entries, Proof: convertHashes[wire.Digest](proof)}, nil
}

// Backfill stores segment if it is part of the log with the Size and Root of trusted. segment.Start must not be
// after GetCompleteSize, and the segment must have been read with trusted.Size as its tree size.
func (log *Log) Backfill(segment *Segment, trusted auditlog.Head) error {
	if segment == nil || len(segment.Entries) == 0 {
		return fmt.Errorf("%w: it has no entries", ErrInvalidSegment)
	}
	if completeSize := log.GetCompleteSize(); segment.Start < 0 || segment.Start > completeSize {
		return fmt.Errorf("%w: start is %d, expected 0 to %d", ErrInvalidSegment, segment.Start, completeSize)
	}
	hashes, err := log.readHashes(auditlog.ListFrontierIndexes(segment.Start))
	if err != nil {
		return err
	}
	before := auditlog.Frontier{Size: segment.Start, Hashes: convertHashes[wire.Digest](hashes)}
	after := before.Clone()
	for _, entry := range segment.Entries {
		after.Append(entry)
	}
	err = tlog.CheckTree(convertHashes[tlog.Hash](segment.Proof), trusted.Size, tlog.Hash(trusted.Root), after.Size,
		tlog.Hash(after.GetRoot()))
	if err != nil {
		return fmt.Errorf("%w: entries %d to %d of %d: %w",
			ErrInvalidSegment, segment.Start, after.Size, trusted.Size, err)
	}
	log.Append(before, segment.Entries)
	return nil
}

func convertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for position, hash := range hashes {
		converted[position] = To(hash)
	}
	return converted
}

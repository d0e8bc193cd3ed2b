package logstore

import (
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/wire"
)

// An excerpt ends after the entry that reaches either limit.
const (
	maxExcerptBytes   = 2 << 20
	maxExcerptEntries = 1 << 14
)

// ErrInvalidExcerpt reports an excerpt that is not part of the trusted log.
var ErrInvalidExcerpt = errors.New("invalid log excerpt")

// Excerpt is a run of consecutive entries that a receiver with all earlier entries can verify.
type Excerpt struct {
	Start   int64
	Entries [][]byte
	// Proof is the consistency proof from the log that ends with Entries to the requested tree size.
	Proof []wire.Digest
	// StartHashes is the frontier at Start if a segment ends there. It verifies unregistered segments.
	StartHashes []wire.Digest
}

// ReadPage is ReadEntries that stops after the entry that reaches maxSizeBytes.
func (log *Log) ReadPage(start, end int64, maxSizeBytes int) [][]byte {
	sizeBytes := 0
	return log.readWhile(start, end, func(entry []byte) bool {
		hasRoom := sizeBytes < maxSizeBytes
		sizeBytes += len(entry)
		return hasRoom
	})
}

// ReadExcerpt returns at least one and about 2 MiB at most of the entries in [start, treeSize).
func (log *Log) ReadExcerpt(start, treeSize int64) (*Excerpt, error) {
	if start < 0 || start >= treeSize || treeSize > auditlog.MaxSize {
		return nil, fmt.Errorf("start is %d and treeSize is %d, expected 0 <= start < treeSize <= %d",
			start, treeSize, int64(auditlog.MaxSize))
	}
	entries := log.ReadPage(start, min(treeSize, start+maxExcerptEntries, segment.ComputeEnd(start)), maxExcerptBytes)
	if len(entries) == 0 {
		return nil, fmt.Errorf("entry %d: %w", start, ErrAbsent)
	}
	end := start + int64(len(entries))
	proof, err := tlog.ProveTree(treeSize, end, tlog.HashReaderFunc(log.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove consistency of sizes %d and %d: %w", end, treeSize, err)
	}
	var frontier auditlog.Frontier
	if start%segment.EntryCount == 0 {
		frontier, err = log.readFrontier(start)
	}
	return &Excerpt{start, entries, auditlog.ConvertHashes[wire.Digest](proof), frontier.Hashes}, err
}

// BackfillEntries stores the entries of excerpt from FindBackfillStart on, if they are part of the log with the Size
// and Root of trusted. The excerpt must have been read with trusted.Size as its tree size.
func (log *Log) BackfillEntries(excerpt *Excerpt, trusted auditlog.Head) error {
	if excerpt == nil || len(excerpt.Entries) == 0 {
		return fmt.Errorf("%w: it has no entries", ErrInvalidExcerpt)
	}
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	start := log.FindBackfillStart(trusted.Size)
	if excerpt.Start < 0 || excerpt.Start > start {
		return fmt.Errorf("%w: start is %d, expected 0 to %d", ErrInvalidExcerpt, excerpt.Start, start)
	}
	if start-excerpt.Start >= int64(len(excerpt.Entries)) {
		return nil
	}
	entries := excerpt.Entries[start-excerpt.Start:]
	before, err := log.findFrontier(start, excerpt)
	if err != nil {
		return err
	}
	after := before
	for _, entry := range entries {
		after.Append(entry)
	}
	err = tlog.CheckTree(auditlog.ConvertHashes[tlog.Hash](excerpt.Proof), trusted.Size, tlog.Hash(trusted.Root),
		after.Size, tlog.Hash(after.GetRoot()))
	if err == nil && after.Size > segment.ComputeEnd(excerpt.Start) {
		err = errors.New("they cross the end of a segment")
	}
	if err != nil {
		return fmt.Errorf("%w: entries %d to %d of %d: %w", ErrInvalidExcerpt, start, after.Size, trusted.Size, err)
	}
	log.registerSegmentsBefore(before)
	log.storeFetched(fetchedRun{before, after, entries}, trusted.Size)
	return nil
}

func (log *Log) findFrontier(size int64, excerpt *Excerpt) (auditlog.Frontier, error) {
	if pending := log.pending.Load(); pending != nil && pending.end.Size == size {
		return pending.end, nil
	}
	if size%segment.EntryCount != 0 {
		return log.readFrontier(size)
	}
	if expected := bits.OnesCount64(uint64(size)); len(excerpt.StartHashes) != expected {
		return auditlog.Frontier{}, fmt.Errorf("%w: it has %d start hashes, expected %d",
			ErrInvalidExcerpt, len(excerpt.StartHashes), expected)
	}
	return auditlog.Frontier{Size: size, Hashes: excerpt.StartHashes}, nil
}

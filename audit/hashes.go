package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
)

// hashReader reads the tree's hashes from the files that complete them. They are unverified, so its user must check
// each proof against the checkpoint.
type hashReader struct {
	ctx       context.Context
	directory *logDirectory
}

// ReadHashes implements tlog.HashReader.
func (source hashReader) ReadHashes(hashIndexes []int64) (hashes []tlog.Hash, err error) {
	found := map[int64]tlog.Hash{}
	// unread holds the other indexes, by the first entry of their file.
	unread := map[int64][]int64{}
	for _, hashIndex := range hashIndexes {
		entryIndex := segment.FindCompletingEntry(hashIndex)
		// The index of segments has all that a later entry's proof needs from an archived segment.
		frontier := source.directory.findFrontier(entryIndex)
		holder := source.directory.findEntryFile(entryIndex)
		after := source.directory.findFrontier(holder.end)
		if position := slices.Index(auditlog.ListFrontierIndexes(after.Size), hashIndex); position >= 0 {
			found[hashIndex] = tlog.Hash(after.Hashes[position])
		} else {
			unread[frontier.Size] = append(unread[frontier.Size], hashIndex)
		}
	}
	for start, unreadIndexes := range unread {
		err := source.readFile(start, unreadIndexes, found)
		if err != nil {
			return nil, err
		}
	}
	for _, hashIndex := range hashIndexes {
		hashes = append(hashes, found[hashIndex])
	}
	return hashes, nil
}

// readFile adds hashIndexes to found. Only a segment stores hashes, so any other file is hashed from its start.
func (source hashReader) readFile(start int64, hashIndexes []int64, found map[int64]tlog.Hash) error {
	reader, err := source.directory.openEntries(source.ctx, start, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	if reader.segment != nil {
		hashes, err := reader.segment.ReadHashes(hashIndexes)
		for position, hash := range hashes {
			found[hashIndexes[position]] = hash
		}
		return reader.classifyReadError(err)
	}
	frontier := source.directory.findFrontier(start)
	var completed []tlog.Hash
	for _, hashIndex := range slices.Sorted(slices.Values(hashIndexes)) {
		entryIndex := segment.FindCompletingEntry(hashIndex)
		for frontier.Size <= entryIndex {
			line, err := reader.readEntry()
			if err != nil {
				return err
			}
			completed = frontier.AppendAndListHashes(line)
		}
		found[hashIndex] = completed[hashIndex-tlog.StoredHashIndex(0, entryIndex)]
	}
	return nil
}

// provePrefix returns the root of the first size entries, and its consistency proof under the checkpoint.
func (directory *logDirectory) provePrefix(ctx context.Context, size int64) (*auditlog.Prefix, error) {
	prefix, err := auditlog.ProvePrefix(hashReader{ctx, directory}, size, directory.head)
	return prefix, classifyProofError(err)
}

// classifyProofError adds the verdict to an auditlog.ErrCorruptLog. A failed read has its own verdict, or none.
func classifyProofError(err error) error {
	if errors.Is(err, auditlog.ErrCorruptLog) {
		return fmt.Errorf("%w: %w", ErrTampered, err)
	}
	return err
}

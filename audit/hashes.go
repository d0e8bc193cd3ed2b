package audit

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
)

// scanTree checks the entries after the archived segments against the checkpoint. After each entry it passes visit the
// tree so far, and the hashes that the entry completes.
func (directory *logDirectory) scanTree(
	ctx context.Context, visit func(frontier *auditlog.Frontier, completed []tlog.Hash),
) error {
	frontier := directory.getArchivedFrontier()
	reader, err := directory.openEntries(ctx, frontier.Size, 0)
	if err != nil {
		return err
	}
	defer reader.close()
	for frontier.Size < directory.head.Size {
		line, err := reader.readEntry()
		if err != nil {
			return err
		}
		visit(&frontier, frontier.AppendAndListHashes(line))
	}
	if err := reader.checkEnd(&frontier); err != nil {
		return err
	}
	return reader.requireCompleteSync()
}

// newHashReader returns a reader of the tree's hashes. The directory stores none, so each call reads the entries.
func (directory *logDirectory) newHashReader(ctx context.Context) tlog.HashReaderFunc {
	return func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		recordHashes := func(firstIndex int64, consecutive ...tlog.Hash) {
			for position, index := range indexes {
				if offset := index - firstIndex; offset >= 0 && offset < int64(len(consecutive)) {
					hashes[position] = consecutive[offset]
				}
			}
		}
		archived := directory.getArchivedFrontier()
		for position, index := range auditlog.ListFrontierIndexes(archived.Size) {
			recordHashes(index, tlog.Hash(archived.Hashes[position]))
		}
		err := directory.scanTree(ctx, func(frontier *auditlog.Frontier, completed []tlog.Hash) {
			recordHashes(tlog.StoredHashIndex(0, frontier.Size-1), completed...)
		})
		if err == nil && slices.Contains(hashes, tlog.Hash{}) {
			err = fmt.Errorf("%w: the proof needs segments of the first %d entries, which are archived",
				ErrIncomplete, archived.Size)
		}
		return hashes, err
	}
}

package logstore

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// ProvePrefix returns the proof of the first size entries of the log with head. It returns ErrCorrupt instead of a
// proof that does not lead to the root of head.
func (log *Log) ProvePrefix(size int64, head auditlog.Head) (*auditlog.Prefix, error) {
	if size < 1 || size > head.Size {
		return nil, fmt.Errorf("prefix size is %d, expected 1 to %d", size, head.Size)
	}
	if size == head.Size {
		return &auditlog.Prefix{Size: size, Root: head.Root}, nil
	}
	root, err := tlog.TreeHash(size, tlog.HashReaderFunc(log.readHashes))
	if err != nil {
		return nil, fmt.Errorf("compute the root of %d entries: %w", size, err)
	}
	path, err := tlog.ProveTree(head.Size, size, tlog.HashReaderFunc(log.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove consistency of sizes %d and %d: %w", size, head.Size, err)
	}
	err = tlog.CheckTree(path, head.Size, tlog.Hash(head.Root), size, root)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return &auditlog.Prefix{Size: size, Root: wire.Digest(root), Path: convertHashes[wire.Digest](path)}, nil
}

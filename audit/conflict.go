package audit

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/wire"
)

const conflictDirectoryName = "conflicts"

// The kinds of a ConflictError.
var (
	// ErrFork reports two checkpoints with a quorum's signatures each, of which neither extends the other.
	ErrFork = errors.New("fork")
	// ErrRollback reports that every validator that answered is behind the local checkpoint or a witness.
	ErrRollback = errors.New("rollback")
)

// ConflictError reports that Sync refused a checkpoint and kept the local one. It wraps ErrFork or ErrRollback.
type ConflictError struct {
	// EvidenceDirectory holds the two checkpoints, in the files "accepted" and "refused".
	EvidenceDirectory string
	cause             error
}

func (conflict *ConflictError) Error() string {
	return fmt.Sprintf("%v; both checkpoints are in %s", conflict.cause, conflict.EvidenceDirectory)
}

func (conflict *ConflictError) Unwrap() error { return conflict.cause }

func hashHeads(accepted, refused auditlog.Head) wire.Digest {
	return wire.Domain{Ledger: accepted.Ledger}.Hash("audit-conflict", accepted, refused)
}

// saveConflict writes the checkpoints of two sources to a directory that only this pair of heads uses.
func (directory *logDirectory) saveConflict(kind error, accepted, refused *source) error {
	pairDigest := hashHeads(accepted.head, refused.head)
	name := filepath.Join(conflictDirectoryName,
		fmt.Sprintf("%v-%d-%d-%.4x", kind, accepted.head.Size, refused.head.Size, pairDigest[:]))
	explanation := "neither extends the other"
	if errors.Is(kind, ErrRollback) {
		explanation = "no validator that answered has more, so they lag or have lost entries"
	}
	cause := fmt.Errorf("%w: the checkpoint of %s has %d entries and that of %s has %d; %s",
		kind, accepted.name, accepted.head.Size, refused.name, refused.head.Size, explanation)
	if err := errors.Join(
		durable.CreateSubdirectory(directory.path, directory.getPath(name), 0o755),
		directory.writeFile(filepath.Join(name, "accepted"), []byte(accepted.checkpoint)),
		directory.writeFile(filepath.Join(name, "refused"), []byte(refused.checkpoint)),
	); err != nil {
		return fmt.Errorf("%w; save both checkpoints: %w", cause, err)
	}
	return &ConflictError{EvidenceDirectory: directory.getPath(name), cause: cause}
}

// sampledTree is a Merkle tree that keeps its roots at the sizes of some checkpoints.
type sampledTree struct {
	auditlog.Frontier
	roots map[int64]wire.Digest
}

// newSampledTree starts at frontier, and does not sample the sources that are shorter than that.
func newSampledTree(frontier auditlog.Frontier, sources []*source) *sampledTree {
	tree := &sampledTree{Frontier: frontier, roots: map[int64]wire.Digest{}}
	for _, source := range sources {
		if source.head.Size >= max(frontier.Size, 1) {
			// appendEntry replaces the root at each later size.
			tree.roots[source.head.Size] = frontier.GetRoot()
		}
	}
	return tree
}

func (tree *sampledTree) cloneTree() *sampledTree {
	return &sampledTree{Frontier: tree.Clone(), roots: maps.Clone(tree.roots)}
}

func (tree *sampledTree) appendEntry(entry []byte) {
	tree.Append(entry)
	if _, isSampled := tree.roots[tree.Size]; isSampled {
		tree.roots[tree.Size] = tree.GetRoot()
	}
}

// readEntries extends tree to size.
func (tree *sampledTree) readEntries(reader *entryReader, size int64) error {
	for tree.Size < size {
		entry, err := reader.readEntry()
		if err != nil {
			return err
		}
		tree.appendEntry(entry)
	}
	return nil
}

// findForkedSource returns a source whose checkpoint is no longer than tree and is not a prefix of it, or nil.
func (tree *sampledTree) findForkedSource(sources []*source) *source {
	for _, source := range sources {
		root, isSampled := tree.roots[source.head.Size]
		if isSampled && source.head.Size <= tree.Size && root != source.head.Root {
			return source
		}
	}
	return nil
}

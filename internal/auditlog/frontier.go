// Package auditlog defines the ledger's permanent record: JSON entries in an RFC 6962 Merkle tree, C2SP checkpoints
// that a quorum of validators signs, and C2SP inclusion proofs. It has no I/O and no clock.
//
// A Verifier starts from the genesis committee and follows changes of validators through the log's epoch entries.
package auditlog

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/wire"
)

// Frontier is the least state from which a log can be extended. The zero value is the empty log.
type Frontier struct {
	Size int64
	// Hashes holds the root of one complete subtree for each set bit of Size, largest first.
	Hashes []wire.Digest
}

// Append adds entry to the log.
func (frontier *Frontier) Append(entry []byte) { frontier.AppendAndListHashes(entry) }

// AppendAndListHashes adds entry to the log and returns the roots of the subtrees that it completes, leaf first.
// They have consecutive storage indexes from tlog.StoredHashIndex(0, previous size).
func (frontier *Frontier) AppendAndListHashes(entry []byte) []tlog.Hash {
	return frontier.AppendHash(tlog.RecordHash(entry))
}

// AppendHash is AppendAndListHashes for the entry whose leaf is hash.
func (frontier *Frontier) AppendHash(hash tlog.Hash) []tlog.Hash {
	completed := []tlog.Hash{hash}
	remaining := frontier.Hashes
	for range bits.TrailingZeros64(^uint64(frontier.Size)) {
		last := len(remaining) - 1
		hash, remaining = tlog.NodeHash(tlog.Hash(remaining[last]), hash), remaining[:last]
		completed = append(completed, hash)
	}
	// Clip forces a new array, so a copy of the struct keeps its hashes.
	frontier.Hashes = append(slices.Clip(remaining), wire.Digest(hash))
	frontier.Size++
	return completed
}

// GetRoot returns the root hash of the log.
func (frontier *Frontier) GetRoot() wire.Digest {
	if len(frontier.Hashes) == 0 {
		return wire.HashBytes(nil)
	}
	last := len(frontier.Hashes) - 1
	root := tlog.Hash(frontier.Hashes[last])
	for _, left := range slices.Backward(frontier.Hashes[:last]) {
		root = tlog.NodeHash(tlog.Hash(left), root)
	}
	return wire.Digest(root)
}

// Clone returns a copy that shares no memory with frontier.
func (frontier *Frontier) Clone() Frontier {
	return Frontier{Size: frontier.Size, Hashes: slices.Clone(frontier.Hashes)}
}

// ListFrontierIndexes returns the tlog storage index of each element of Hashes in the frontier of size entries.
func ListFrontierIndexes(size int64) []int64 {
	var indexes []int64
	for level := bits.Len64(uint64(size)) - 1; level >= 0; level-- {
		if size>>level&1 == 1 {
			indexes = append(indexes, tlog.StoredHashIndex(level, size>>level-1))
		}
	}
	return indexes
}

// ConvertHashes converts between wire.Digest and tlog.Hash.
func ConvertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for position, hash := range hashes {
		converted[position] = To(hash)
	}
	return converted
}

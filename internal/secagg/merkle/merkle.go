// Package merkle commits to a short list of digests with an RFC 6962 tree.
package merkle

import (
	"golang.org/x/mod/sumdb/tlog"

	"tavora.example/fedledger/internal/wire"
)

// Proof is the inclusion proof of one leaf: the concatenated hashes of its audit path.
type Proof []byte

// Tree holds all hashes of one tree.
type Tree struct {
	leafCount int64
	hashes    storedHashes
}

type storedHashes []tlog.Hash

// ReadHashes implements tlog.HashReader.
func (hashes storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	selected := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		selected[position] = hashes[index]
	}
	return selected, nil
}

// requireValue panics on errors that tlog returns only for an index outside the tree.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// BuildTree returns the tree over leaves.
func BuildTree(leaves []wire.Digest) *Tree {
	tree := &Tree{leafCount: int64(len(leaves))}
	for index, leaf := range leaves {
		tree.hashes = append(tree.hashes, requireValue(tlog.StoredHashes(int64(index), leaf[:], tree.hashes))...)
	}
	return tree
}

// GetRoot returns the root hash.
func (tree *Tree) GetRoot() wire.Digest {
	return wire.Digest(requireValue(tlog.TreeHash(tree.leafCount, tree.hashes)))
}

// ProveLeaf returns the inclusion proof of the leaf at index.
func (tree *Tree) ProveLeaf(index int) Proof {
	var proof Proof
	for _, hash := range requireValue(tlog.ProveRecord(tree.leafCount, int64(index), tree.hashes)) {
		proof = append(proof, hash[:]...)
	}
	return proof
}

// VerifyLeaf reports whether proof places leaf at index in the tree of leafCount leaves with root.
func VerifyLeaf(root wire.Digest, leafCount, index int, leaf wire.Digest, proof Proof) bool {
	var path tlog.RecordProof
	for ; len(proof) >= tlog.HashSize; proof = proof[tlog.HashSize:] {
		path = append(path, tlog.Hash(proof))
	}
	return len(proof) == 0 &&
		tlog.CheckRecord(path, int64(leafCount), tlog.Hash(root), int64(index), tlog.RecordHash(leaf[:])) == nil
}

package protocol

import (
	"bytes"
	"fmt"

	"tavora.example/fedledger/internal/wire"
)

const (
	maxAcknowledgementTreeDepth = 4
	// MaxAcknowledgementsPerSignature is the greatest number of leaves for BuildAcknowledgementTree.
	MaxAcknowledgementsPerSignature = 1 << maxAcknowledgementTreeDepth

	siblingSizeBytes = len(wire.Digest{})
)

// AcknowledgementPath holds the concatenated siblings from a leaf to the root of a Merkle tree. A validator signs one
// root for the deliveries that it has synced together, so the busier the validators are, the fewer distinct signatures
// their certificates hold. A single leaf is its own root.
type AcknowledgementPath []byte

// BuildAcknowledgementTree returns the root over leaves, which are at least one result of
// ComputeAcknowledgementDigest, and the path of each.
func BuildAcknowledgementTree(domain wire.Domain, leaves []wire.Digest) (wire.Digest, []AcknowledgementPath) {
	if len(leaves) == 1 {
		return leaves[0], []AcknowledgementPath{nil}
	}
	leftRoot, leftPaths := BuildAcknowledgementTree(domain, leaves[:len(leaves)/2])
	rightRoot, rightPaths := BuildAcknowledgementTree(domain, leaves[len(leaves)/2:])
	for index := range leftPaths {
		leftPaths[index] = append(leftPaths[index], rightRoot[:]...)
	}
	for index := range rightPaths {
		rightPaths[index] = append(rightPaths[index], leftRoot[:]...)
	}
	return hashSiblings(domain, leftRoot, rightRoot), append(leftPaths, rightPaths...)
}

// hashSiblings has a purpose of its own, so an inner node is neither a leaf nor any other signed statement. The order
// of the leaves has no meaning, so the siblings are sorted and a path needs no index.
func hashSiblings(domain wire.Domain, first, second wire.Digest) wire.Digest {
	if bytes.Compare(first[:], second[:]) > 0 {
		first, second = second, first
	}
	return domain.Hash("acknowledgement-node", first, second)
}

// Validate checks the length of path.
func (path AcknowledgementPath) Validate() error {
	if len(path)%siblingSizeBytes != 0 || len(path) > maxAcknowledgementTreeDepth*siblingSizeBytes {
		return fmt.Errorf("acknowledgement path has %d bytes, expected at most %d digests of %d",
			len(path), maxAcknowledgementTreeDepth, siblingSizeBytes)
	}
	return nil
}

func (path AcknowledgementPath) computeRoot(domain wire.Domain, leaf wire.Digest) wire.Digest {
	root := leaf
	for ; len(path) >= siblingSizeBytes; path = path[siblingSizeBytes:] {
		root = hashSiblings(domain, root, wire.Digest(path))
	}
	return root
}

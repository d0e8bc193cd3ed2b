package auditlog

import (
	"math/bits"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/wire"
)

// GetFrontier returns the frontier of the entries before that of proof, which consists of the left siblings on its
// path. Like VerifyInclusion, it does not verify the checkpoint's signatures.
func (proof Proof) GetFrontier() (Frontier, error) {
	index, checkpoint, err := proof.VerifyInclusion()
	if err != nil {
		return Frontier{}, err
	}
	// VerifyInclusion has parsed both parts.
	header, _, _ := strings.Cut(proof.Text, "\n\n")
	_, path, _ := parseProofHeader(header)
	head, _ := ParseHead(checkpoint)
	// From mergeLevel on, the path is also that of the log's last entry, so it has only left siblings.
	mergeLevel := bits.Len64(uint64(index ^ (head.Size - 1)))
	frontier := Frontier{Size: index}
	for level, sibling := range path {
		if level >= mergeLevel || index>>level&1 == 1 {
			frontier.Hashes = append(frontier.Hashes, wire.Digest(sibling))
		}
	}
	slices.Reverse(frontier.Hashes)
	return frontier, nil
}

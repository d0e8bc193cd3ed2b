package merkle

import (
	"testing"

	"tavora.example/fedledger/internal/wire"
)

func FuzzVerifyLeaf(f *testing.F) {
	for _, leafCount := range []uint8{1, 4, 7, 60} {
		f.Add(leafCount, uint8(2), -1, []byte{})
		f.Add(leafCount, uint8(3), 1<<40, make([]byte, 33))
		f.Add(leafCount, uint8(3), 2, make([]byte, 64))
	}
	f.Fuzz(func(t *testing.T, leafCount, position uint8, otherIndex int, otherProof []byte) {
		leaves := make([]wire.Digest, max(1, leafCount))
		for index := range leaves {
			leaves[index] = wire.Digest{byte(index)}
		}
		tree, index := BuildTree(leaves), int(position)%len(leaves)
		verify := func(claimedIndex int, proof Proof) bool {
			return VerifyLeaf(tree.GetRoot(), len(leaves), claimedIndex, leaves[index], proof)
		}
		proof := tree.ProveLeaf(index)
		if !verify(index, proof) || verify(otherIndex, proof) != (otherIndex == index) ||
			verify(index, otherProof) != (string(otherProof) == string(proof)) || verify(index, append(proof, 0)) {
			t.Fatalf("leaf %d of %d: a verdict is wrong for its proof, index %d or proof %x",
				index, len(leaves), otherIndex, otherProof)
		}
	})
}

package artifact

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	piece := EncodePiece(field.AsBytes([]int32{0, -1, 700, -65536}), true)
	fixture := newStoreFixture()
	digest := wire.HashBytes(fixture.writeModel(t, 1, 1))
	blob, _ := fixture.disk.ReadBlob(GetBlobName(digest))
	golden.Compare(t, golden.Vectors{
		"hash/artifact-piece": hashPiece(piece), "hash/kept-tensors": wire.Digest(blob[digestBytes:]),
		"value/compact-model": wire.HashBytes(blob),
	})
}

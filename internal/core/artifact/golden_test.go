package artifact

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/golden"
)

func TestGoldenVectors(t *testing.T) {
	piece := EncodePiece(field.AsBytes([]int32{0, -1, 700, -65536}), true)
	golden.Compare(t, golden.Vectors{"hash/artifact-piece": hashPiece(piece)})
}

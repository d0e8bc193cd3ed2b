package answer

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/testing/golden"
)

func TestGoldenVectors(t *testing.T) {
	dispute := golden.NewSample[Dispute]()
	golden.Compare(t, golden.Vectors{
		"hash/dispute":       dispute.computeDigest(),
		"hash/edge-blinding": dispute.Subject.computeCommitment(prg.Seed{1}),
	})
}

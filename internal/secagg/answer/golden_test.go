package answer

import (
	"testing"

	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	question := golden.NewSample[Question]()
	answer := golden.NewSample[Answer]()
	answer.Commitments = make([]byte, CommitmentLength)
	openings, _ := question.Subject.sketchEdges([]prg.Term{{Seed: prg.Seed{1}}})
	key, err := escrow.Scalar{2}.Decode()
	if err != nil {
		t.Fatal(err)
	}
	golden.Compare(t, golden.Vectors{
		"hash/answer":        question.hashAnswer(&normproof.Statement{Context: wire.Digest{3}}, answer),
		"hash/dispute":       golden.NewSample[Dispute]().computeDigest(),
		"hash/edge-blinding": openings[0].BlindingSeed,
		"hash/question":      question.buildStatement(answer).Context,
		"mask/commitment":    openings[0].ComputeCommitment(),
		"mask/sketch":        openings[0].Sketch,
		"signature/mask-key": proveKey(wire.Digest{4}, key),
	})
}

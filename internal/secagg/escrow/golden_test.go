package escrow

import (
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	context := newEncryptionContext(*golden.NewSample[wire.Domain](), 1, Commitments{2})
	golden.Compare(t, golden.Vectors{
		"escrow/hpke-suite":     []uint16{suiteKEM.ID(), suiteKDF.ID(), suiteAEAD.ID()},
		"hash/share-encryption": context.getInfo(3),
	})
}

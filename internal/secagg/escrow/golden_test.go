package escrow

import (
	"testing"

	"tavora.example/fedledger/internal/testing/golden"
	"tavora.example/fedledger/internal/wire"
)

func TestGoldenVectors(t *testing.T) {
	context := newEncryptionContext(*golden.NewSample[wire.Domain](), 1, Commitments{2})
	recipient := DeriveShareKey([32]byte{4}).GetPublicKey()
	sealer := deriveCipher(context.getInfo(3), Point{5}, recipient, SharedPoint{6})
	line := polynomial{*newSmallScalar(100), *newSmallScalar(1)}
	golden.Compare(t, golden.Vectors{
		"escrow/shares":         []Scalar{line.computeShare(0), line.computeShare(1), line.computeShare(2)},
		"escrow/p256-share-key": DeriveShareKey([32]byte{7}).getP256PublicKey(),
		"escrow/sealed-shares":  sealer.Seal(nil, zeroNonce, []byte{7}, nil),
		"escrow/hpke-suite":     []uint16{suiteKEM.ID(), suiteKDF.ID(), suiteAEAD.ID()},
		"hash/share-encryption": context.getInfo(3),
	})
}

package mask

import (
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/escrow"
)

func TestPublishedMultiplicationMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table doublingTable
		logarithm := requireValue(edwards25519.NewScalar().SetUniformBytes(rapid.SliceOfN(rapid.Byte(), 64, 64).Draw(t,
			"logarithm")))
		point := new(edwards25519.Point).ScalarBaseMult(logarithm)
		table.setPoint(point)
		// Short inputs and their negations reach both ends of the scalar range; runs of 0xff make long carries.
		prefix := rapid.SliceOfN(rapid.OneOf(rapid.Byte(), rapid.Just(byte(0xff))), 0, 64).Draw(t, "scalar")
		drawn := requireValue(edwards25519.NewScalar().SetUniformBytes(slices.Concat(prefix, make([]byte, 64))[:64]))
		for _, scalar := range []*edwards25519.Scalar{
			drawn, edwards25519.NewScalar().Negate(drawn), edwards25519.NewScalar().Invert(drawn),
		} {
			actual := table.multiplyPoint(newPublishedScalar(escrow.Scalar(scalar.Bytes())))
			if expected := new(edwards25519.Point).ScalarMult(scalar, point); actual.Equal(expected) != 1 {
				t.Fatalf("scalar=%x: product=%x, expected %x", scalar.Bytes(), actual.Bytes(), expected.Bytes())
			}
		}
	})
}

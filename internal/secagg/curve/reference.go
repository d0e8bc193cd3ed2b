package curve

import (
	"math/bits"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

func multiplyOnePoint(scalar *edwards25519.Scalar, encoding Encoding) Encoding {
	product, err := new(edwards25519.Point).SetBytes(encoding[:])
	if err != nil {
		return Identity
	}
	return Encoding(product.ScalarMult(scalar, product.MultByCofactor(product)).Bytes())
}

func computeOneHint(encoding Encoding) Encoding {
	decoded, err := new(edwards25519.Point).SetBytes(encoding[:])
	if err != nil {
		return Encoding{}
	}
	x, _, _, _ := decoded.ExtendedCoordinates() // A decompressed point has Z = 1.
	return Encoding(x.Bytes())
}

// decodeOnePoint returns the result of SetBytes, and is faster if hint is the x coordinate.
func decodeOnePoint(result *edwards25519.Point, encoding, hint Encoding) error {
	var x, y, z, t field.Element
	_, _ = x.SetBytes(hint[:]) // Only another length is an error.
	_, _ = y.SetBytes(encoding[:])
	_, err := result.SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y))
	if err != nil || x.IsNegative() != int(encoding[EncodingLength-1]>>7) {
		_, err = result.SetBytes(encoding[:])
	}
	return err
}

// evaluateOnePolynomial multiplies by the small argument bit by bit, in about 7 additions. The general multiplication
// takes over 250.
func evaluateOnePolynomial(argument uint, polynomial Polynomial) *edwards25519.Point {
	sum := edwards25519.NewIdentityPoint()
	var term edwards25519.Point
	for offset := len(polynomial.Coefficients) - EncodingLength; offset >= 0; offset -= EncodingLength {
		err := decodeOnePoint(&term, Encoding(polynomial.Coefficients[offset:]), polynomial.getHint(offset))
		if err != nil {
			return nil
		}
		term.Set(sum.Add(sum, &term))
		for bit := bits.Len(argument) - 2; bit >= 0 && offset > 0; bit-- {
			sum.Double(sum)
			if argument>>bit&1 == 1 {
				sum.Add(sum, &term)
			}
		}
	}
	return sum.MultByCofactor(sum)
}

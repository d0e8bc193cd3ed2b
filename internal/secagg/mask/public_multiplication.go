package mask

import (
	"math/big"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"tavora.example/fedledger/internal/secagg/escrow"
)

// This file multiplies one point by several published scalars and computes the doublings of the point only once
// (Yao's method). It is variable-time, so it must never receive a secret. See journal/neighbor-graph-and-unmasking.md.

const (
	// digitWidth is the width of the non-adjacent form: nonzero digits are odd and below 2^(digitWidth-1) in magnitude.
	digitWidth = 5
	// digitCount covers a 253-bit scalar and a final carry.
	digitCount = 254
)

type signedDigit struct {
	bitIndex   int
	isNegative bool
}

// publishedScalar holds, at index j, the digits of magnitude 2j+1 of a scalar's non-adjacent form.
type publishedScalar [1 << (digitWidth - 2)][]signedDigit

// newPublishedScalar recodes a canonical scalar.
func newPublishedScalar(encoding escrow.Scalar) *publishedScalar {
	slices.Reverse(encoding[:])
	remainder := new(big.Int).SetBytes(encoding[:])
	scalar := new(publishedScalar)
	for bitIndex := 0; remainder.Sign() != 0; bitIndex++ {
		if remainder.Bit(0) == 1 {
			digit := int64(remainder.Bits()[0] % (1 << digitWidth))
			if digit > 1<<(digitWidth-1) {
				digit -= 1 << digitWidth
			}
			remainder.Sub(remainder, big.NewInt(digit))
			index := max(digit, -digit) / 2
			scalar[index] = append(scalar[index], signedDigit{bitIndex, digit < 0})
		}
		remainder.Rsh(remainder, 1)
	}
	return scalar
}

// doublingTable holds 2^i times a point at index i.
type doublingTable [digitCount]edwards25519.Point

func (table *doublingTable) setPoint(point *edwards25519.Point) {
	table[0] = *point
	for index := 1; index < digitCount; index++ {
		table[index].Double(&table[index-1])
	}
}

// multiplyPoint returns scalar times the point of table, in about 51 additions.
// With S_j the signed sum of the entries whose digit has magnitude 2j+1, the product is 2·Σ j·S_j + Σ S_j.
func (table *doublingTable) multiplyPoint(scalar *publishedScalar) *edwards25519.Point {
	sum, weightedSum := edwards25519.NewIdentityPoint(), edwards25519.NewIdentityPoint()
	for index, digits := range slices.Backward(scalar[:]) {
		for _, digit := range digits {
			if digit.isNegative {
				sum.Subtract(sum, &table[digit.bitIndex])
			} else {
				sum.Add(sum, &table[digit.bitIndex])
			}
		}
		if index > 0 {
			weightedSum.Add(weightedSum, sum)
		}
	}
	return sum.Add(sum, weightedSum.Double(weightedSum))
}

// encodeSharedPoints returns the Bytes of each of points, with one inversion for all (Montgomery's method).
func encodeSharedPoints(points []*edwards25519.Point) []escrow.SharedPoint {
	// prefixes[i] is the product of the Z coordinates before index i. No Z is zero.
	prefixes := make([]field.Element, len(points)+1)
	prefixes[0].One()
	for index, point := range points {
		_, _, z, _ := point.ExtendedCoordinates()
		prefixes[index+1].Multiply(&prefixes[index], z)
	}
	var prefixInverse, zInverse field.Element
	prefixInverse.Invert(&prefixes[len(points)])
	encodings := make([]escrow.SharedPoint, len(points))
	for index, point := range slices.Backward(points) {
		x, y, z, _ := point.ExtendedCoordinates()
		zInverse.Multiply(&prefixInverse, &prefixes[index])
		prefixInverse.Multiply(&prefixInverse, z)
		encodings[index] = escrow.SharedPoint(y.Multiply(y, &zInverse).Bytes())
		encodings[index][escrow.PointLength-1] |= byte(x.Multiply(x, &zInverse).IsNegative() << 7)
	}
	return encodings
}

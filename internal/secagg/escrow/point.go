package escrow

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"tavora.example/fedledger/internal/wire"
)

// cofactorInverse is 1/8 in the scalar field.
var cofactorInverse = edwards25519.NewScalar().Invert(newSmallScalar(8))

// Point is a compressed edwards25519 point. It stands for 8 times that point, which is in the subgroup of prime
// order whatever a dealer sends. One element therefore has several encodings: compare decoded elements only.
type Point [PointLength]byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (point Point) MarshalBinary() ([]byte, error) { return point[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks the length only.
func (point *Point) UnmarshalBinary(data []byte) error { return wire.CopyExact(point[:], data) }

// Decode returns the element of the subgroup, or an error if point is not on the curve.
func (point Point) Decode() (*edwards25519.Point, error) {
	element, err := new(edwards25519.Point).SetBytes(point[:])
	if err != nil {
		return nil, err
	}
	return element.MultByCofactor(element), nil
}

// IsCommitmentTo reports whether point stands for secret times the generator. It is constant-time in secret.
func (point Point) IsCommitmentTo(secret Scalar) bool {
	element, pointErr := point.Decode()
	value, scalarErr := secret.Decode()
	return pointErr == nil && scalarErr == nil && verifyCommitment(value, element)
}

// IsIdentity reports whether element is the identity. As a mask public key, it would make its pair seeds public.
func IsIdentity(element *edwards25519.Point) bool {
	return element.Equal(edwards25519.NewIdentityPoint()) == 1
}

// Hints holds the x coordinate of each point of some Commitments. Checking a coordinate is 15 times faster than
// computing it. Hints need no trust: wrong or missing ones change the time of a verification, never its result.
type Hints []byte

// ComputeHints returns the hints for commitments, or nil if they hold an invalid point.
func (commitments Commitments) ComputeHints() Hints {
	points, err := decodeCommittedPolynomial(commitments, nil)
	if err != nil {
		return nil
	}
	hints := make(Hints, 0, len(commitments))
	for index := range points {
		x, _, _, _ := points[index].ExtendedCoordinates() // A decompressed point has Z = 1.
		hints = append(hints, x.Bytes()...)
	}
	return hints
}

// decompressWithHint sets point as point.SetBytes(encoding) would, and reports whether hint was its x coordinate.
func decompressWithHint(point *edwards25519.Point, encoding, hint []byte) bool {
	var x, y, one, product field.Element
	if _, err := x.SetBytes(hint); err != nil || x.IsNegative() != int(encoding[PointLength-1]>>7) {
		return false
	}
	if _, err := y.SetBytes(encoding); err != nil {
		return false
	}
	_, err := point.SetExtendedCoordinates(&x, &y, one.One(), product.Multiply(&x, &y))
	return err == nil
}

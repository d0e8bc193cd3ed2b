package escrow

import (
	"fmt"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// The multiplications in this file use curve25519-voi, whose AVX2 code takes 60% of the time of filippo.io/edwards25519
// (journal/round-cpu.md). They are constant-time in their scalars.

// maxTableCount exceeds the share keys of the largest committee. A table takes 40 KiB.
const maxTableCount = 256

var (
	tableMutex sync.Mutex
	tables     = map[Point]*curve.EdwardsBasepointTable{}
)

// SharedPoint is a Diffie-Hellman value, as the canonical encoding of the element itself.
type SharedPoint [PointLength]byte

// CommitScalar returns an encoding of value times the generator.
func CommitScalar(value *edwards25519.Scalar) Point {
	quotient := convertScalar(edwards25519.NewScalar().Multiply(value, cofactorInverse))
	product := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, quotient)
	return Point(*new(curve.CompressedEdwardsY).SetEdwardsPoint(product))
}

// ComputeSharedPoint returns key times the element that point stands for. isValid is false if point is not on the curve
// or stands for the identity, whose multiples everybody knows.
func (point Point) ComputeSharedPoint(key *edwards25519.Scalar) (shared SharedPoint, isValid bool) {
	element := point.decodeElement()
	if element == nil {
		return shared, false
	}
	product := new(curve.EdwardsPoint).Mul(element, convertScalar(key))
	return SharedPoint(*new(curve.CompressedEdwardsY).SetEdwardsPoint(product)), true
}

// computeSharedPointCached is ComputeSharedPoint for a point that recurs in every round.
func (point Point) computeSharedPointCached(key *edwards25519.Scalar) (shared SharedPoint, isValid bool) {
	table := point.getTable()
	if table == nil {
		return shared, false
	}
	product := new(curve.EdwardsPoint).MulBasepoint(table, convertScalar(key))
	return SharedPoint(*new(curve.CompressedEdwardsY).SetEdwardsPoint(product)), true
}

// getTable returns the multiples of decodeElement, or nil.
func (point Point) getTable() *curve.EdwardsBasepointTable {
	tableMutex.Lock()
	defer tableMutex.Unlock()
	if tables[point] != nil {
		return tables[point]
	}
	element := point.decodeElement()
	if element == nil {
		return nil
	}
	if len(tables) == maxTableCount {
		clear(tables)
	}
	tables[point] = curve.NewEdwardsBasepointTable(element)
	return tables[point]
}

// decodeElement returns the element that point stands for, or nil if that is the identity or point is not on the curve.
func (point Point) decodeElement() *curve.EdwardsPoint {
	element, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&point))
	if err != nil {
		return nil
	}
	element.MulByCofactor(element)
	if element.IsIdentity() {
		return nil
	}
	return element
}

func convertScalar(value *edwards25519.Scalar) *scalar.Scalar {
	converted, err := scalar.NewFromBits(value.Bytes())
	if err != nil {
		panic(fmt.Errorf("convert a scalar of %d bytes: %w", ScalarLength, err))
	}
	return converted
}

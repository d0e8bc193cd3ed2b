// Package curve does the same edwards25519 operation on many points at once.
//
// A round has hundreds of thousands of independent scalar multiplications, and filippo.io/edwards25519 does one at a
// time. This package puts one point in each SIMD lane. That library defines every result (reference.go), and does the
// work if the build or the CPU has no vector kernel. All functions are constant-time in their scalars and safe for
// concurrent use.
package curve

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// EncodingLength is the length of a compressed point in bytes.
const EncodingLength = 32

// minVectorCount is the least number of points for which a partly filled vector is faster than the library.
const minVectorCount = laneCount / 4

// Encoding is a compressed point.
type Encoding = [EncodingLength]byte

// Identity is the canonical encoding of the identity.
var Identity = Encoding{1}

// workspace holds all elements of one computation. The allocator aligns an object of this size to a page, and aligned
// vectors load twice as fast.
type workspace struct {
	sum, term point
	table     multipleTable
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// MultiplyPoints returns 8·scalars[i]·points[i] for each i, or Identity where points[i] is not on the curve.
func MultiplyPoints(scalars []edwards25519.Scalar, points []Encoding) []Encoding {
	return mapLanes(len(points),
		func(index int) Encoding { return multiplyOnePoint(&scalars[index], points[index]) },
		func(memory *workspace, start, end int) [laneCount]Encoding {
			product := &memory.sum
			product.decode(points[start:end])
			product.multiplyByInteger(cofactor)
			product.multiplyByScalars(scalars[start:end], &memory.table)
			return product.encode()
		})
}

// Polynomial has points as coefficients. It is public.
type Polynomial struct {
	// Coefficients holds one Encoding or more, constant term first.
	Coefficients []byte
	// Hints is the result of ComputeHints, or anything else: it changes the time of an evaluation, never its result.
	Hints []byte
}

func (polynomial Polynomial) getHint(offset int) (hint Encoding) {
	if len(polynomial.Hints) == len(polynomial.Coefficients) {
		hint = Encoding(polynomial.Hints[offset:])
	}
	return hint
}

// ComputeHints returns the x coordinate of each Encoding in points, or 0 for one that is not on the curve. Checking a
// coordinate is several times faster than computing it.
func ComputeHints(points []byte) []byte {
	encodings := make([]Encoding, len(points)/EncodingLength)
	for index := range encodings {
		encodings[index] = Encoding(points[index*EncodingLength:])
	}
	coordinates := mapLanes(len(encodings),
		func(index int) Encoding { return computeOneHint(encodings[index]) },
		func(memory *workspace, start, end int) [laneCount]Encoding {
			memory.term.decode(encodings[start:end])
			return memory.term.x.encode()
		})
	hints := make([]byte, 0, len(points))
	for _, coordinate := range coordinates {
		hints = append(hints, coordinate[:]...)
	}
	return hints
}

// EvaluatePolynomials returns 8 times the value of each of polynomials at argument, which is positive, or nil for one
// with a coefficient that is not on the curve. All polynomials must have equally many coefficients.
func EvaluatePolynomials(argument uint, polynomials []Polynomial) []*edwards25519.Point {
	return mapLanes(len(polynomials),
		func(index int) *edwards25519.Point { return evaluateOnePolynomial(argument, polynomials[index]) },
		func(memory *workspace, start, end int) [laneCount]*edwards25519.Point {
			return memory.evaluatePolynomials(argument, polynomials[start:end])
		})
}

// evaluatePolynomials uses Horner's rule.
func (memory *workspace) evaluatePolynomials(argument uint, polynomials []Polynomial) [laneCount]*edwards25519.Point {
	sum, term := &memory.sum, &memory.term
	var isOffCurve [laneCount]bool
	encodings := make([]Encoding, len(polynomials))
	hints := make([]Encoding, len(polynomials))
	sum.setIdentity()
	for offset := len(polynomials[0].Coefficients) - EncodingLength; offset >= 0; offset -= EncodingLength {
		for lane, polynomial := range polynomials {
			encodings[lane] = Encoding(polynomial.Coefficients[offset:])
			hints[lane] = polynomial.getHint(offset)
		}
		isDecoded := term.decodeWithHints(encodings, hints)
		if !isDecoded {
			for lane, isOnCurve := range term.decode(encodings) {
				isOffCurve[lane] = isOffCurve[lane] || !isOnCurve
			}
		}
		sum.addPoint(term)
		if offset > 0 {
			sum.multiplyByInteger(argument)
		}
	}
	sum.multiplyByInteger(cofactor)
	values := sum.exportLanes()
	for lane := range values {
		if isOffCurve[lane] {
			values[lane] = nil
		}
	}
	return values
}

// mapLanes returns count results, from computeLanes where a vector is faster and otherwise from computeOne.
func mapLanes[T any](
	count int, computeOne func(index int) T, computeLanes func(memory *workspace, start, end int) [laneCount]T,
) []T {
	results := slices.Grow([]T(nil), count)
	for activeKernel != kernelNone && count-len(results) >= minVectorCount {
		start := len(results)
		end := min(start+laneCount, count)
		memory := workspaces.Get().(*workspace)
		computed := computeLanes(memory, start, end)
		workspaces.Put(memory)
		results = append(results, computed[:end-start]...)
	}
	for len(results) < count {
		results = append(results, computeOne(len(results)))
	}
	return results
}

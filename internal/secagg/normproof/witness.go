package normproof

import (
	"math/bits"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// slackCount squares, each the largest that fits, add up to any integer below 2⁶⁴. Eight do not.
	slackCount    = 9
	squaredCount  = SketchLength + slackCount
	witnessLength = squaredCount + SketchLength
	// rowLength is the length of a row of R in bytes.
	rowLength = (witnessLength + 7) / 8
)

// witness is w = (s, t, c), or a vector of nonces or responses in the same layout.
type witness []*scalar

// buildWitness returns w and ρ.
func buildWitness(statement *Statement, openings []Opening) (witness, *scalar) {
	blinding := new(scalar)
	updateSketch := statement.MaskedSketch
	var maskSums [SketchLength]int64
	for index := range openings {
		opening := &openings[index]
		updateSketch = updateSketch.Subtract(opening.Sketch)
		for row, element := range opening.Sketch {
			maskSums[row] += int64(element)
		}
		blinding.Subtract(blinding, opening.deriveBlinding())
	}
	var lifted [SketchLength]int32
	field.LiftSigned(lifted[:], updateSketch[:])
	var values, carries [SketchLength]int64
	remainder := statement.getSquaredLimit()
	for row, value := range lifted {
		values[row] = int64(value)
		carries[row] = (int64(statement.MaskedSketch[row]) - maskSums[row] - values[row]) / field.Modulus
		remainder = max(0, remainder-values[row]*values[row])
	}
	return convertIntegers(slices.Concat(values[:], splitIntoSquares(remainder), carries[:])), blinding
}

// splitIntoSquares returns slackCount integers whose squares add up to remainder, which is not negative. It does not
// branch on remainder, because that is the secret norm.
func splitIntoSquares(remainder int64) []int64 {
	roots := make([]int64, slackCount)
	for index := range roots {
		// This is the digit-by-digit square root, which leaves remainder − root² in remainder.
		var root int64
		for bit := int64(1) << 62; bit != 0; bit >>= 2 {
			fitMask := ^((remainder - (root + bit)) >> 63)
			remainder -= (root + bit) & fitMask
			root = root>>1 + bit&fitMask
		}
		roots[index] = root
	}
	return roots
}

// getSquaredPart returns u = (s, t).
func (vector witness) getSquaredPart() []*scalar { return vector[:squaredCount] }

// addCarries returns s + p·c.
func (vector witness) addCarries() []*scalar {
	modulus := convertInteger(field.Modulus)
	sums := make([]*scalar, SketchLength)
	for row := range sums {
		sums[row] = new(scalar).MultiplyAdd(modulus, vector[squaredCount+row], vector[row])
	}
	return sums
}

// computeProjections returns R·vector. matrix holds rowLength bytes for each row of R, least significant bit first.
// It adds 32-bit limbs and reduces each row once instead of after each addition.
func (vector witness) computeProjections(matrix []byte) (projections []*scalar) {
	// The zero limbs after the last element cancel the unused bits of a row.
	var limbs [8 * rowLength][encodingLength / 4]uint32
	for index, element := range vector {
		copy(field.AsBytes(limbs[index][:]), element.Bytes())
	}
	for row := range slices.Chunk(matrix, rowLength) {
		var sums [encodingLength/4 + 1]uint64
		for index, entries := range row {
			for ; entries != 0; entries &= entries - 1 {
				for position, limb := range &limbs[8*index+bits.TrailingZeros8(entries)] {
					sums[position] += uint64(limb)
				}
			}
		}
		var carried [len(sums)]uint32
		var carry uint64
		for position, sum := range sums {
			carry += sum
			carried[position] = uint32(carry)
			carry >>= 32
		}
		projections = append(projections, reduceBytes(field.AsBytes(carried[:])))
	}
	return projections
}

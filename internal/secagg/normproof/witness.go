package normproof

import (
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// slackCount squares, each the largest that fits, add up to any integer below 2⁶⁴. Eight do not.
	slackCount    = 9
	squaredCount  = SketchLength + slackCount
	witnessLength = squaredCount + SketchLength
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

// computeProjections returns R·vector. The low bit of each byte of matrix is an entry of R.
func (vector witness) computeProjections(matrix []byte) []*scalar {
	var projections []*scalar
	for row := range slices.Chunk(matrix, witnessLength) {
		sum := new(scalar)
		for column, entry := range row {
			if entry&1 == 1 {
				sum.Add(sum, vector[column])
			}
		}
		projections = append(projections, sum)
	}
	return projections
}

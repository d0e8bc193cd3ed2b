package model

import (
	"math"
	"slices"
)

// The second moments of a lone patient are xxᵀ plus a ridge. Noise on each element averages out over the copies of a
// value of x, and whitened noise only scales x. So x itself gets noise (journal/bug-second-moments-leak.md).

// remainderMargin of each diagonal element keeps a remainder positive definite despite rounding errors.
const remainderMargin = 0x1p-21

// rankOneDecomposition describes the matrix vector·vectorᵀ + remainder, whose remainder is positive definite.
type rankOneDecomposition struct {
	vector    []float64
	remainder squareMatrix
	// deviation is that of the noise on an element of vector, relative to its value.
	deviation float64
}

// decomposeRankOne returns nil if the matrix has no such decomposition. It requires hasLowRankOffDiagonal, and no zero.
func (matrix squareMatrix) decomposeRankOne(difference squareMatrix, noiseRatio float64) *rankOneDecomposition {
	vector := slices.Clone(matrix.getRow(0))
	vector[0] = vector[1] * vector[2] / matrix.getRow(1)[2]
	first := math.Sqrt(vector[0])
	for index := range vector {
		vector[index] /= first
	}
	return matrix.newRankOneDecomposition(vector, difference, noiseRatio)
}

// newRankOneDecomposition returns nil unless matrix - vector·vectorᵀ is positive definite within remainderMargin.
func (matrix squareMatrix) newRankOneDecomposition(
	vector []float64, difference squareMatrix, noiseRatio float64,
) *rankOneDecomposition {
	remainder := newSquareMatrix(matrix.order)
	for index, value := range matrix.values {
		row, column := index/matrix.order, index%matrix.order
		remainder.values[index] = value - float64(vector[row]*vector[column])
		if row == column {
			remainder.values[index] += float64(remainderMargin * value)
		}
	}
	deviation := noiseRatio * matrix.computeRelativeChange(difference)
	if _, isPositiveDefinite := remainder.computeCholeskyFactor(); !isPositiveDefinite || !isFinite(deviation) {
		return nil
	}
	return &rankOneDecomposition{vector: vector, remainder: remainder, deviation: deviation}
}

// computeRelativeChange returns the ratio of the standardized norms off the diagonals, up to 1.
func (matrix squareMatrix) computeRelativeChange(difference squareMatrix) float64 {
	var squaredNorm, squaredDifferenceNorm float64
	for index, value := range matrix.values {
		if row, column := index/matrix.order, index%matrix.order; row != column {
			squaredUnit := matrix.getRow(row)[row] * matrix.getRow(column)[column]
			squaredNorm += value * value / squaredUnit
			squaredDifferenceNorm += difference.values[index] * difference.values[index] / squaredUnit
		}
	}
	return math.Sqrt(min(1, squaredDifferenceNorm/squaredNorm))
}

// drawNoise returns the change of the matrix by noise on its vector, plus whitenedNoise in the basis of the result.
func (decomposition *rankOneDecomposition) drawNoise(whitenedNoise []float64, source *noiseSource) []float64 {
	vector := decomposition.vector
	offsets := slices.Clone(vector)
	for values := range slices.Chunk(offsets, tileLength) {
		source.multiplyByNormals(values, decomposition.deviation)
	}
	noisy := newSquareMatrix(len(vector))
	noise := make([]float64, len(noisy.values))
	for index, value := range decomposition.remainder.values {
		row, column := index/noisy.order, index%noisy.order
		product := float64((vector[row] + offsets[row]) * (vector[column] + offsets[column]))
		noisy.values[index] = value + product
		noise[index] = product - float64(vector[row]*vector[column])
	}
	if factor, isPositiveDefinite := noisy.computeCholeskyFactor(); isPositiveDefinite {
		for index, value := range factor.transformPart(whitenedNoise) {
			noise[index] += value
		}
	}
	return noise
}

// addMeanSquares adds the mean square that the noise on the vector gives each element to variances.
func (decomposition *rankOneDecomposition) addMeanSquares(variances []float64) {
	vector := decomposition.vector
	variance := float64(decomposition.deviation * decomposition.deviation)
	for index := range variances {
		row, column := index/len(vector), index%len(vector)
		gain := 2 + variance
		if row == column {
			gain = 4 + float64(3*variance)
		}
		product := vector[row] * vector[column]
		variances[index] += float64(gain * variance * product * product)
	}
}

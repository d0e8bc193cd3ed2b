package model

import (
	"math"
	"slices"
)

// Under a full prior or after rounding, a lone patient's moments have no exact pattern. But one direction dominates
// them, and the global matrix lacks much of it. Whitened noise would hardly turn that direction, so it gets the noise
// of a rankOneDecomposition (journal/bug-whitening-shows-a-dominant-direction.md).

const (
	// A direction dominates if its eigenvalue in the correlations off the diagonal is at least minDominantMoment, and
	// its square at least minDominantShare of their squared norm. Two features give the share 1/2.
	minDominantMoment   = 0.5
	minDominantShare    = 0.45
	powerIterationCount = 16
	// minDisclosingChange is the least relative change of the matrix that counts. Earlier noise keeps the global matrix
	// further than that from a lone patient's, even if it has raised the global moment in that direction by chance.
	minDisclosingChange = 1.0 / 3
	// From minVarianceInflation on, independent noise on each feature exceeds the small eigenvalues.
	minVarianceInflation = 16
)

// addsDominantDirection reports whether one direction dominates the positive definite matrix, and difference is a
// large change that adds to that direction. It ignores both diagonals, which hold any ridge.
func (matrix squareMatrix) addsDominantDirection(difference squareMatrix) bool {
	if matrix.computeRelativeChange(difference) < minDisclosingChange {
		return false
	}
	weights := matrix.computeFirstComponent()
	addedMoment := 0.0
	for row, weight := range weights {
		addedMoment += float64(weight * computeDotProduct(weights[:row], difference.getRow(row)))
	}
	return addedMoment > 0 && matrix.isDominantComponent(weights)
}

// isDominantComponent takes the weights of computeFirstComponent.
func (matrix squareMatrix) isDominantComponent(weights []float64) bool {
	moment := computeDotProduct(weights, matrix.multiplyRows(weights)) - 1
	return moment >= minDominantMoment && moment*moment >= minDominantShare*sumValues(matrix.sumSquaredCorrelations())
}

// computeFirstComponent returns the weights of the features in the first principal component of their correlations.
func (matrix squareMatrix) computeFirstComponent() []float64 {
	weights := make([]float64, matrix.order)
	sums := matrix.sumSquaredCorrelations()
	weights[slices.Index(sums, slices.Max(sums))] = 1
	for range powerIterationCount {
		products := matrix.multiplyRows(weights)
		for index, product := range products {
			weights[index] = product / matrix.getRow(index)[index]
		}
		norm := math.Sqrt(computeDotProduct(weights, products))
		for index := range weights {
			weights[index] /= norm
		}
	}
	return weights
}

// sumSquaredCorrelations returns the sum of each feature's squared correlations with the others.
func (matrix squareMatrix) sumSquaredCorrelations() []float64 {
	sums := make([]float64, matrix.order)
	for row := range matrix.order {
		deviation := math.Sqrt(matrix.getRow(row)[row])
		for column, value := range matrix.getRow(row)[:row] {
			correlation := value / deviation / math.Sqrt(matrix.getRow(column)[column])
			sums[row] += float64(correlation * correlation)
			sums[column] += float64(correlation * correlation)
		}
	}
	return sums
}

// decomposeDominantDirection requires addsDominantDirection. For any weights w, the vector M·w/√(wᵀ·M·w) leaves a
// positive semidefinite remainder. It weights each feature by its precision, so that little of the direction remains.
func (matrix squareMatrix) decomposeDominantDirection(
	factor, difference squareMatrix, noiseRatio float64,
) *rankOneDecomposition {
	weights := matrix.multiplyRows(matrix.computeFirstComponent())
	for index, precision := range factor.computePrecisions() {
		weights[index] *= precision
	}
	return matrix.newRankOneDecomposition(matrix.extractDirection(weights), difference, noiseRatio)
}

// extractDirection returns M·w/√(wᵀ·M·w) for the matrix M and the weights w.
func (matrix squareMatrix) extractDirection(weights []float64) []float64 {
	vector := matrix.multiplyRows(weights)
	norm := math.Sqrt(computeDotProduct(weights, vector))
	for index := range vector {
		vector[index] /= norm
	}
	return vector
}

// computePrecisions returns the diagonal of the inverse of L·Lᵀ for the lower triangular matrix L.
func (matrix squareMatrix) computePrecisions() []float64 {
	precisions, inverseColumn := make([]float64, matrix.order), make([]float64, matrix.order)
	for index := range precisions {
		clear(inverseColumn)
		inverseColumn[index] = 1
		matrix.solveRows(inverseColumn)
		precisions[index] = sumFloatSquares(inverseColumn)
	}
	return precisions
}

// hasCollinearFeatures reports whether the mean variance inflation factor is at least minVarianceInflation.
func (matrix squareMatrix) hasCollinearFeatures(factor squareMatrix) bool {
	sum := 0.0
	for index, precision := range factor.computePrecisions() {
		sum += float64(precision * matrix.getRow(index)[index])
	}
	return sum >= minVarianceInflation*float64(matrix.order)
}

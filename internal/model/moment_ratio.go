package model

import (
	"math"
	"slices"
)

// The generalized eigenvalues of a site's second moments with respect to the global ones are their ratios in each
// direction. A lone patient makes one ratio far larger than the others, whereas a population with another mean or
// deviation does not (journal/bug-dominant-direction-noise-on-populations.md).

const (
	// ratioRidgeShare of the site's diagonal is added to both matrices, so that rounding errors give no large ratio.
	ratioRidgeShare = 0x1p-10
	// maxCommonRatio limits the divisor of the largest ratio, because a few patients give a few large ratios.
	maxCommonRatio = 2
	// A population has an excess of at most maxPopulationExcess. Without noise, that of a lone patient converges to the
	// inverse of the site's share of the weight, so the limit is also at most maxWeightedExcess times that inverse.
	maxPopulationExcess = 3
	maxWeightedExcess   = 0.75
	// An isolated direction has an excess of at least minIsolatedExcess, and minWeightedExcess times that inverse. With
	// lower limits, the noise would keep a population with an unusual mean above them.
	minIsolatedExcess = 32
	minWeightedExcess = 4
)

// momentRatio describes the direction in which a site's matrix exceeds the global one by the largest factor.
type momentRatio struct {
	// excess is that factor, divided by the root mean square of the other ratios within 1 and maxCommonRatio.
	excess float64
	// vector·vectorᵀ is the site's part of the direction. It leaves a positive semidefinite remainder.
	vector []float64
}

// findLargestRatio returns nil unless the global matrix, matrix - difference, is positive definite with the ridge.
func (matrix squareMatrix) findLargestRatio(difference squareMatrix) *momentRatio {
	order := matrix.order
	whitened, global, inverse := matrix.transpose(), difference.transpose(), newSquareMatrix(order)
	for index := range order {
		whitened.getRow(index)[index] *= 1 + ratioRidgeShare
		inverse.getRow(index)[index] = 1
	}
	for index, value := range whitened.values {
		// The rounding of updates makes the global matrix asymmetric.
		global.values[index] = value - float64((difference.values[index]+global.values[index])/2)
	}
	factor, isPositiveDefinite := global.computeCholeskyFactor()
	if !isPositiveDefinite {
		return nil
	}
	factor.solveRows(whitened.values)
	whitened = whitened.transpose()
	factor.solveRows(whitened.values)
	largest, eigenvector := whitened.estimateFirstEigenpair()
	commonRatio := math.Sqrt(max(1, (sumFloatSquares(whitened.values)-float64(largest*largest))/float64(order-1)))
	factor.solveRows(inverse.values)
	return &momentRatio{
		excess: largest / min(commonRatio, maxCommonRatio),
		vector: matrix.extractDirection(inverse.multiplyRows(eigenvector)),
	}
}

// estimateFirstEigenpair starts a power iteration at the largest row of the positive definite matrix.
func (matrix squareMatrix) estimateFirstEigenpair() (eigenvalue float64, eigenvector []float64) {
	for row := range slices.Chunk(matrix.values, matrix.order) {
		if eigenvector == nil || sumFloatSquares(row) > sumFloatSquares(eigenvector) {
			eigenvector = row
		}
	}
	for range powerIterationCount {
		eigenvector = matrix.extractDirection(eigenvector)
	}
	return sumFloatSquares(eigenvector), eigenvector
}

func (ratio *momentRatio) indicatesPopulation(weightShare float64) bool {
	return ratio != nil && ratio.excess <= min(maxPopulationExcess, maxWeightedExcess/weightShare)
}

// decomposeIsolatedDirection covers a lone patient whose moments are a small change, because the global matrix already
// holds the raw means. It returns nil unless the matrix has a dominant component and an isolated direction.
func (matrix squareMatrix) decomposeIsolatedDirection(
	difference squareMatrix, noiseRatio, weightShare float64,
) *rankOneDecomposition {
	if !matrix.isDominantComponent(matrix.computeFirstComponent()) {
		return nil
	}
	ratio := matrix.findLargestRatio(difference)
	if ratio == nil || ratio.excess < max(minIsolatedExcess, minWeightedExcess/weightShare) {
		return nil
	}
	decomposition := matrix.newRankOneDecomposition(ratio.vector, difference, noiseRatio)
	if decomposition != nil && matrix.hasSingleFactor(difference) {
		decomposition.deviation = max(decomposition.deviation, noiseRatio*minDisclosingChange)
	}
	return decomposition
}

// maxResidualCorrelation limits a feature's mean sum of squared correlations without the dominant direction.
const maxResidualCorrelation = 1.5

// hasSingleFactor reports whether the positive definite matrix has little correlation besides its dominant direction.
// With further factors, the least deviation of an isolated direction would cause such a direction in the next round.
func (matrix squareMatrix) hasSingleFactor(difference squareMatrix) bool {
	factor, _ := matrix.computeCholeskyFactor()
	decomposition := matrix.decomposeDominantDirection(factor, difference, 0)
	return decomposition == nil ||
		sumValues(decomposition.remainder.sumSquaredCorrelations()) <= maxResidualCorrelation*float64(matrix.order)
}

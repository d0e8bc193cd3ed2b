package model

import (
	"math"
	"slices"
)

// A model inverts a covariance matrix, which amplifies any noise that ignores its small eigenvalues. So the two terms
// of the noise apply to whitened differences, of the matrix and of the means beside it
// (journal/bug-noise-ignored-correlations.md).

const (
	// Whitening takes about order operations for each element, so both are limited.
	maxCovarianceOrder        = 512
	maxCovarianceElementCount = 1 << 20
	// symmetryTolerance is the rounding error of a correlation.
	symmetryTolerance = 0x1p-16
	// maxLowRank is the largest number of patients whose second moments are recognized. rankTolerance is the share of
	// the largest correlation that rounding to F32 leaves after their elimination.
	maxLowRank    = 1
	rankTolerance = 0x1p-18
	// maxWhitenedVariance limits the summed variances of a row of whitened noise, which is relative to the matrix.
	maxWhitenedVariance = 0.5
	// The spread of whitened means is at most maxMeanSpreadRatio times their squared standardized differences.
	maxMeanSpreadRatio = 2
	// minLogLikelihoodRatio is twice that of whitenMeans for one element. Earlier noise can give coefficients less.
	minLogLikelihoodRatio = 1.5
)

// whitening holds the distribution of a tensor's noise in the basis of Cholesky factors.
type whitening struct {
	// factors has one lower triangular factor for each part of the tensor, which is a matrix or a row of means.
	factors  []squareMatrix
	isMatrix bool
	// variances has the variance of each whitened element.
	variances []float64
	// decompositions holds each matrix of a lone patient under its index in factors.
	decompositions map[int]*rankOneDecomposition
}

// findWhitenings sets the whitening of each stack of covariance matrices, and of the means before or after it.
func (update *update) findWhitenings() {
	noiseRatio := update.encoding.NoiseRatio
	weightShare := float64(update.weight.SampleCount) / float64(update.weight.TotalSampleCount)
	for index := range update.tensors {
		tensor := &update.tensors[index]
		if noiseRatio == 0 || tensor.squaredNorm == 0 {
			continue
		}
		covariances := tensor.whitenCovariances(noiseRatio, weightShare)
		if covariances == nil {
			continue
		}
		tensor.whitening = covariances
		if len(covariances.decompositions) > 0 {
			continue // Whitened noise would only scale the mean of a lone patient.
		}
		for _, meanIndex := range []int{index - 1, index + 1} {
			if meanIndex >= 0 && meanIndex < len(update.tensors) && update.tensors[meanIndex].whitening == nil {
				update.tensors[meanIndex].whitening = update.tensors[meanIndex].whitenMeans(covariances, noiseRatio)
			}
		}
	}
}

func (tensor *tensorUpdate) loadAllDifferences() (differences, trained []float64) {
	differences = make([]float64, tensor.CountElements())
	trained = make([]float64, len(differences))
	tensor.loadDifferences(differences, trained, 0)
	return differences, trained
}

// whitenCovariances returns nil unless the last two dimensions hold positive definite matrices. A zero or unchanged
// element off their diagonals may lack data, so such a tensor keeps its floor.
func (tensor *tensorUpdate) whitenCovariances(noiseRatio, weightShare float64) *whitening {
	rank := len(tensor.Shape)
	if rank < 2 || tensor.CountElements() > maxCovarianceElementCount {
		return nil
	}
	order := tensor.Shape[rank-1]
	if order < 2 || order > maxCovarianceOrder || tensor.Shape[rank-2] != order {
		return nil
	}
	differences, trained := tensor.loadAllDifferences()
	result := &whitening{isMatrix: true, decompositions: map[int]*rankOneDecomposition{}}
	for start := 0; start < len(trained); start += order * order {
		difference := squareMatrix{order, differences[start:][:order*order]}
		covariance := squareMatrix{order, trained[start:][:order*order]}
		for index, value := range covariance.values {
			if index%(order+1) != 0 && (value == 0 || difference.values[index] == 0) {
				return nil
			}
		}
		factor, isPositiveDefinite := covariance.computeCholeskyFactor()
		if !isPositiveDefinite {
			return nil
		}
		minVariance := 0.0
		if covariance.hasLowRankOffDiagonal() && !covariance.hasSampleCovariances() {
			decomposition := covariance.decomposeRankOne(difference, noiseRatio)
			if decomposition == nil {
				return nil
			}
			result.decompositions[len(result.factors)] = decomposition
		} else if covariance.addsDominantDirection(difference) &&
			(!covariance.hasCollinearFeatures(factor) ||
				!covariance.findLargestRatio(difference).indicatesPopulation(weightShare)) {
			decomposition := covariance.decomposeDominantDirection(factor, difference, noiseRatio)
			if decomposition == nil {
				return nil
			}
			result.decompositions[len(result.factors)] = decomposition
			// The remainder lacks the prior's part of the direction, which is one whitened unit.
			minVariance = decomposition.deviation * decomposition.deviation / float64(order)
		} else if part := covariance.decomposeIsolatedDirection(difference, noiseRatio, weightShare); part != nil {
			result.decompositions[len(result.factors)] = part
		}
		maxSpreads := covariance.computeMaxSpreads(factor, difference)
		factor.solveRows(difference.values)
		difference = difference.transpose()
		factor.solveRows(difference.values)
		spreadSum := sumFloatSquares(difference.values)
		variances := squareMatrix{order, computeWhitenedVariances(difference.values, spreadSum, noiseRatio)}
		for index, value := range difference.values {
			maxVariance := noiseRatio * noiseRatio * (float64(value*value) + maxSpreads[index])
			variances.values[index] = max(minVariance, min(variances.values[index], maxVariance))
		}
		if !isFinite(sumValues(variances.values)) {
			return nil
		}
		for row := range slices.Chunk(variances.values, order) {
			scale := min(1, maxWhitenedVariance/sumValues(row))
			for column := range row {
				row[column] *= scale
			}
		}
		result.factors = append(result.factors, factor)
		result.variances = append(result.variances, variances.values...)
	}
	return result
}

// hasLowRankOffDiagonal reports whether the correlations of even with odd features, which no ridge changes, have a
// deficient rank of at most maxLowRank. It uses Gaussian elimination with complete pivoting.
func (matrix squareMatrix) hasLowRankOffDiagonal() bool {
	residuals := newSquareMatrix(matrix.order / 2)
	for index := range residuals.values {
		row, column := 2*(index/residuals.order), 2*(index%residuals.order)+1
		residuals.values[index] = matrix.getRow(row)[column] /
			math.Sqrt(matrix.getRow(row)[row]*matrix.getRow(column)[column])
	}
	tolerance := 0.0
	for range min(maxLowRank+1, residuals.order) {
		pivotIndex := 0
		for index, value := range residuals.values {
			if math.Abs(value) > math.Abs(residuals.values[pivotIndex]) {
				pivotIndex = index
			}
		}
		pivot := residuals.values[pivotIndex]
		if math.Abs(pivot) <= tolerance {
			return true
		}
		tolerance = max(tolerance, rankTolerance*math.Abs(pivot))
		pivotRow := slices.Clone(residuals.getRow(pivotIndex / residuals.order))
		for row := range slices.Chunk(residuals.values, residuals.order) {
			factor := row[pivotIndex%residuals.order] / pivot
			for column, value := range pivotRow {
				row[column] -= float64(factor * value)
			}
		}
	}
	return false
}

// whitenMeans returns nil unless the tensor has a row of means for each of covariances, or a few for a single one.
// Their differences must be likelier under those matrices than under the inverses, unlike those of coefficients beside
// a Hessian.
func (tensor *tensorUpdate) whitenMeans(covariances *whitening, noiseRatio float64) *whitening {
	order := covariances.factors[0].order
	rowCount := tensor.CountElements() / order
	if tensor.squaredNorm == 0 || len(tensor.Shape) == 0 || tensor.Shape[len(tensor.Shape)-1] != order ||
		len(covariances.factors) > 1 && rowCount != len(covariances.factors) || rowCount >= order {
		return nil
	}
	differences, trained := tensor.loadAllDifferences()
	if slices.Contains(differences, 0) || slices.Contains(trained, 0) {
		return nil
	}
	result := &whitening{}
	logLikelihoodRatio := 0.0
	for rowIndex := range rowCount {
		factor := covariances.factors[rowIndex%len(covariances.factors)]
		row := differences[rowIndex*order:][:order]
		whitened := slices.Clone(row)
		factor.solveRows(whitened)
		// Each hypothesis has its best scale.
		inverseSquaredNorm := sumFloatSquares(factor.transpose().multiplyRows(row))
		logLikelihoodRatio += math.Log(inverseSquaredNorm / sumFloatSquares(whitened))
		standardizedSum := 0.0
		for column, difference := range row {
			logLikelihoodRatio -= 4 * math.Log(factor.getRow(column)[column]) / float64(order)
			standardizedSum += difference * difference / sumFloatSquares(factor.getRow(column))
		}
		spreadSum := min(sumFloatSquares(whitened), maxMeanSpreadRatio*standardizedSum)
		result.factors = append(result.factors, factor)
		result.variances = append(result.variances, computeWhitenedVariances(whitened, spreadSum, noiseRatio)...)
	}
	if !isFinite(logLikelihoodRatio) || logLikelihoodRatio < minLogLikelihoodRatio*float64(rowCount) {
		return nil
	}
	return result
}

// computeWhitenedVariances gives each of differences its own term, and an equal part of spreadSum.
func computeWhitenedVariances(differences []float64, spreadSum, noiseRatio float64) []float64 {
	variances := make([]float64, len(differences))
	spread := spreadSum / float64(len(differences))
	for index, difference := range differences {
		variances[index] = noiseRatio * noiseRatio * (float64(difference*difference) + spread)
	}
	return variances
}

// drawNoise returns the noise on all elements of the tensor.
func (whitening *whitening) drawNoise(source *noiseSource) (noise []float64) {
	partLength := len(whitening.variances) / len(whitening.factors)
	for partIndex, factor := range whitening.factors {
		variances := whitening.variances[partIndex*partLength:][:partLength]
		whitened := make([]float64, partLength)
		for index, variance := range variances {
			whitened[index] = math.Sqrt(variance)
		}
		for values := range slices.Chunk(whitened, tileLength) {
			source.multiplyByNormals(values, 1)
		}
		if whitening.isMatrix {
			whitened = symmetrizeNoise(squareMatrix{factor.order, whitened}, squareMatrix{factor.order, variances})
		}
		if decomposition := whitening.decompositions[partIndex]; decomposition != nil {
			noise = append(noise, decomposition.drawNoise(whitened, source)...)
		} else {
			noise = append(noise, factor.transformPart(whitened)...)
		}
	}
	return noise
}

// symmetrizeNoise returns M·Mᵀ - I for M = I + noise/√2, which keeps the noisy matrix positive definite. To first
// order, an element off the diagonal has the given variance. The rows of M are scaled so that the expectation is 0.
func symmetrizeNoise(noise, variances squareMatrix) []float64 {
	for rowIndex := range noise.order {
		row := noise.getRow(rowIndex)
		row[rowIndex] += math.Sqrt2
		norm := math.Sqrt(2 + sumValues(variances.getRow(rowIndex)))
		for column := range row {
			row[column] /= norm
		}
	}
	product := squareMatrix{noise.order, noise.multiplyRows(noise.values)}
	for index := range product.order {
		product.getRow(index)[index]--
	}
	return product.values
}

// computeVariances returns about the variance of drawNoise in each element.
func (whitening *whitening) computeVariances() (variances []float64) {
	partLength := len(whitening.variances) / len(whitening.factors)
	for partIndex, factor := range whitening.factors {
		part := factor.squareElements().transformPart(whitening.variances[partIndex*partLength:][:partLength])
		if whitening.isMatrix {
			// The two halves of the symmetric noise add up coherently as far as two features are correlated.
			covariance := squareMatrix{factor.order, factor.multiplyRows(factor.values)}
			for index, value := range covariance.values {
				row, column := index/factor.order, index%factor.order
				part[index] *= 1 + value*value/(covariance.getRow(row)[row]*covariance.getRow(column)[column])
			}
		}
		if decomposition := whitening.decompositions[partIndex]; decomposition != nil {
			decomposition.addMeanSquares(part)
		}
		variances = append(variances, part...)
	}
	return variances
}

package model

import "math"

// The second moments of uncentered features are μμᵀ + Σ. If the means far exceed the deviations, that almost has the
// rank one of a lone patient's moments (journal/bug-uncentered-moments-lost-whitening.md).

const (
	// crossRatioTolerance allows two roundings to F32 in each of four moments.
	crossRatioTolerance = 0x1p-21
	// The variances of raw features differ by more than minVarianceRatio, whereas a common ridge is equal in all.
	minVarianceRatio = 4
	// A variance may be off by varianceErrorShare of its second moment.
	varianceErrorShare = 16 * rankTolerance
)

// hasSampleCovariances reports whether the matrix differs from μμᵀ by very unequal amounts on its diagonal, and by more
// than rounding errors elsewhere. It requires an order of at least 4, and no zero.
func (matrix squareMatrix) hasSampleCovariances() bool {
	hasCovariance := false
	lowest, highest := math.Inf(1), 0.0
	for index := range matrix.order {
		next, last := (index+1)%matrix.order, (index+2)%matrix.order
		row, nextRow := matrix.getRow(index), matrix.getRow(next)
		meanRatio := row[last] / nextRow[last]
		for column, value := range row {
			if column != index && column != next && math.Abs(value/nextRow[column]/meanRatio-1) > crossRatioTolerance {
				hasCovariance = true
			}
		}
		variance := row[index] - float64(meanRatio*row[next])
		margin := float64(varianceErrorShare * row[index])
		lowest, highest = min(lowest, math.Abs(variance)+margin), max(highest, variance-margin)
	}
	return hasCovariance && highest > minVarianceRatio*lowest
}

// computeMaxSpreads limits the second term of each whitened element to the mean squared norm of a row of difference,
// both in standardized units. Rounding errors dominate the whitened differences of an ill-conditioned matrix. Spread to
// its largest eigenvalue, they would raise the tensor's limit, and thus the next rounding errors.
func (matrix squareMatrix) computeMaxSpreads(factor, difference squareMatrix) []float64 {
	// gains has the squared norm of each column of the standardized Cholesky factor.
	gains := make([]float64, matrix.order)
	standardizedSum := 0.0
	for row := range matrix.order {
		moment := matrix.getRow(row)[row]
		for column, value := range difference.getRow(row) {
			standardizedSum += value * value / (moment * matrix.getRow(column)[column])
			gains[column] += factor.getRow(row)[column] * factor.getRow(row)[column] / moment
		}
	}
	maxSpreads := make([]float64, 0, len(matrix.values))
	for _, rowGain := range gains {
		for _, columnGain := range gains {
			// symmetrizeNoise also adds the square of each draw to the diagonal.
			limit := min(standardizedSum/(rowGain*columnGain), math.Sqrt(standardizedSum)/max(rowGain, columnGain))
			maxSpreads = append(maxSpreads, limit/float64(matrix.order))
		}
	}
	return maxSpreads
}

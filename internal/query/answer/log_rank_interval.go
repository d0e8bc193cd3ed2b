package answer

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat/distuv"

	"tavora.example/fedledger/internal/wire"
)

const (
	boundReplicateCount = 200
	// With a larger relative error in the variance of a group's score, the statistic has no upper bound.
	maxVarianceError = 0.25
	// varianceErrorWeight triples the first-order effect. Further noise repeats only 41% of the bias of clamping.
	varianceErrorWeight = 1.5
)

// boundLogRankStatistic returns an interval for the log-rank statistic of the totals without their noise.
//
// The statistic's root is the norm of the scores under the inverse covariance. By the triangle inequality, noise moves
// it by at most the norm of the scores' error, and by the effect of the covariance's error.
func boundLogRankStatistic(groups []*group, noiseDeviation float64, fileDigest wire.Digest) (lowest, highest float64) {
	// The scores add up to zero, so the last follows from the others.
	size := len(groups) - 1
	scores, covariance := computeLogRankScores(groups)
	var factors mat.Cholesky
	var solution mat.VecDense
	if size == 0 || !factors.Factorize(covariance.SliceSym(0, size)) ||
		factors.SolveVecTo(&solution, scores.SliceVec(0, size)) != nil {
		return 0, math.Inf(1)
	}
	statistic := mat.Dot(scores.SliceVec(0, size), &solution)
	distances := make([]float64, boundReplicateCount)
	for index := range distances {
		random := newReplicateRandom(fileDigest, index)
		scoreErrors, noisyCovariance := simulateLogRankScores(groups, noiseDeviation, random)
		scoreErrors.SubVec(scoreErrors, scores)
		var whitened mat.VecDense
		isStable := factors.SolveVecTo(&whitened, scoreErrors.SliceVec(0, size)) == nil
		for groupIndex := range groups {
			ratio := noisyCovariance.At(groupIndex, groupIndex) / covariance.At(groupIndex, groupIndex)
			isStable = isStable && math.Abs(ratio-1) <= maxVarianceError
		}
		distances[index] = math.Inf(1)
		if isStable {
			varianceError := mat.Inner(&solution, noisyCovariance.SliceSym(0, size), &solution) - statistic
			distances[index] = math.Sqrt(mat.Dot(scoreErrors.SliceVec(0, size), &whitened)) +
				varianceErrorWeight*math.Abs(varianceError)/math.Sqrt(max(statistic, math.SmallestNonzeroFloat64))
		}
	}
	slices.Sort(distances)
	distance := distances[boundReplicateCount*39/40]
	lowestRoot := max(0, math.Sqrt(statistic)-distance)
	highestRoot := math.Sqrt(statistic) + distance
	return lowestRoot * lowestRoot, highestRoot * highestRoot
}

// setTestBounds gives the values of testStatistics the intervals that follow from that of the statistic. Without an
// upper bound, any group may be empty.
func setTestBounds(values []Value, lowest, highest float64, degreeCount int) {
	values[0].setNoiseBounds(lowest, highest)
	if !IsKnown(highest) {
		values[1].setNoiseBounds(0, float64(degreeCount))
		values[2].setNoiseBounds(0, 1)
		return
	}
	distribution := distuv.ChiSquared{K: float64(degreeCount)}
	values[1].setNoiseBounds(distribution.K, distribution.K)
	values[2].setNoiseBounds(distribution.Survival(highest), distribution.Survival(lowest))
}

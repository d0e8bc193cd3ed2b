package model

import (
	"cmp"
	"math"
	"slices"
)

// An adaptive optimizer such as Adam normalizes the gradient of a penalty. Weights without data then share no factor
// or amount. They fall to zero and oscillate around it, or around the global value under a proximal term
// (journal/bug-noise-missed-adaptive-decay.md).

const (
	// Evidence needs a score of minAdaptiveDecayScore, plus one for each samplesPerScorePoint sampled weights.
	minAdaptiveDecayScore = 8
	samplesPerScorePoint  = 64
	// In a sign test, a weight that has grown cancels grownWeightPenalty that have fallen below maxFallenShare of their
	// global value. The offset of a site lowers a statistic by less.
	grownWeightPenalty = 2
	maxFallenShare     = 0.5
	// mirrorTolerance is the relative error within which the differences of two weights count as opposite.
	mirrorTolerance = 1.0 / 16
	// One such pair outweighs mirroredPairScore others. Chance gives about one in fifty.
	mirroredPairScore = 6
	// oscillationShare is the largest amplitude of an oscillation, relative to the mean magnitude of the differences
	// when each is weighted by itself. That mean ignores the many small differences of a sparse tensor.
	oscillationShare = 0.25
)

type weightSample struct{ global, trained float64 }

// findOscillationLimit returns the amount by which the magnitude of a weight without data may grow, or 0 if the sampled
// weights show no adaptive decay. It ignores those that the rule already takes for inactive.
func (rule *inactivityRule) findOscillationLimit(trainedValues, differences []float64) float64 {
	var samplesBySign [2][]weightSample
	for index, difference := range differences {
		sample := weightSample{global: trainedValues[index] - difference, trained: trainedValues[index]}
		if sample.global != 0 && !rule.isInactive(difference, sample.trained) {
			// Each sign needs evidence, because raw means that fall from a random start mostly end with one.
			signBit := getSignBit(sample.trained)
			samplesBySign[signBit] = append(samplesBySign[signBit], sample)
		}
	}
	limit := computeOscillationLimit(differences)
	if hasFallingWeights(samplesBySign[0]) && hasFallingWeights(samplesBySign[1]) ||
		hasMirroredWeights(slices.Concat(samplesBySign[:]...), limit) {
		return limit
	}
	return 0
}

func computeOscillationLimit(differences []float64) float64 {
	magnitudeSum := 0.0
	for _, difference := range differences {
		magnitudeSum += math.Abs(difference)
	}
	return oscillationShare * sumFloatSquares(differences) / magnitudeSum
}

func computeMinAdaptiveDecayScore(sampleCount int) int {
	return minAdaptiveDecayScore + sampleCount/samplesPerScorePoint
}

// hasFallingWeights reports whether most weights in some range of magnitudes have fallen far toward zero. It sorts
// samples by the larger of their two magnitudes, which favors neither direction.
func hasFallingWeights(samples []weightSample) bool {
	getMagnitude := func(sample weightSample) float64 { return max(math.Abs(sample.global), math.Abs(sample.trained)) }
	slices.SortStableFunc(samples, func(left, right weightSample) int {
		return cmp.Compare(getMagnitude(left), getMagnitude(right))
	})
	score, bestScore := 0, 0
	for _, sample := range samples {
		switch ratio := math.Abs(sample.trained / sample.global); {
		case ratio < maxFallenShare:
			score++
		case ratio > 1:
			score = max(0, score-grownWeightPenalty)
		}
		bestScore = max(bestScore, score)
	}
	return bestScore >= computeMinAdaptiveDecayScore(len(samples))
}

// hasMirroredWeights reports whether many differences up to limit, in some range of magnitudes, are one odd function
// of the global value, as those of a penalty are. Opposite weights then have opposite differences. It sorts samples.
func hasMirroredWeights(samples []weightSample, limit float64) bool {
	slices.SortStableFunc(samples, func(left, right weightSample) int {
		return cmp.Compare(math.Abs(left.global), math.Abs(right.global))
	})
	score, bestScore := 0, 0
	for index := 1; index < len(samples); index++ {
		left, right := samples[index-1], samples[index]
		if getSignBit(left.global) == getSignBit(right.global) {
			continue
		}
		magnitude := math.Abs(left.trained - left.global)
		residual := math.Abs((left.trained - left.global) + (right.trained - right.global))
		if magnitude <= limit && residual <= mirrorTolerance*magnitude {
			score += mirroredPairScore
		} else {
			score = max(0, score-1)
		}
		bestScore = max(bestScore, score)
	}
	return bestScore >= mirroredPairScore*computeMinAdaptiveDecayScore(len(samples))
}

package model

import (
	"math"
	"slices"
)

// An element is inactive if this workstation's data has not affected it, like the weight of a code that no local
// patient has. Its difference gives no scale for its noise, so it gets a floor that follows the active elements.

const (
	// decaySampleCount elements, at multiples of a prime above every tensor's length, are searched for a common decay.
	decaySampleCount  = 1024
	decaySampleStride = 2654435761
	// decayTolerance is the relative error of a value that many F32 steps have multiplied by a common factor.
	decayTolerance = 0x1p-17
	// Rounding errors of successive steps add up. Once a decay is found, it may be off by this share of itself, up to
	// maxDecayTolerance.
	decayErrorShare   = 1.0 / 8
	maxDecayTolerance = 0x1p-10
	// unchangedTolerance is the relative difference that a few roundings to F32 explain.
	unchangedTolerance = 0x1p-22
	// A row of at least minScaledRowLength elements is only scaled if their relative changes agree within this share.
	scaledRowTolerance = 1.0 / 64
	minScaledRowLength = 8
	maxScaledRowGrowth = 0.25
	// shrinkageTolerance is the relative error of a common amount that such steps have subtracted.
	shrinkageTolerance = 0x1p-10
	// A decay or shrinkage is common if this many sampled elements share it, plus one for each samplesPerChanceMatch.
	minDecayCount         = 3
	minShrinkageCount     = 6
	samplesPerChanceMatch = 128
	// Classical dense models rarely exceed these sizes, whereas layers and regressions on codes mostly do.
	maxDenseVectorLength = 256
	maxDenseElementCount = 1024
	maxDenseDimension    = 128
)

// inactivityRule recognizes the inactive elements of one tensor.
type inactivityRule struct {
	// baseline is the trained value that stands for no data: 0, or the smoothing constant of counts or variances.
	baseline float64
	// decay is the factor of a weight decay or a moving average, within the relative tolerance, or 0.
	decay, tolerance float64
	// shrinkage is the amount by which an L1 penalty has moved values toward zero, or 0. An elastic net adds
	// shrinkageSlope times their magnitude.
	shrinkage, shrinkageSlope float64
	// oscillationLimit is set under adaptive decay. If it is positive, only a weight that grows by more is
	// active, because any other may have followed the penalty alone.
	oscillationLimit float64
	// mayHaveStaticLines enables markStaticLines.
	mayHaveStaticLines bool
	// mayHaveBackground enables markBackgrounds, and slope is then the result of fitSlope.
	mayHaveBackground bool
	slope             float64
	// mayHavePriors enables markPriors, and mayHaveLineBaselines enables markLineBaselines.
	mayHavePriors, mayHaveLineBaselines bool
	// mayBeCoefficients is set for a signed vector whose trained values are no raw statistics.
	mayBeCoefficients bool
	// hasZeroedValue is set if a sampled element has become zero.
	hasZeroedValue bool
	// nonzeroShare is the share of the sampled global values that are not zero.
	nonzeroShare float64
	// weightScale is the result of findWeightScale. If it is positive, squaredWeightNorm is the global one.
	weightScale, squaredWeightNorm float64
	// markStaticLines needs these means over the tensor.
	meanSquaredWeight, meanSquaredDifference float64
}

func (rule *inactivityRule) isInactive(difference, trained float64) bool {
	if math.Abs(difference) <= unchangedTolerance*math.Abs(trained) || trained == rule.baseline {
		return true
	}
	if rule.oscillationLimit > 0 && math.Abs(trained) <= math.Abs(trained-difference)+rule.oscillationLimit {
		return true
	}
	return rule.decay+rule.shrinkage != 0 && rule.isRegularized(trained-difference, trained)
}

// markInactiveElements sets buffer.isInactive.
func (buffer *blockBuffer) markInactiveElements(rule *inactivityRule) {
	buffer.isInactive = resizeSlice(buffer.isInactive, len(buffer.differences))
	for row := range buffer.rowCount {
		differences := getRow(buffer.block, buffer.differences, row)
		trained := getRow(buffer.block, buffer.trained, row)
		isInactive := getRow(buffer.block, buffer.isInactive, row)
		isScaled := isRowOnlyScaled(differences, trained)
		for index, difference := range differences {
			isInactive[index] = isScaled || rule.isInactive(difference, trained[index])
		}
	}
	if rule.mayHaveLineBaselines {
		buffer.markLineBaselines()
	}
	if rule.mayHaveStaticLines {
		buffer.markStaticLines(rule)
	}
	if rule.mayHavePriors {
		buffer.markPriors()
	}
	if rule.mayHaveBackground {
		buffer.markBackgrounds(rule.slope)
	}
}

// isRowOnlyScaled reports whether all elements have changed by one factor, as when an embedding is normalized.
func isRowOnlyScaled(differences, trained []float64) bool {
	ratio := differences[0] / trained[0]
	tolerance := float64(scaledRowTolerance*math.Abs(ratio)) + unchangedTolerance
	// A row that grows from nearly zero has the ratio 1 in all elements, whatever its data.
	if len(differences) < minScaledRowLength || !isFinite(ratio) || ratio > maxScaledRowGrowth {
		return false
	}
	for index, value := range trained {
		if math.Abs(differences[index]-float64(ratio*value)) > tolerance*math.Abs(value) {
			return false
		}
	}
	return true
}

// isRegularized reports whether the decay or the shrinkage alone leads from global to trained.
func (rule *inactivityRule) isRegularized(global, trained float64) bool {
	if math.Abs(trained-float64(rule.decay*global)) <= rule.tolerance*math.Abs(trained) {
		return true
	}
	fall := rule.shrinkage + float64(rule.shrinkageSlope*math.Abs(global))
	// A value that the shrinkage has taken to zero may oscillate around it.
	return math.Abs(global) <= rule.shrinkage && math.Abs(trained) <= rule.shrinkage ||
		math.Abs(math.Abs(global)-math.Abs(trained)-fall) < shrinkageTolerance*fall
}

func (tensor *tensorUpdate) getSampledIndex(sampleIndex int) int {
	return int(uint64(sampleIndex) * decaySampleStride % uint64(tensor.CountElements()))
}

// hasDenseModelShape reports whether the tensor needs a penalty curve for the rule for adaptive decay, which alone
// also matches dense parameters in raw units (journal/bug-noise-ruins-continued-training.md).
func (tensor *tensorUpdate) hasDenseModelShape() bool {
	count := tensor.CountElements()
	return count <= maxDenseVectorLength ||
		count <= maxDenseElementCount && slices.Max(tensor.Shape) <= maxDenseDimension
}

// inferInactivityRule requires the tensor's summary.
func (tensor *tensorUpdate) inferInactivityRule() inactivityRule {
	rule := inactivityRule{tolerance: max(decayTolerance, tensor.DType.GetSpacing(1))}
	hasRepeatedMinimum := tensor.minTrained > 0 && tensor.minTrainedCount > 1
	var globals, trainedValues, differences, factors, magnitudes, falls []float64
	var difference, trained [1]float64
	count := tensor.CountElements()
	for index := range min(count, decaySampleCount) {
		tensor.loadDifferences(difference[:], trained[:], tensor.getSampledIndex(index))
		global := trained[0] - difference[0]
		rule.hasZeroedValue = rule.hasZeroedValue || trained[0] == 0 && global != 0
		globals = append(globals, global)
		trainedValues = append(trainedValues, trained[0])
		differences = append(differences, difference[0])
		if global != 0 {
			rule.nonzeroShare += 1 / float64(min(count, decaySampleCount))
		}
		// Equal values that have all risen to the minimum are no baseline, unless they have just been initialized.
		if hasRepeatedMinimum && trained[0] == tensor.minTrained && (global <= 0 || global >= trained[0]) {
			rule.baseline = tensor.minTrained
		}
		if factor := trained[0] / global; factor > 0 && factor < 1 {
			factors = append(factors, factor)
			// Positive values also fall by a common amount if they are counts, or variances that started equal.
			if global < 0 {
				magnitudes = append(magnitudes, -global)
				falls = append(falls, difference[0])
			}
		}
	}
	rule.decay = findCommonValue(factors, rule.tolerance, minDecayCount)
	rule.tolerance = max(rule.tolerance, min(decayErrorShare*(1-rule.decay), maxDecayTolerance))
	rule.slope = fitSlope(globals, differences)
	rule.weightScale = tensor.findWeightScale(globals, differences)
	rule.mayHavePriors = tensor.minTrained >= 0 && !tensor.isStatistic
	// Values of 16 bits are often equal by chance.
	rule.mayHaveLineBaselines = tensor.DType.GetSize() > 2 && tensor.getRowLength() < tensor.CountElements()
	rule.mayHaveBackground = tensor.minTrained < 0 && !tensor.isStatistic
	rule.mayBeCoefficients = rule.mayHaveBackground && tensor.getRowLength() == tensor.CountElements() &&
		!areRawStatistics(trainedValues, differences)
	if rule.weightScale > 0 {
		norm := tensor.computeNorm(tensor.global)
		rule.squaredWeightNorm = norm * norm
		rule.meanSquaredWeight = rule.squaredWeightNorm / float64(count)
		rule.meanSquaredDifference = tensor.squaredNorm / float64(count)
	}
	rule.fitShrinkage(magnitudes, falls)
	isSmall := tensor.hasDenseModelShape()
	rule.mayHaveStaticLines = !isSmall && rule.weightScale > 0 && !tensor.startsWithSymmetricMatrix()
	switch {
	case !rule.mayHaveBackground:
	case count <= maxDenseElementCount && tensor.findPenaltyCurve():
		rule.oscillationLimit = computeOscillationLimit(differences)
	case isSmall && tensor.previousValues == nil:
		// A history would stand for an earlier curve, which an optimizer that keeps its state shows only once.
	case !tensor.hasFittedFalls(trainedValues, differences):
		rule.oscillationLimit = rule.findOscillationLimit(trainedValues, differences)
	}
	return rule
}

// fitShrinkage finds a line through many of the points (magnitudes[i], falls[i]).
func (rule *inactivityRule) fitShrinkage(magnitudes, falls []float64) {
	var slopes, amounts []float64
	for index := 1; index < len(falls); index++ {
		slope := (falls[index] - falls[index-1]) / (magnitudes[index] - magnitudes[index-1])
		if slope > 0 && slope < 1 {
			slopes = append(slopes, slope)
		}
	}
	rule.shrinkageSlope = findCommonValue(slopes, shrinkageTolerance, minShrinkageCount)
	for index, fall := range falls {
		if amount := fall - float64(rule.shrinkageSlope*magnitudes[index]); amount > 0 {
			amounts = append(amounts, amount)
		}
	}
	rule.shrinkage = findCommonValue(amounts, shrinkageTolerance, minShrinkageCount)
}

// findCommonValue returns the median of the largest group of positive values that are equal within the relative
// tolerance, or 0 if chance can explain that group. It sorts values.
func findCommonValue(values []float64, tolerance float64, minCount int) float64 {
	slices.Sort(values)
	var largest []float64
	start := 0
	for index, value := range values {
		for value-values[start] > tolerance*value {
			start++
		}
		if group := values[start : index+1]; len(group) > len(largest) {
			largest = group
		}
	}
	if len(largest) < minCount+len(values)/samplesPerChanceMatch {
		return 0
	}
	return largest[len(largest)/2]
}

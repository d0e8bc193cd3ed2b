package model

import (
	"math"
	"slices"
)

// A workstation decodes its own integers, and checks each tensor by its norm and by its smallest values. The results
// are its tallies, and the formats that it reports (journal/measured-error.md).
const (
	// minValueRatio is the least ratio of a resolved value to the most by which the roster's rounding moves it.
	minValueRatio = 16
	// A tensor within digitLeadBits of an unresolved value requests digitMarginBits more than it needs, so that values
	// which decay, or differ among the workstations, cause no further repetition.
	digitLeadBits, digitMarginBits = 8, 16
	// A short tensor also does if it has a value within maxStepCount steps of zero.
	maxShortElementCount, maxStepCount = 1 << 14, 4
	// maxLevelExcess is the most by which a request assumes the next level to exceed the workstation's own.
	maxLevelExcess = 8
	// A level that is minCoarseLevelExcess too high counts as inexact already at 1/coarseErrorDivisor of the bound.
	// A reported level needs minReportedLevelExcess, because the steps of a network vary that much as it converges.
	minCoarseLevelExcess, minReportedLevelExcess, coarseErrorDivisor = 6, 10, 64
	// The norm of at most maxSparseChangeCount differences can fall by many powers of two in the next round. Such an
	// update of a tensor of up to maxSparseElementCount elements requests sparseFractionBits.
	maxSparseChangeCount, maxSparseElementCount, sparseFractionBits = 16, 1 << 18, 18
	// negligibleVariance is a tenth of BatchNorm's usual epsilon. The variance of a dead channel decays without end.
	negligibleVariance = 1e-6
)

// roundingError sums the errors of a tensor or a chunk, in the units of the model.
type roundingError struct {
	// squaredError is that of the decoded differences, and squaredStopError what stopAtZero takes from trained values.
	squaredError, squaredStopError float64
	// zeroCount counts the values that the trainer has changed to 0.
	zeroCount int
}

func (total *roundingError) addError(part roundingError) {
	total.squaredError += part.squaredError
	total.squaredStopError += part.squaredStopError
	total.zeroCount += part.zeroCount
}

// measureTile returns the squared error of the integers of differences, which start at the element start.
func (step *tensorStep) measureTile(differences []float64, start int, integers, update []int32) float64 {
	var buffer tile
	errors := buffer[:len(differences)]
	step.decodeTile(errors, start, integers, update)
	subtractFrom(errors, differences)
	return sumFloatSquares(errors)
}

// valueRange describes the values that must keep their relative precision: those of a tensor whose global and trained
// values have one sign, or else the diagonal of a square matrix that has no negative one, such as a covariance.
type valueRange struct {
	hasPositive, hasNegative, hasZero bool
	// smallest is the least magnitude of a changed value but 0, and smallestRisen that of one which has over doubled.
	smallest, smallestRisen, largest float64
	// smallestAfterSentinel also counts in a tensor with both signs.
	smallestAfterSentinel float64
}

func newValueRange() valueRange {
	return valueRange{smallest: math.Inf(1), smallestRisen: math.Inf(1), smallestAfterSentinel: math.Inf(1)}
}

func (values *valueRange) addSentinels(differences, trained []float64) {
	for index, value := range trained {
		if value != 0 && isSentinel(differences[index], value) {
			values.smallestAfterSentinel = min(values.smallestAfterSentinel, math.Abs(value))
		}
	}
}

func (values *valueRange) isMixed() bool { return values.hasPositive && values.hasNegative }

// addTile counts unchanged values too if isPacked, because the rotation gives them errors.
func (values *valueRange) addTile(differences, trained []float64, isPacked bool) {
	for index := 0; index < len(trained) && !values.isMixed(); index++ {
		value, global := trained[index], trained[index]-differences[index]
		values.hasPositive = values.hasPositive || value > 0 || global > 0
		values.hasNegative = values.hasNegative || value < 0 || global < 0
		value, global = math.Abs(value), math.Abs(global)
		values.largest = max(values.largest, value)
		switch {
		case value == 0:
			values.hasZero = true
		case value > 2*global:
			values.smallestRisen = min(values.smallestRisen, value)
		case value < global*minValueRatio*floatOvershoot && !isSentinel(global, value):
			values.smallest = 0 // The difference has lost the value.
		case value != global || isPacked:
			values.smallest = min(values.smallest, value)
		}
	}
}

func (values *valueRange) addRange(other valueRange) {
	*values = valueRange{
		values.hasPositive || other.hasPositive, values.hasNegative || other.hasNegative,
		values.hasZero || other.hasZero, min(values.smallest, other.smallest),
		min(values.smallestRisen, other.smallestRisen), max(values.largest, other.largest),
		min(values.smallestAfterSentinel, other.smallestAfterSentinel),
	}
}

// measureDiagonal returns the range of the diagonals in the last two dimensions, or an empty one.
func (tensor *tensorUpdate) measureDiagonal() valueRange {
	values, rank := newValueRange(), len(tensor.Shape)
	if rank < 2 || tensor.Shape[rank-1] != tensor.Shape[rank-2] {
		return values
	}
	var difference, trained [1]float64
	side := tensor.Shape[rank-1]
	for row := range tensor.CountElements() / side {
		tensor.loadDifferences(difference[:], trained[:], row*side+row%side)
		if values.addTile(difference[:], trained[:], tensor.isPacked); values.hasNegative {
			return newValueRange()
		}
	}
	return values
}

// checkTensors follows drawIntegers, and returns the formats of the workstation's report, if it makes one.
func (update *update) checkTensors() TensorFormats {
	bitCounts := make([]int, len(update.tensors))
	for index := range update.tensors {
		if tensor := &update.tensors[index]; tensor.isEncoded() {
			tensor.errorTally = update.computeErrorTally(tensor, tensor.getMaxSquaredError())
			bitCounts[index] = update.checkValues(index)
			if update.isSparse(tensor) && tensor.defaultFractionBits < sparseFractionBits {
				bitCounts[index] = max(bitCounts[index], sparseFractionBits)
			}
		}
	}
	if update.encoding.NormLimit != 0 {
		return nil
	}
	digitCounts := update.countRequestedDigits(bitCounts)
	return update.manifest.BuildTensorFormats(func(index int) TensorFormat {
		tensor := &update.tensors[index]
		format := digitCounts.GetFormat(index)
		if tensor.role == roleVariance && tensor.hasNegativeValue {
			format |= FormatSigned
		}
		minExcess := minCoarseLevelExcess
		if update.encoding.NormLevels.GetLevel(index) != 0 {
			minExcess = minReportedLevelExcess
		}
		isCoarse := tensor.countExcessLevels() >= minExcess &&
			update.computeErrorTally(tensor, tensor.getMaxSquaredError()/coarseErrorDivisor) < 0
		if tensor.isInexact() || isCoarse {
			format |= FormatInexact
		}
		return format
	})
}

// isSparse reports whether the update has changed only a few elements of tensor, and under a quarter.
func (update *update) isSparse(tensor *tensorUpdate) bool {
	elementCount := tensor.CountElements()
	if tensor.squaredNorm == 0 || elementCount > maxSparseElementCount || update.manifest.isFlat() {
		return false
	}
	changeCount, maxChangeCount := 0, min(maxSparseChangeCount, elementCount/4)
	for start := 0; start < elementCount && changeCount <= maxChangeCount; start += tileLength {
		tensor.forEachTile(start, min(start+tileLength, elementCount), func(_ int, differences, _ []float64) {
			changeCount += len(slices.DeleteFunc(differences, func(value float64) bool { return value == 0 }))
		})
	}
	return changeCount <= maxChangeCount
}

func (tensor *tensorUpdate) getMaxSquaredError() float64 {
	if tensor.isPacked {
		return maxPackedSquaredError
	}
	return maxTensorSquaredError
}

func (tensor *tensorUpdate) isInexact() bool {
	return tensor.hasUnresolvedValue || tensor.errorTally < 0
}

// countExcessLevels returns by how many levels the limit is too high for this update, or too low if negative.
func (tensor *tensorUpdate) countExcessLevels() int {
	if tensor.squaredNorm == 0 || tensor.limitFactor == 0 {
		return 0
	}
	return int(ComputeNormLevel(tensor.limit/tensor.limitFactor)) - int(ComputeNormLevel(tensor.computeLevelNorm()))
}

// checkValues sets hasUnresolvedValue of a tensor, and returns the bits below its high digit that it requests.
func (update *update) checkValues(tensorIndex int) (bitCount int) {
	tensor := &update.tensors[tensorIndex]
	tensor.hasUnresolvedValue = tensor.step.isVariance && tensor.hasNegativeValue ||
		tensor.hasTinyDifference && tensor.squaredNorm < minSquaredNorm
	if tensor.squaredNorm == 0 {
		return 0
	}
	values := tensor.values
	if values.isMixed() {
		values = tensor.measureDiagonal()
	}
	floor := 0.0
	if tensor.step.isVariance {
		floor = negligibleVariance * min(1, values.largest)
	}
	smallest := max(floor, min(values.smallest, values.smallestRisen, tensor.values.smallestAfterSentinel))
	if smallest == 0 {
		// No number of digits helps the lost values, so the request covers all that a float64 can hold.
		tensor.hasUnresolvedValue = true
		smallest = math.Sqrt(tensor.squaredNorm) * floatOvershoot
	}
	// maxUnit is the largest unit of the mean that resolves the values. Where a value rises from near 0, the other
	// workstations may leave it unchanged, so the mean has only this one's share of it.
	computeMaxUnit := func(smallest, smallestRisen float64) float64 {
		return min(smallest/(minValueRatio*getMaxDeviation(update.encoding.MemberCount)),
			smallestRisen*update.weight.getFraction()/2)
	}
	unit := tensor.limit / float64(update.budgets.scale)
	maxUnit := computeMaxUnit(smallest, max(floor, values.smallestRisen))
	needsUnpacking := tensor.isPacked && values.hasZero && !tensor.values.isMixed()
	if unit*tensor.step.digits.getLowestUnit() > maxUnit || needsUnpacking {
		tensor.hasUnresolvedValue = true
	}

	if floor > 0 {
		maxUnit = computeMaxUnit(floor, floor) // A channel can die in any round.
	}
	excessCount := tensor.countExcessLevels()
	nextUnit := math.Ldexp(unit, min(max(0, excessCount), maxLevelExcess)-excessCount)
	_, missingBits := math.Frexp(clampValue(nextUnit/maxUnit, 0x1p-600, 0x1p600))
	elementCount := float64(tensor.CountElements())
	isNearZero := elementCount <= maxShortElementCount &&
		smallest < maxStepCount*math.Sqrt(tensor.squaredNorm/elementCount)
	if isNearZero || needsUnpacking {
		missingBits = max(0, missingBits)
	}
	if missingBits+digitLeadBits <= tensor.defaultFractionBits {
		return 0
	}
	return missingBits + digitMarginBits
}

// countRequestedDigits converts bitCounts to the digits that a roster like this one would be granted. More digits
// leave each one fewer bits. An unchanged tensor requests what it has.
func (update *update) countRequestedDigits(bitCounts []int) TensorFormats {
	encoding := update.encoding
	// Digits that have ended the packing stay. Fewer would bring it back, and with it the need for more.
	isPackingEnded := encoding.IsPacked && update.budgets.packing.ranges == nil
	for digitBits := maxDigitBits; ; {
		encoding.Formats = update.manifest.BuildTensorFormats(func(index int) TensorFormat {
			current := update.encoding.Formats.GetFormat(index) & MaxRequestedDigitCount
			needed := TensorFormat(min(MaxRequestedDigitCount, (bitCounts[index]+digitBits-1)/digitBits))
			if update.tensors[index].squaredNorm == 0 || isPackingEnded {
				return max(current, needed)
			}
			return needed
		})
		if encoding.Formats == nil {
			return nil
		}
		budgets := update.manifest.NewBudgets(encoding)
		if len(budgets.grantedRequests) > 0 && budgets.grantedRequests[0].bitCount < digitBits {
			digitBits--
			continue
		}
		granted := make(TensorFormats, len(encoding.Formats))
		for request := range slices.Values(budgets.grantedRequests) {
			granted[request.tensorIndex] = TensorFormat(request.digitCount)
		}
		return granted
	}
}

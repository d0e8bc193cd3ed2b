package model

import (
	"math"
	"regexp"
	"slices"
)

const (
	// maxRelativeChangeRatio limits the second term of an element's noise, relative to its global value, to this
	// multiple of its row's relative change.
	maxRelativeChangeRatio = 2
	// Differences whose root mean square exceeds maxUniformQuartileRatio times their lower quartile have unequal units.
	maxUniformQuartileRatio = 12
	maxSignedTableLength    = 256
	minClassRowLength       = 32
	minWeightCount          = 16
	// Raw statistics have one sign in minSignShare of their values and minSignMass of their summed magnitudes.
	minSignShare = 2.0 / 3
	minSignMass  = 0.95
	// The variance of the binary exponents of normal values is 2.7, and that of Laplace ones 3.5.
	maxWeightExponentVariance = 4.5
	// minUnitCorrelation is that between the exponents of raw statistics and those of their differences.
	minUnitCorrelation = 0.6
	// minPaddedShare of the values of an embedding with a padding row are not zero.
	minPaddedShare    = 0.75
	minVocabularySize = 32
	// roundingDeviationCount is the distance from zero, in standard deviations of the roster's rounding error, below
	// which a value of a non-negative tensor is not rounded down at random.
	roundingDeviationCount = 8
)

var embeddingName = regexp.MustCompile(`(?i)embed|(^|[._])emb`)

// lineSummary describes a row or a column of a block.
type lineSummary struct {
	// activeSum is the sum of the squared differences of the activeCount active elements.
	activeSum, activeCount float64
	// scale is the sum of a row's squared differences, or a column's summed shares of those sums.
	scale float64
	// globalSum and globalMagnitude are the sums of a column's global values and of their magnitudes.
	globalSum, globalMagnitude float64
	// decoyFactor is set by drawDecoys.
	decoyFactor float64
}

// limitVariance lowers variance to the mean square of the line's active differences, if it has any.
func (line *lineSummary) limitVariance(variance float64) float64 {
	if line.activeSum < variance*line.activeCount {
		return line.activeSum / line.activeCount
	}
	return variance
}

// summarizeLines sets the buffer's rows and columns, and returns the number of rows with a difference.
func (buffer *blockBuffer) summarizeLines(rule *inactivityRule) (changedRowCount int) {
	buffer.markInactiveElements(rule)
	buffer.rows = resizeSlice(buffer.rows, buffer.rowCount)
	buffer.columns = resizeSlice(buffer.columns, buffer.columnCount)
	clear(buffer.columns)
	for rowIndex := range buffer.rows {
		differences := getRow(buffer.block, buffer.differences, rowIndex)
		isInactive := getRow(buffer.block, buffer.isInactive, rowIndex)
		for index, trained := range getRow(buffer.block, buffer.trained, rowIndex) {
			buffer.columns[index].globalSum += trained - differences[index]
			buffer.columns[index].globalMagnitude += math.Abs(trained - differences[index])
		}
		row := lineSummary{scale: sumFloatSquares(differences)}
		if inverse := 1 / row.scale; isFinite(inverse) {
			changedRowCount++
			for index, difference := range differences {
				square := float64(difference * difference)
				column := &buffer.columns[index]
				column.scale += float64(square * inverse)
				if !isInactive[index] {
					row.activeSum += square
					row.activeCount++
					column.activeSum += square
					column.activeCount++
				}
			}
		}
		buffer.rows[rowIndex] = row
	}
	return changedRowCount
}

// hasUnequalUnits reports whether the tensor is a table of statistics in unequal units, given the lower quartile of its
// activeCount active differences. Their differences do not shrink as training converges, so a second term would cost
// accuracy in every round. Such a table is small or non-negative, unlike the weights of a network.
func (tensor *tensorUpdate) hasUnequalUnits(quartile float64, activeCount int) bool {
	isTable := tensor.minTrained >= 0 || tensor.CountElements() <= maxSignedTableLength
	return isTable && activeCount > 0 &&
		math.Sqrt(tensor.squaredNorm/float64(activeCount)) > maxUniformQuartileRatio*quartile
}

// findWeightScale returns the upper quartile of the magnitudes of globals, a sample that it overwrites, if the tensor
// looks like a layer's weights or biases, and otherwise 0. Raw statistics are mostly positive.
func (tensor *tensorUpdate) findWeightScale(globals, differences []float64) float64 {
	isVector := tensor.getRowLength() == tensor.CountElements()
	if isVector && areRawStatistics(globals, differences) {
		return 0
	}
	slices.Sort(globals)
	upperIndex := 3 * len(globals) / 4
	if len(globals) < minWeightCount {
		return 0
	}
	isLongSignedVector := isVector && len(globals) > maxSignedTableLength && globals[0] < 0
	if !isLongSignedVector && (globals[len(globals)/4] >= 0 || !isVector && globals[upperIndex] <= 0) {
		return 0
	}
	for index, value := range globals {
		globals[index] = math.Abs(value)
	}
	slices.Sort(globals)
	return globals[upperIndex]
}

// areRawStatistics reports whether values mostly have one sign, and magnitudes that are too unequal for weights. They
// must also predict the magnitudes of their differences, as units do and the values of heavy-tailed weights do not.
func areRawStatistics(values, differences []float64) bool {
	var counts, masses [2]float64
	var valueExponents, differenceExponents []int
	for index, value := range values {
		if value != 0 && differences[index] != 0 {
			counts[getSignBit(value)]++
			masses[getSignBit(value)] += math.Abs(value)
			valueExponents = append(valueExponents, getExponent(value))
			differenceExponents = append(differenceExponents, getExponent(differences[index]))
		}
	}
	signBit := getSignBit(masses[0] - masses[1])
	variance := computeCovariance(valueExponents, valueExponents)
	correlation := computeCovariance(valueExponents, differenceExponents) /
		math.Sqrt(variance*computeCovariance(differenceExponents, differenceExponents))
	return counts[signBit] > minSignShare*sumValues(counts[:]) && masses[signBit] > minSignMass*sumValues(masses[:]) &&
		variance > maxWeightExponentVariance && correlation > minUnitCorrelation
}

// computeCovariance returns NaN for empty slices.
func computeCovariance(left, right []int) float64 {
	var productSum int64
	for index, value := range left {
		productSum += int64(value * right[index])
	}
	count := int64(len(left))
	return float64(count*productSum-int64(sumValues(left))*int64(sumValues(right))) / float64(count*count)
}

// mayBePadding reports whether an unchanged row of zeros, at index row of rowCount, is taken for the padding of an
// embedding, which no gradient would restore. It may also be a class or a code without data, which needs the floor. So
// the row needs a usual index, and the tensor more rows than columns or, for the index 0, the name of an embedding.
func (tensor *tensorUpdate) mayBePadding(row, rowCount int) bool {
	isVocabulary := rowCount >= minVocabularySize && rowCount*rowCount > tensor.CountElements()
	if row == 0 {
		return tensor.minTrained < 0 && (isVocabulary || embeddingName.MatchString(tensor.Name))
	}
	isInitialized := tensor.inactivity.nonzeroShare >= minPaddedShare
	return tensor.minTrained < 0 && isVocabulary && isInitialized && (row == 1 || row == rowCount-1)
}

// mayBePaddingRow is mayBePadding for a row of the block.
func (block block) mayBePaddingRow(tensor *tensorUpdate, rowIndex int) bool {
	return tensor.mayBePadding(block.start/block.rowLength+rowIndex, tensor.CountElements()/block.rowLength)
}

// mayBeScalarPadding is mayBePadding for the element at index of an embedding of width 1, which is noised as one row.
func (tensor *tensorUpdate) mayBeScalarPadding(index int) bool {
	return len(tensor.Shape) == 2 && tensor.Shape[1] == 1 && tensor.inactivity.nonzeroShare >= minPaddedShare &&
		tensor.mayBePadding(index, tensor.Shape[0])
}

// computeDeviations returns the standard deviation of the normal noise on each difference of the block. It depends on
// no limit and on no other tensor (journal/bug-noise-ignored-element-scales.md).
//
// The first of its two terms is the element's own difference, the only scale that suits every tensor. The second
// spreads the differences of a row over that row, which hides which of its elements have changed much. It spares a
// column that changes little in all rows and an element with a small value, because those may have a smaller unit.
// An inactive element gets at least the tensor's floor, unless its row or column has a smaller scale.
func (buffer *blockBuffer) computeDeviations(tensor *tensorUpdate, noiseRatio float64) []float64 {
	changedRowCount := buffer.summarizeLines(&tensor.inactivity)
	// columnGain gives the columns' scales a mean of 1.
	columnGain := float64(buffer.columnCount) / float64(max(1, changedRowCount))
	buffer.deviations = append(buffer.deviations[:0], buffer.differences...)
	// Each global value is read just before its deviation replaces it.
	subtractFrom(buffer.deviations, buffer.trained)
	// In weights, the second term is at least the tensor's relative change. That covers lines with tiny differences.
	weightScale := tensor.inactivity.weightScale
	// The limit of 1 keeps one element that grows by a large factor from drowning all others.
	weightGain := min(1, tensor.squaredNorm/tensor.inactivity.squaredWeightNorm)
	buffer.floorVariances = resizeSlice(buffer.floorVariances, len(buffer.deviations))
	clear(buffer.floorVariances)
	for rowIndex, row := range buffer.rows {
		floorVariances := getRow(buffer.block, buffer.floorVariances, rowIndex)
		trained := getRow(buffer.block, buffer.trained, rowIndex)
		deviations := getRow(buffer.block, buffer.deviations, rowIndex)
		squaredGlobalNorm := sumFloatSquares(deviations)
		rowMagnitude := math.Sqrt(squaredGlobalNorm / float64(buffer.columnCount))
		// Few others can be adding to a row of sums that this update outweighs, so it gets a larger floor.
		rowFloor := 0.0
		if row.scale > squaredGlobalNorm && tensor.inactivity.nonzeroShare > 0 {
			inactiveCount := float64(buffer.columnCount) - row.activeCount
			rowFloor = maxNewRowMass * math.Sqrt(row.activeSum*row.activeCount) / inactiveCount
		}
		gain := maxRelativeChangeRatio * maxRelativeChangeRatio * row.scale / squaredGlobalNorm
		// Global values of zero say nothing about units, so the second term of their row repeats the first.
		isSpread := isFinite(gain)
		meanSquare := row.scale / float64(buffer.columnCount)
		floorVariance := row.limitVariance(tensor.floor * tensor.floor)
		if row.scale+squaredGlobalNorm == 0 && buffer.mayBePaddingRow(tensor, rowIndex) {
			floorVariance = 0
		}
		for index, difference := range getRow(buffer.block, buffer.differences, rowIndex) {
			column := &buffer.columns[index]
			square := float64(difference * difference)
			spread := square
			if tensor.isSecondTermOmitted {
				spread = 0
			} else if isSpread {
				columnFactor := column.scale * columnGain
				// Weights around zero, unlike a statistic with an offset, tolerate noise in proportion to their values.
				if math.Abs(column.globalSum) < column.globalMagnitude/2 {
					columnFactor = (float64(columnFactor) + 1) / 2
				}
				global := deviations[index]
				spread = min(meanSquare*columnFactor, gain*global*global*min(1, columnFactor))
			}
			if weightScale > 0 && isFinite(weightGain) {
				magnitude := min(math.Abs(deviations[index]), weightScale)
				spread = max(spread, weightGain*magnitude*magnitude)
			}
			deviation := noiseRatio * math.Sqrt(square+spread)
			if tensor.minTrained >= 0 {
				deviation = min(deviation, maxUnbiasedDeviation*trained[index])
			}
			isPadding := difference == 0 && trained[index] == 0 && tensor.mayBeScalarPadding(buffer.start+index)
			elementIndex := buffer.start + rowIndex*buffer.rowLength + index
			if buffer.isInactive[rowIndex*buffer.columnCount+index] && !isPadding &&
				!tensor.isFittedAmongDecayed(elementIndex, difference, trained[index]) {
				maxVariance := tensor.computeMaxFloorVariance(elementIndex)
				// An active column gives the unit of a class's row, but a short signed row may be that of a feature.
				if column.activeCount == 0 || tensor.minTrained < 0 && buffer.rowLength < minClassRowLength {
					// The weights of the line bound its unit, however few lines are inactive.
					lineMagnitude := rowMagnitude
					if column.activeCount == 0 {
						lineMagnitude = column.globalMagnitude / float64(buffer.rowCount)
					}
					unitFloor := max(tensor.unknownUnitFloor, min(weightScale, lineMagnitude))
					maxVariance = min(maxVariance, unitFloor*unitFloor)
				}
				reflectedFloor := buffer.limitReflectedFloor(tensor.reflectedFloor, &row, column)
				if difference == 0 {
					reflectedFloor = max(reflectedFloor, rowFloor)
				}
				floorVariances[index] = min(noiseRatio*noiseRatio*min(column.limitVariance(floorVariance), maxVariance),
					tensor.computeNonNegativeFloorVariance(noiseRatio, deviation, trained[index], reflectedFloor))
				deviation = math.Sqrt(float64(deviation*deviation) + float64(floorVariances[index]))
			}
			deviations[index] = deviation
		}
	}
	return buffer.deviations
}

// writeBlock writes the clipped differences of block with their noise to destination, which is the whole update.
func (update *update) writeBlock(destination []int32, block block, scale float64, source *noiseSource) {
	getDestination := func(row int) []int32 {
		return destination[block.updateOffset+block.start+row*block.rowLength:][:block.columnCount]
	}
	tensor := &update.tensors[block.tensorIndex]
	if tensor.squaredNorm == 0 {
		// A frozen tensor stays bit-identical.
		for row := range block.rowCount {
			clear(getDestination(row))
		}
		return
	}
	tensor.visitBlock(block, func(buffer *blockBuffer) {
		update.drawBlockIntegers(buffer, scale, source)
		for row := range block.rowCount {
			copy(getDestination(row), getRow(block, buffer.integers, row))
		}
	})
}

// prepareNoise draws all that several elements of the block share.
func (buffer *blockBuffer) prepareNoise(tensor *tensorUpdate, noiseRatio float64, source *noiseSource) {
	buffer.swapSteps(tensor, source)
	buffer.computeDeviations(tensor, noiseRatio)
	buffer.offsets = buffer.offsets[:0]
	buffer.drawCommonNoise(tensor, noiseRatio, source)
	buffer.drawDecoys(tensor, source)
	if tensor.minTrained >= 0 {
		buffer.computeSumFactors()
	}
}

// drawNoise fills a tile with the noise of the block's elements from start on. A tensor without negative values keeps
// none. Whatever its name, it may hold variances or counts, which a negative value would turn into NaN.
func (buffer *blockBuffer) drawNoise(noise []float64, start int, tensor *tensorUpdate, source *noiseSource) {
	if tensor.whitening == nil {
		buffer.drawNormalNoise(noise, start, source)
		if tensor.minTrained >= 0 {
			buffer.keepNonNegative(noise, start)
		}
		return
	}
	for index, trained := range buffer.trained[start:][:len(noise)] {
		noise[index] = tensor.whitenedNoise[buffer.getElementIndex(start+index)]
		if tensor.minTrained >= 0 && trained+noise[index] < 0 {
			noise[index] = -noise[index] - float64(2*trained)
		}
	}
}

// drawBlockIntegers sets buffer.integers.
func (update *update) drawBlockIntegers(buffer *blockBuffer, scale float64, source *noiseSource) {
	tensor := &update.tensors[buffer.tensorIndex]
	factor := scale * tensor.factor / tensor.limit
	// meanUnit is the change of the roster's mean for one integer unit.
	meanUnit := tensor.limit / scale * float64(update.weight.SampleCount) / float64(update.weight.TotalSampleCount)
	if tensor.whitening == nil {
		buffer.prepareNoise(tensor, update.encoding.NoiseRatio, source)
	}
	buffer.integers = resizeSlice(buffer.integers, len(buffer.differences))
	var noiseBuffer tile
	for start := 0; start < len(buffer.integers); start += tileLength {
		end := min(start+tileLength, len(buffer.integers))
		differences := buffer.differences[start:end]
		trained := buffer.trained[start:end]
		integers := buffer.integers[start:end]
		noise := noiseBuffer[:end-start]
		buffer.drawNoise(noise, start, tensor, source)
		if tensor.elementLimits.areUnequal() {
			tensor.elementLimits.scaleToTensorLimit(differences, noise, trained)
		}
		words := source.drawWords(len(differences))
		roundSums(integers, differences, noise, words, factor)
		if tensor.minTrained >= 0 {
			// Noise can take a large trained value to within one unit of zero, so the test needs the noisy value.
			for index, value := range noise {
				differences[index] += value
				trained[index] += value
				noise[index] = 0
			}
			// Rounding a fall by at most the global value adds a variance of at most that value times meanUnit.
			truncateNearZero(integers, differences, noise, trained, words, factor,
				roundingDeviationCount*roundingDeviationCount*meanUnit)
		}
	}
}

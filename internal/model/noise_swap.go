package model

import (
	"math"
	"slices"
)

// The only patient of a class shifts some cells of that class's line by a step, which can be far above the floor and
// the scale of the crossing lines. Whatever the table holds, the differences of that line then form two clusters.
// Randomized response hides which cells those are: it moves some of the steps to other cells of the line
// (journal/bug-noise-missed-steps.md).

const (
	// swapProbability is the probability that a step moves to another cell.
	swapProbability   = 0.25
	minStepLineLength = 16
	minStepCount      = 2
	// The spread term hides steps in more than maxStepShare of a line.
	maxStepShare = 0.45
	// The squared residuals of one sign exceed the others by minNetShare of all, unlike those of sparse gradients.
	minNetShare = 0.4
	// The mean step is at least minStepRatio times the root mean square of the line's other residuals.
	minStepRatio = 5
	// Larger units explain the steps if the other lines have maxUnitShare of their squared differences at the same
	// positions, or if the squared steps are below minExcessRatio times what those shares predict from the line's
	// other residuals. Both tests need minCrossingCellCount cells of those lines.
	minExcessRatio       = 16
	maxUnitShare         = 0.6
	minCrossingCellCount = 4
	// The share of a target is 0, or at least minTargetShareRatio times the lower quartile of the shares of the steps.
	// Any other cell may have a smaller unit.
	minTargetShareRatio = 1.0 / 16
	// If most lines have steps, the table is sparse, and swaps would add to the bias of its floor. A line then needs
	// steps above maxFlooredStepRatio typical differences, or minNewLineRatio times the block's squared relative
	// change.
	maxFlooredStepRatio = 2
	minNewLineRatio     = 4
	// A step moves over at most maxSwapDistance targets, which spares the cumulative sums of a histogram.
	maxSwapDistance = 8
	// The windows of a vector have at least minWindowLength elements, and targets of up to maxTargetValueRatio steps.
	minWindowLength     = 64
	maxTargetValueRatio = 2
	// The center of a line is the median of centerSampleCount differences.
	centerSampleCount       = 15
	thresholdIterationCount = 4
)

// lineSteps describes a line with steps. A residual is a difference less center, and a step one with sign
// whose magnitude exceeds threshold.
type lineSteps struct {
	center, sign, threshold float64
	// sources are the block's indexes of the steps, and targets those of the cells to which a step may move.
	sources, targets []int
	// isOutlier is set if the floor of a sparse table does not suit the line.
	isOutlier bool
}

// findSteps returns the rows whose steps need swaps, or else such columns.
func (buffer *blockBuffer) findSteps(tensor *tensorUpdate) []lineSteps {
	if tensor.typicalDifference == 0 || tensor.minTrained < 0 && len(tensor.Shape) > 3 {
		return nil
	}
	if buffer.rowCount == 1 {
		return buffer.findWindowSteps(tensor)
	}
	for _, layout := range buffer.listLineLayouts() {
		if lines := buffer.findLayoutSteps(tensor, layout); len(lines) > 0 {
			return lines
		}
	}
	return nil
}

func (buffer *blockBuffer) findLayoutSteps(tensor *tensorUpdate, layout lineLayout) (lines []lineSteps) {
	if layout.length < minStepLineLength || layout.lineCount == 1 {
		return nil
	}
	var shareSums, squaredGlobalNorms []float64
	var minNewChange float64
	differences := make([]float64, layout.length)
	otherShares := make([]float64, layout.length)
	for lineIndex := range layout.lineCount {
		layout.loadLine(differences, buffer.differences, lineIndex)
		line := clusterDifferences(differences)
		if !tensor.canSwap(line) {
			continue
		}
		if shareSums == nil {
			shareSums, squaredGlobalNorms = buffer.sumLineShares(layout)
			minNewChange = minNewLineRatio * sumFloatSquares(buffer.differences) / sumValues(squaredGlobalNorms)
		}
		copy(otherShares, shareSums)
		addShares(otherShares, differences, -1)
		line.selectCells(layout, lineIndex, differences, otherShares)
		line.targets = slices.DeleteFunc(line.targets, func(index int) bool {
			return buffer.trained[index] == 0 && buffer.mayBePaddingRow(tensor, index/buffer.columnCount)
		})
		line.isOutlier = 2*line.threshold > maxFlooredStepRatio*tensor.typicalDifference ||
			sumFloatSquares(differences)/squaredGlobalNorms[lineIndex] > minNewChange
		lines = append(lines, line)
	}
	return selectSwappedLines(lines, layout.lineCount)
}

// findWindowSteps takes the windows of a non-negative vector for the classes of a flattened table. Their positions do
// not correspond, so only the global values show units. A step must be comparable to the value of its target.
func (buffer *blockBuffer) findWindowSteps(tensor *tensorUpdate) (lines []lineSteps) {
	if tensor.minTrained < 0 || tensor.isStatistic || tensor.inactivity.nonzeroShare == 0 {
		return nil
	}
	windowCount := buffer.columnCount / minWindowLength
	for window := range windowCount {
		start := window * buffer.columnCount / windowCount
		differences := buffer.differences[start : (window+1)*buffer.columnCount/windowCount]
		line := clusterDifferences(differences)
		if !tensor.canSwap(line) {
			continue
		}
		globals := slices.Clone(differences)
		subtractFrom(globals, buffer.trained[start:])
		shares := make([]float64, len(globals))
		addShares(shares, globals, 1)
		// The values are a single crossing line.
		line.selectCells(lineLayout{lineCount: 2, lineStride: start, stride: 1}, 1, differences, shares)
		line.targets = slices.DeleteFunc(line.targets, func(index int) bool {
			return globals[index-start] > maxTargetValueRatio*2*line.threshold
		})
		line.isOutlier = 2*line.threshold > maxFlooredStepRatio*tensor.typicalDifference
		lines = append(lines, line)
	}
	return selectSwappedLines(lines, windowCount)
}

// canSwap reports whether line has steps that cannot exceed the limit of a target.
func (tensor *tensorUpdate) canSwap(line lineSteps) bool {
	return line.threshold > 0 && (!tensor.elementLimits.areUnequal() || 2*line.threshold <= minElementLimit)
}

// selectSwappedLines takes those of lineCount lines that have steps.
func selectSwappedLines(lines []lineSteps, lineCount int) []lineSteps {
	isSparse := 2*len(lines) > lineCount
	return slices.DeleteFunc(lines, func(line lineSteps) bool {
		return len(line.targets) == 0 || isSparse && !line.isOutlier
	})
}

// sumLineShares returns, for each position, the sum over the lines of its share in their squared differences. It also
// returns the squared norm of each line's global values.
func (buffer *blockBuffer) sumLineShares(layout lineLayout) (shareSums, squaredGlobalNorms []float64) {
	shareSums = make([]float64, layout.length)
	differences := make([]float64, layout.length)
	trained := make([]float64, layout.length)
	for lineIndex := range layout.lineCount {
		layout.loadLine(differences, buffer.differences, lineIndex)
		layout.loadLine(trained, buffer.trained, lineIndex)
		addShares(shareSums, differences, 1)
		subtractFrom(differences, trained)
		squaredGlobalNorms = append(squaredGlobalNorms, sumFloatSquares(differences))
	}
	return shareSums, squaredGlobalNorms
}

// addShares adds sign times the share of each of differences in their squared norm to shareSums.
func addShares(shareSums, differences []float64, sign float64) {
	if factor := sign / sumFloatSquares(differences); isFinite(factor) {
		for position, difference := range differences {
			shareSums[position] += float64(difference * difference * factor)
		}
	}
}

// clusterDifferences splits the residuals on their heavier side by 2-means, with one mean fixed at 0. The threshold of
// the result is half of the mean step, or 0 unless the two clusters are well separated.
func clusterDifferences(differences []float64) lineSteps {
	var sample [centerSampleCount]float64
	for index := range sample {
		sample[index] = differences[uint64(index)*decaySampleStride%uint64(len(differences))]
	}
	line := lineSteps{center: findMedian(sample[:])}
	var squaredSum, signedSquaredSum float64
	for _, difference := range differences {
		residual := difference - line.center
		squaredSum += float64(residual * residual)
		signedSquaredSum += float64(residual * math.Abs(residual))
	}
	if math.Abs(signedSquaredSum) < minNetShare*squaredSum {
		return lineSteps{}
	}
	line.sign = math.Copysign(1, signedSquaredSum)
	line.threshold = math.Sqrt(squaredSum / float64(len(differences)))
	var stepCount, nearCount int
	var squaredRest float64
	for range thresholdIterationCount {
		stepSum := 0.0
		stepCount = 0
		nearCount = 0
		squaredRest = 0
		for _, difference := range differences {
			distance := float64((difference - line.center) * line.sign)
			if distance > line.threshold {
				stepSum += distance
				stepCount++
				continue
			}
			squaredRest += float64(distance * distance)
			if distance > line.threshold/2 {
				nearCount++
			}
		}
		if stepCount < minStepCount {
			return lineSteps{}
		}
		line.threshold = stepSum / float64(stepCount) / 2
	}
	rest := math.Sqrt(squaredRest / float64(len(differences)-stepCount))
	if float64(stepCount) > maxStepShare*float64(len(differences)) || nearCount > stepCount/2 ||
		minStepRatio*rest > 2*line.threshold {
		return lineSteps{}
	}
	return line
}

func (line *lineSteps) isStep(difference float64) bool {
	return (difference-line.center)*line.sign > line.threshold
}

// selectCells sets the sources and the targets of the line at lineIndex. There is no target if units can explain the
// steps, given the summed shares of the other lines.
func (line *lineSteps) selectCells(layout lineLayout, lineIndex int, differences, otherShares []float64) {
	var stepShares []float64
	var squaredSteps, squaredRest, restShare float64
	for position, difference := range differences {
		residual := difference - line.center
		if line.isStep(difference) {
			line.sources = append(line.sources, layout.getIndex(lineIndex, position))
			stepShares = append(stepShares, otherShares[position])
			squaredSteps += float64(residual * residual)
		} else {
			squaredRest += float64(residual * residual)
			restShare += otherShares[position]
		}
	}
	stepShare := sumValues(stepShares)
	hasLargeUnits := stepShare > 0 && (stepShare > maxUnitShare*(stepShare+restShare) ||
		squaredSteps*restShare < minExcessRatio*squaredRest*stepShare)
	if hasLargeUnits || len(stepShares)*(layout.lineCount-1) < minCrossingCellCount {
		return
	}
	slices.Sort(stepShares)
	minShare := minTargetShareRatio * stepShares[len(stepShares)/4]
	for position, difference := range differences {
		share := otherShares[position]
		if !line.isStep(difference) && (share >= minShare || share == 0) {
			line.targets = append(line.targets, layout.getIndex(lineIndex, position))
		}
	}
}

// findNearTargets returns the range of targets to which the step at sourceIndex may move.
func (line *lineSteps) findNearTargets(sourceIndex int) (first, end int) {
	position, _ := slices.BinarySearch(line.targets, sourceIndex)
	return max(0, position-maxSwapDistance), min(len(line.targets), position+maxSwapDistance)
}

// swapSteps moves each step with swapProbability to a random target of its own. It precedes computeDeviations, so a
// moved step gets the same noise as a real one. The sum of each line stays the same.
func (buffer *blockBuffer) swapSteps(tensor *tensorUpdate, source *noiseSource) {
	for _, line := range buffer.findSteps(tensor) {
		for _, sourceIndex := range line.sources {
			words := source.drawWords(2)
			if words[0] >= swapProbability*(1<<32) || len(line.targets) == 0 {
				continue
			}
			first, end := line.findNearTargets(sourceIndex)
			choice := first + int(words[1]%uint32(end-first))
			targetIndex := line.targets[choice]
			line.targets = slices.Delete(line.targets, choice, choice+1)
			step := buffer.differences[sourceIndex] - line.center
			if tensor.minTrained >= 0 {
				step = clampValue(step, -buffer.trained[targetIndex], buffer.trained[sourceIndex])
			}
			buffer.differences[sourceIndex] -= step
			buffer.trained[sourceIndex] -= step
			buffer.differences[targetIndex] += step
			buffer.trained[targetIndex] += step
		}
	}
}

// computeSwapVariances returns about the mean square that swapSteps adds to the noise of each cell, or nil without
// steps. A moved step is later multiplied by its sum factor, and one that stays already has that error.
func (buffer *blockBuffer) computeSwapVariances(tensor *tensorUpdate) (variances []float64) {
	for _, line := range buffer.findSteps(tensor) {
		if variances == nil {
			variances = make([]float64, len(buffer.differences))
		}
		for _, sourceIndex := range line.sources {
			step := buffer.differences[sourceIndex] - line.center
			sumFactor := 1.0
			if tensor.minTrained >= 0 {
				sumFactor = buffer.sumFactors[sourceIndex]
			}
			variance := swapProbability * step * step * sumFactor
			variances[sourceIndex] = variance * (2 - sumFactor)
			first, end := line.findNearTargets(sourceIndex)
			for _, targetIndex := range line.targets[first:end] {
				variances[targetIndex] += variance * sumFactor / float64(end-first)
			}
		}
	}
	return variances
}

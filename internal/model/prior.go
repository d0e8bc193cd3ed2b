package model

import (
	"math"
	"slices"
)

// A count of zero is inactive, also if the trainer adds a prior that differs by cell. A small value alone may mean a
// small unit, so the other values must show that they are counts (journal/bug-noise-missed-priors.md).

const (
	// Counts score 1 for each value with a prior as its fraction, and -fractionMissWeight for each other. Uniform
	// fractions reach minFractionScore with a probability below 10⁻⁴.
	minFractionScore   = 16
	fractionMissWeight = 4
	// maxPrior is the limit of such a fraction. From maxScoredCount on, an F32 may round it to 0.
	maxPrior       = 0.5
	maxScoredCount = 1 << 8
	// minEmptyCellCount counts must be zero.
	minEmptyCellCount = 16
	// A line's baseline occurs minBaselineCount times, or in all of its cells.
	minBaselineCount = 4
	// minMixedCellCount empty cells share a line with a count.
	minMixedCellCount = 4
	// A scaled count is at least minQuantumRatio times each prior, and minQuantumCount of the counts are 1 or 2.
	minQuantumRatio = 16
	minQuantumCount = 4
	// maxQuantumSearchCount passes over the values search for that gap.
	maxQuantumSearchCount = 5
)

// markPriors sets isInactive for the counts of zero among the block's trained values or differences.
func (buffer *blockBuffer) markPriors() {
	for _, values := range [][]float64{buffer.trained, buffer.differences} {
		if slices.Min(values) < 0 {
			continue
		}
		columnMaxima := make([]float64, buffer.columnCount)
		for row := range slices.Chunk(values, buffer.columnCount) {
			for column, value := range row {
				columnMaxima[column] = max(columnMaxima[column], value)
			}
		}
		if areCountsWithPriors(values) && (buffer.rowCount == 1 || hasMixedLines(values, columnMaxima)) {
			markValuesBelow(buffer.isInactive, values, 1)
			continue
		}
		markValuesBelow(buffer.isInactive, values, findQuantum(values, columnMaxima))
		// Each row of frequencies has its own divisor.
		for rowIndex := range buffer.rowCount {
			row := getRow(buffer.block, values, rowIndex)
			markValuesBelow(getRow(buffer.block, buffer.isInactive, rowIndex), row, findQuantum(row, columnMaxima))
		}
	}
}

// markLineBaselines sets isInactive for the repeated minimum of each row and column. Measurements do not tie, so that
// is the value of a count of zero after any smoothing, scaling or logarithm that is common to the line.
func (buffer *blockBuffer) markLineBaselines() {
	var indexes []int
	for _, layout := range buffer.listLineLayouts() {
		values := make([]float64, layout.length)
		for lineIndex := range layout.lineCount {
			layout.loadLine(values, buffer.trained, lineIndex)
			minimum := slices.Min(values)
			start := len(indexes)
			for position, value := range values {
				if value == minimum {
					indexes = append(indexes, layout.getIndex(lineIndex, position))
				}
			}
			if len(indexes)-start < max(2, min(layout.length, minBaselineCount)) {
				indexes = indexes[:start]
			}
		}
	}
	if len(indexes) >= minEmptyCellCount {
		for _, index := range indexes {
			buffer.isInactive[index] = true
		}
	}
}

func markValuesBelow(isMarked []bool, values []float64, limit float64) {
	for index, value := range values {
		isMarked[index] = isMarked[index] || value < limit
	}
}

// areCountsWithPriors reports whether values are slightly above integers. Exact integers, such as the maxima of raw
// features, have no prior.
func areCountsWithPriors(values []float64) bool {
	var score, emptyCount int
	for _, value := range values {
		switch fraction := value - math.Floor(value); {
		case value < maxPrior:
			emptyCount++
		case fraction >= maxPrior, fraction == 0 && value < maxScoredCount:
			score -= fractionMissWeight
		case fraction > 0:
			score++
		}
	}
	return score >= minFractionScore && emptyCount >= minEmptyCellCount
}

// hasMixedLines reports whether enough empty cells share their row with a count, and enough their column. In class
// means, a feature is on the same side of that gap in all classes.
func hasMixedLines(values, columnMaxima []float64) bool {
	var rowMixedCount, columnMixedCount int
	for row := range slices.Chunk(values, len(columnMaxima)) {
		rowMaximum := slices.Max(row)
		for column, value := range row {
			if value < maxPrior && rowMaximum >= 1 {
				rowMixedCount++
			}
			if value < maxPrior && columnMaxima[column] >= 1 {
				columnMixedCount++
			}
		}
	}
	return min(rowMixedCount, columnMixedCount) >= minMixedCellCount
}

// findQuantum returns the value of one observation if the whole rows in values are scaled counts plus priors, and
// otherwise 0. That is the value above the highest gap.
func findQuantum(values, columnMaxima []float64) float64 {
	quantum := slices.Max(values)
	for range maxQuantumSearchCount {
		next := quantum
		largestPrior := 0.0
		for _, value := range values {
			if value*minQuantumRatio > quantum {
				next = min(next, value)
			} else {
				largestPrior = max(largestPrior, value)
			}
		}
		if next < quantum {
			quantum = next
			continue
		}
		if areMultiples(values, quantum, largestPrior) && hasEmptyCells(values, columnMaxima, largestPrior) {
			return quantum
		}
		break
	}
	return 0
}

// areMultiples reports whether enough values are 1 or 2 times quantum, within twice largestPrior, and none is between.
func areMultiples(values []float64, quantum, largestPrior float64) bool {
	multipleCount := 0
	for _, value := range values {
		if value < quantum || value > 2.5*quantum {
			continue
		}
		if min(value-quantum, math.Abs(value-2*quantum)) > 2*largestPrior {
			return false
		}
		multipleCount++
	}
	return multipleCount >= minQuantumCount
}

// hasEmptyCells reports whether enough values are at most largestPrior although their row and their column have a
// larger one. The unit of neither line explains such a value.
func hasEmptyCells(values, columnMaxima []float64, largestPrior float64) bool {
	emptyCount := 0
	for row := range slices.Chunk(values, len(columnMaxima)) {
		rowMaximum := slices.Max(row)
		for column, value := range row {
			if value <= largestPrior && min(rowMaximum, columnMaxima[column]) > 2*largestPrior {
				emptyCount++
			}
		}
	}
	return emptyCount >= minEmptyCellCount
}

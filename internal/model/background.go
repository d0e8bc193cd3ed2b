package model

import (
	"math"
	"slices"
)

// A gradient can give elements without data a small nonzero background, as it does the weights of centered indicators.
// Those elements are inactive too. Smallness alone may mean a small unit, but the signs of such differences are
// independent, so a sign test on the smallest differences finds a background (journal/bug-noise-missed-backgrounds.md).

const (
	// A background scores 1 for each value of its sign, and -opposedSignWeight for each other. Independent signs reach
	// minBackgroundScore with a probability of about 10⁻⁴.
	minBackgroundScore = 16
	opposedSignWeight  = 3
	// The score must also be minBackgroundShare of the length of the row or column.
	minBackgroundShare = 1.0 / 16
	// backgroundExponentCount exponents below half of the line's root mean square are distinguished.
	backgroundExponentCount = 32
	// More than minOpposedShare of the larger differences have the other sign, unlike those of a lagging statistic.
	minOpposedShare = 1.0 / 16
	// A residual of the other sign has a small unit from minUnitDistance exponents below that half on. Features of one
	// kind are usually adjacent, so no element within unitRadius of it is background.
	minUnitDistance = 3
	unitRadius      = 6
	// maxSlopeError is the share of a difference that an error of fitSlope can leave as its residual.
	maxSlopeError = 1.0 / 8
	// A slope counts if it lowers the median magnitude of the differences to maxResidualShare.
	maxResidualShare = 0.75
)

// signHistogram counts values by their sign bit, and by the distance of their exponent below a maximum.
type signHistogram [2][backgroundExponentCount + 1]int

// findBackground returns the sign bit and the least distance of the background with the best score, or the distance 0
// if none reaches minScore.
func (histogram *signHistogram) findBackground(minScore int) (signBit, minDistance int) {
	for candidateBit := range histogram {
		common, opposed := histogram[candidateBit][:], histogram[1-candidateBit][:]
		score := 0
		for distance := backgroundExponentCount; distance > 0; distance-- {
			score += common[distance] - opposedSignWeight*opposed[distance]
			if score < minScore {
				continue
			}
			opposedCount := sumValues(opposed[:distance])
			if float64(opposedCount) > minOpposedShare*float64(sumValues(common[:distance])+opposedCount) {
				signBit = candidateBit
				minDistance = distance
				minScore = score + 1
			}
		}
	}
	return signBit, minDistance
}

func sumValues[Value int | float64](values []Value) (sum Value) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// markBackgrounds applies markBackground to each row and column of the block.
func (buffer *blockBuffer) markBackgrounds(slope float64) {
	for row := range buffer.rowCount {
		buffer.markBackground(slope, row*buffer.columnCount, 1, buffer.columnCount)
	}
	for column := range buffer.columnCount {
		buffer.markBackground(slope, column, buffer.columnCount, buffer.rowCount)
	}
}

// markBackground sets isInactive for the background of a line. It first subtracts slope times the global values.
func (buffer *blockBuffer) markBackground(slope float64, start, stride, length int) {
	if length <= minBackgroundScore {
		return
	}
	buffer.residuals = resizeSlice(buffer.residuals, length)
	for position := range buffer.residuals {
		difference := buffer.differences[start+position*stride]
		buffer.residuals[position] = difference - float64(slope*(buffer.trained[start+position*stride]-difference))
	}
	maxExponent := getExponent(math.Sqrt(sumFloatSquares(buffer.residuals)/float64(length))) - 1
	getDistance := func(residual float64) int {
		return min(max(0, maxExponent-getExponent(residual)), backgroundExponentCount)
	}
	var histogram signHistogram
	for position, residual := range buffer.residuals {
		if !buffer.isInactive[start+position*stride] {
			histogram[getSignBit(residual)][getDistance(residual)]++
		}
	}
	signBit, minDistance := histogram.findBackground(max(minBackgroundScore, int(minBackgroundShare*float64(length))))
	if minDistance == 0 {
		return
	}
	isNearSmallUnit := make([]bool, length)
	for position, residual := range buffer.residuals {
		index := start + position*stride
		if getSignBit(residual) == signBit || getDistance(residual) < minUnitDistance || buffer.isInactive[index] ||
			math.Abs(residual) <= maxSlopeError*math.Abs(buffer.differences[index]) {
			continue
		}
		for neighbor := max(0, position-unitRadius); neighbor <= min(length-1, position+unitRadius); neighbor++ {
			isNearSmallUnit[neighbor] = true
		}
	}
	for position, residual := range buffer.residuals {
		if getSignBit(residual) == signBit && getDistance(residual) >= minDistance && !isNearSmallUnit[position] {
			buffer.isInactive[start+position*stride] = true
		}
	}
}

// getExponent returns the biased exponent of value.
func getExponent(value float64) int { return int(math.Float64bits(value) & exponentMask >> 52) }

func getSignBit(value float64) int { return int(math.Float64bits(value) >> 63) }

// fitSlope returns the factor of globals that a weight decay adds to differences, or 0 if none explains much of them.
// It is the median slope between two elements, from which a background cancels.
func fitSlope(globals, differences []float64) float64 {
	var slopes, magnitudes, residuals []float64
	for index := 1; index < len(globals); index++ {
		slope := (differences[index] - differences[index-1]) / (globals[index] - globals[index-1])
		if isFinite(slope) {
			slopes = append(slopes, slope)
		}
	}
	if slopes == nil {
		return 0
	}
	slope := findMedian(slopes)
	for index, difference := range differences {
		magnitudes = append(magnitudes, math.Abs(difference))
		residuals = append(residuals, math.Abs(difference-float64(slope*globals[index])))
	}
	if findMedian(residuals) > maxResidualShare*findMedian(magnitudes) {
		return 0
	}
	return slope
}

// findMedian sorts values, which must not be empty.
func findMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

package model

import "math"

const (
	// maxUnbiasedDeviation is the largest ratio of a deviation to the trained value at which boundNoise is symmetric.
	// Beyond it, symmetric noise would gather at its two bounds, and repeated updates would show their midpoint.
	maxUnbiasedDeviation = 0.6875
	// minSumFactor leaves a floor in a block of zeros.
	minSumFactor = 0.625
	// From minOwnSumCount active elements on, a line keeps its own sum.
	minOwnSumCount = 8
	// The trapezoid rule integrates over a standard normal value with this range and step.
	quadratureRange = 4.0
	quadratureStep  = 0.5
)

// boundNoise maps normal noise with deviation to noise that keeps the non-negative value trained non-negative. No two
// draws on one side of -trained give the same result, so the distribution is continuous.
func boundNoise(noise, deviation, trained float64) float64 {
	if trained == 0 || deviation > maxUnbiasedDeviation*trained {
		return math.Abs(trained+noise) - trained
	}
	square := (noise / trained) * (noise / trained)
	return noise / math.Sqrt(math.Sqrt(1+float64(square*square)))
}

// computeSumFactor returns the factor on a block's noisy values that removes the bias of boundNoise from their sum.
func computeSumFactor(deviations, differences, trained []float64) float64 {
	var sum, bias float64
	for index, value := range trained {
		sum += min(value, math.Abs(differences[index]))
		if deviation := deviations[index]; deviation > maxUnbiasedDeviation*value {
			ratio := value / deviation / math.Sqrt2
			bias += float64(deviation*math.Sqrt2/math.SqrtPi*math.Exp(-ratio*ratio)) - float64(value*math.Erfc(ratio))
		}
	}
	if bias == 0 {
		return 1
	}
	return max(minSumFactor, sum/(sum+bias))
}

// limitSumFactor applies sumFactor only to the part of trained that has changed, so a large constant absorbs no bias.
func limitSumFactor(sumFactor, difference, trained float64) float64 {
	if math.Abs(difference) >= trained {
		return sumFactor
	}
	return 1 - (1-sumFactor)*math.Abs(difference)/trained
}

// scaleNoisyValue returns the noise that multiplies the sum of trained and noise by sumFactor.
func scaleNoisyValue(noise, trained, sumFactor float64) float64 {
	return float64(sumFactor*noise) - float64((1-sumFactor)*trained)
}

// computeSumFactors sets the factor on each noisy value. A long line with enough data keeps its own sum, because it may
// count something else than the others, as deaths beside patients at risk do. It follows computeDeviations.
func (buffer *blockBuffer) computeSumFactors() {
	blockFactor := computeSumFactor(buffer.deviations, buffer.differences, buffer.trained)
	buffer.sumFactors = resizeSlice(buffer.sumFactors, len(buffer.deviations))
	layout := buffer.getLongLineLayout()
	deviations := make([]float64, layout.length)
	differences := make([]float64, layout.length)
	trained := make([]float64, layout.length)
	for lineIndex, line := range buffer.getLongLines() {
		layout.loadLine(deviations, buffer.deviations, lineIndex)
		layout.loadLine(differences, buffer.differences, lineIndex)
		layout.loadLine(trained, buffer.trained, lineIndex)
		factor := blockFactor
		if line.activeCount >= minOwnSumCount {
			factor = computeSumFactor(deviations, differences, trained)
		}
		for position, value := range trained {
			index := layout.getIndex(lineIndex, position)
			buffer.sumFactors[index] = limitSumFactor(factor, differences[position], value)
		}
	}
}

// getLongLines returns the summaries of the lines of getLongLineLayout.
func (buffer *blockBuffer) getLongLines() []lineSummary {
	if buffer.rowCount > buffer.columnCount {
		return buffer.columns
	}
	return buffer.rows
}

// limitReflectedFloor lowers floor to what the active differences of the element's long line allow, if that line keeps
// its own sum.
func (buffer *blockBuffer) limitReflectedFloor(floor float64, row, column *lineSummary) float64 {
	line := row
	if buffer.rowCount > buffer.columnCount {
		line = column
	}
	if line.activeCount < minOwnSumCount {
		return floor
	}
	inactiveCount := float64(max(buffer.rowCount, buffer.columnCount)) - line.activeCount
	lineFloor := maxReflectedMass * math.Sqrt(line.activeSum*line.activeCount) / inactiveCount
	// A line that differs from the others only by chance keeps their floor.
	if lineFloor < floor/2 {
		return lineFloor
	}
	return floor
}

// keepNonNegative applies boundNoise and the sum factors to a tile of normal noise on the elements from start on.
func (buffer *blockBuffer) keepNonNegative(noise []float64, start int) {
	for index, trained := range buffer.trained[start:][:len(noise)] {
		bounded := boundNoise(noise[index], buffer.deviations[start+index], trained)
		noise[index] = scaleNoisyValue(bounded, trained, buffer.sumFactors[start+index])
	}
}

// computeBoundedDeviation returns the root mean square of one element of keepNonNegative.
func computeBoundedDeviation(deviation, trained, sumFactor float64) float64 {
	var sum, totalDensity float64
	for normal := -quadratureRange; normal <= quadratureRange; normal += quadratureStep {
		density := math.Exp(-normal * normal / 2)
		noise := scaleNoisyValue(boundNoise(float64(normal*deviation), deviation, trained), trained, sumFactor)
		sum += float64(density * noise * noise)
		totalDensity += density
	}
	return math.Sqrt(sum / totalDensity)
}

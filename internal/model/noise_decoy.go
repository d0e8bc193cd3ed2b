package model

import "math"

// An even floor cannot hide a row of an embedding, because the row's norm averages the noise of its elements. So part
// of the floor's variance goes to decoys: random inactive rows and columns, which get the size and the direction of
// active ones.

const (
	// decoyShare is the decoys' part of the variance on inactive rows and columns.
	decoyShare = 0.5
	// decoyVarianceRatio is a decoy's mean variance at a noise ratio of 1, relative to a squared typical difference. At
	// the default ratio, a decoy then equals such a difference with its noise.
	decoyVarianceRatio = 6
	// directedShare is the part of that variance which follows an active line, as the difference of a real one does.
	directedShare = 2.0 / 3
	// activeSampleStride is the distance between the active elements whose lines decoys can follow.
	activeSampleStride = 61
)

// computeDecoyProbability takes the ratio of a tensor's floor to its typical difference.
func computeDecoyProbability(floorRatio float64) float64 {
	return decoyShare * floorRatio * floorRatio / decoyVarianceRatio
}

// drawDecoys multiplies the floor's variance in each row and column without an active element by a random factor with
// mean 1. It follows computeDeviations.
func (buffer *blockBuffer) drawDecoys(tensor *tensorUpdate, source *noiseSource) {
	if tensor.decoyProbability == 0 {
		return
	}
	source.drawDecoyFactors(buffer.rows, tensor.decoyProbability)
	source.drawDecoyFactors(buffer.columns, tensor.decoyProbability)
	if tensor.minTrained < 0 {
		buffer.drawDecoyDirections(tensor, source)
	}
	for rowIndex, row := range buffer.rows {
		deviations := getRow(buffer.block, buffer.deviations, rowIndex)
		floorVariances := getRow(buffer.block, buffer.floorVariances, rowIndex)
		for index, deviation := range deviations {
			column := &buffer.columns[index]
			factor := row.decoyFactor + column.decoyFactor
			if factor == 0 {
				continue
			}
			factor /= countInactiveLines(&row, column)
			change := float64((float64(factor) - 1) * floorVariances[index])
			deviations[index] = math.Sqrt(float64(deviation*deviation) + change)
		}
	}
}

// countInactiveLines returns how many of an element's two lines share its floor, given that one has no active element.
func countInactiveLines(row, column *lineSummary) float64 {
	if row.activeCount+column.activeCount == 0 {
		return 2
	}
	return 1
}

// drawDecoyDirections moves part of each decoy's variance to buffer.offsets, as a multiple of a random active line.
// Gradients lie in a small public subspace, so a projection would remove independent noise.
func (buffer *blockBuffer) drawDecoyDirections(tensor *tensorUpdate, source *noiseSource) {
	buffer.extendOffsets()
	var direction []float64
	for axis, lines := range [][]lineSummary{buffer.rows, buffer.columns} {
		for lineIndex := range lines {
			factor := float64(directedShare * (lines[lineIndex].decoyFactor - (1 - decoyShare)))
			if factor <= 0 {
				continue
			}
			direction = buffer.drawActiveLine(direction, tensor, axis == 0, source)
			gain := math.Sqrt(factor * float64(len(direction)) / sumFloatSquares(direction))
			if !isFinite(gain) {
				continue
			}
			lines[lineIndex].decoyFactor -= factor
			for crossIndex, value := range direction {
				position := [2]int{crossIndex, crossIndex}
				position[axis] = lineIndex
				index := position[0]*buffer.columnCount + position[1]
				lineCount := countInactiveLines(&buffer.rows[position[0]], &buffer.columns[position[1]])
				buffer.offsets[index] += float64(gain * value * math.Sqrt(buffer.floorVariances[index]/lineCount))
			}
		}
	}
}

// drawActiveLine returns, in the storage of values and with a random sign, the differences of a random active row in
// the block's columns, or those of such a column in its rows.
func (block block) drawActiveLine(values []float64, tensor *tensorUpdate, isRow bool, source *noiseSource) []float64 {
	words := source.drawWords(2)
	activeIndex := int(tensor.activeIndexes[words[0]%uint32(len(tensor.activeIndexes))])
	columnOffset := activeIndex%block.rowLength - block.start%block.rowLength
	start := block.start + columnOffset
	stride := block.rowLength
	values = resizeSlice(values, block.rowCount)
	if isRow {
		start = activeIndex - columnOffset
		stride = 1
		values = resizeSlice(values, block.columnCount)
	}
	var trained [1]float64
	for index := range values {
		tensor.loadDifferences(values[index:][:1], trained[:], start+index*stride)
		if words[1]%2 == 1 {
			values[index] = -values[index]
		}
	}
	return values
}

// drawDecoyFactors gives each line with an active element the factor 0. The variances of decoys are exponentially
// distributed, so their size does not mark them.
func (source *noiseSource) drawDecoyFactors(lines []lineSummary, probability float64) {
	for start := 0; start < len(lines); start += tileLength {
		for offset, word := range source.drawWords(min(tileLength, len(lines)-start)) {
			line := &lines[start+offset]
			if line.activeCount > 0 {
				continue
			}
			line.decoyFactor = 1 - decoyShare
			if uniform := (float64(word) + 1) / (1 << 32); uniform < probability {
				line.decoyFactor += decoyShare * math.Log(probability/uniform) / probability
			}
		}
	}
}

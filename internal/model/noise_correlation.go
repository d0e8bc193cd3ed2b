package model

import "math"

// A site's offset in a feature shifts the means of all classes alike, and cancels in the contrasts that a classifier
// uses. Independent noise of the offset's size would not. So if the lines of a table have similar differences, they
// share the noise for that common part (journal/bug-noise-ignored-correlations.md).

const (
	maxCorrelatedLineCount  = 64
	minCorrelatedLineLength = 4
	// maxContrastShare limits the mean share of the contrasts in the squared differences of a position.
	maxContrastShare = 0.5
)

// drawCommonNoise moves the common part of each element's noise to buffer.offsets, and its variance to
// buffer.commonVariances. No element's total variance changes. It follows computeDeviations.
func (buffer *blockBuffer) drawCommonNoise(tensor *tensorUpdate, noiseRatio float64, source *noiseSource) {
	buffer.commonVariances = buffer.commonVariances[:0]
	layout := buffer.getLongLineLayout()
	if len(tensor.Shape) != 2 || noiseRatio == 0 || layout.lineCount == 1 ||
		layout.lineCount > maxCorrelatedLineCount || layout.length < minCorrelatedLineLength {
		return
	}
	squaredContrasts, lineShares := buffer.measureContrasts(layout)
	meanShare := sumValues(lineShares) / float64(layout.lineCount)
	if !isFinite(meanShare) || meanShare > maxContrastShare {
		return
	}
	buffer.commonVariances = resizeSlice(buffer.commonVariances, len(buffer.deviations))
	buffer.extendOffsets()
	for position := range layout.length {
		normal := computeNormalQuantile(source.drawWords(1)[0])
		for lineIndex, lineShare := range lineShares {
			index := layout.getIndex(lineIndex, position)
			// The floor and both terms of the contrast stay independent, because a reader can subtract common noise.
			variance := float64(buffer.deviations[index]*buffer.deviations[index]) - buffer.floorVariances[index]
			variance -= max(variance*max(meanShare, lineShare), 2*noiseRatio*noiseRatio*squaredContrasts[index])
			buffer.commonVariances[index] = max(0, variance)
			buffer.offsets[index] += float64(normal * math.Sqrt(buffer.commonVariances[index]))
		}
	}
}

// measureContrasts returns each difference's squared distance from the mean at its position, scaled to an unbiased
// variance. It also returns each line's mean ratio of that to the mean square at the position.
func (buffer *blockBuffer) measureContrasts(layout lineLayout) (squaredContrasts, lineShares []float64) {
	squaredContrasts = make([]float64, len(buffer.differences))
	lineShares = make([]float64, layout.lineCount)
	differences := make([]float64, layout.lineCount)
	lineCount := float64(layout.lineCount)
	changedCount := 0.0
	for position := range layout.length {
		layout.transpose().loadLine(differences, buffer.differences, position)
		mean := sumValues(differences) / lineCount
		meanSquare := sumFloatSquares(differences) / lineCount
		if meanSquare == 0 {
			continue
		}
		changedCount++
		for lineIndex, difference := range differences {
			square := (difference - mean) * (difference - mean) * lineCount / (lineCount - 1)
			squaredContrasts[layout.getIndex(lineIndex, position)] = square
			lineShares[lineIndex] += square / meanSquare
		}
	}
	for lineIndex := range lineShares {
		lineShares[lineIndex] /= changedCount
	}
	return squaredContrasts, lineShares
}

// drawNormalNoise fills a tile with the normal noise of the block's elements from start on.
func (buffer *blockBuffer) drawNormalNoise(noise []float64, start int, source *noiseSource) {
	copy(noise, buffer.deviations[start:])
	for index := range min(len(noise), len(buffer.commonVariances)-start) {
		noise[index] = math.Sqrt(max(0, float64(noise[index]*noise[index])-buffer.commonVariances[start+index]))
	}
	source.multiplyByNormals(noise, 1)
	for index := range min(len(noise), len(buffer.offsets)-start) {
		noise[index] += buffer.offsets[start+index]
	}
}

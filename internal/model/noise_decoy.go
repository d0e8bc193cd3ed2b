package model

import "math"

// An even floor cannot hide a row of an embedding, because the row's norm averages the noise of its elements. So part
// of the floor's variance goes to decoys: random inactive rows and columns, which get as large as active ones.

const (
	// decoyShare is the decoys' part of the variance on inactive rows and columns.
	decoyShare = 0.5
	// decoyVarianceRatio is a decoy's mean variance at a noise ratio of 1, relative to a squared typical difference. At
	// the default ratio, a decoy then equals such a difference with its noise.
	decoyVarianceRatio = 6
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
	for rowIndex, row := range buffer.rows {
		deviations := getRow(buffer.block, buffer.deviations, rowIndex)
		floorVariances := getRow(buffer.block, buffer.floorVariances, rowIndex)
		for index, deviation := range deviations {
			column := &buffer.columns[index]
			factor := row.decoyFactor + column.decoyFactor
			if factor == 0 {
				continue
			}
			if row.activeCount+column.activeCount == 0 {
				factor /= 2
			}
			change := float64((float64(factor) - 1) * floorVariances[index])
			deviations[index] = math.Sqrt(float64(deviation*deviation) + change)
		}
	}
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

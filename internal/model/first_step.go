package model

import (
	"math"
	"slices"
)

// firstStepHeadroom is the factor by which a tensor's first step may exceed the limit that the round's reports give
// it. The limits of that round follow the model's values, so one member could otherwise overwrite a small tensor
// (journal/bug-first-limits-follow-the-values.md).
const firstStepHeadroom = 2

// IsFirstStepScaled reports whether ApplyOptimizer scales down a tensor's mean to Encoding.ReportedLevels, which makes
// the round inexact. global is the canonical file before the step.
func (manifest *Manifest) IsFirstStepScaled(global []byte, aggregate []int32, encoding Encoding, credited Weight) bool {
	if len(encoding.ReportedLevels) == 0 {
		return false
	}
	tensors, err := manifest.splitCanonical(requireValue(manifest.newLayout()), global)
	if err != nil || credited.validate() != nil || len(aggregate) != manifest.GetEncodedLength(encoding) {
		return false
	}
	budgets := manifest.NewBudgets(encoding)
	steps := manifest.listSteps(tensors, encoding, budgets, budgets.getScale(credited))
	return slices.Min(manifest.listFirstStepFactors(tensors, steps, aggregate, encoding)) < 1
}

// listFirstStepFactors returns the factor of each tensor's mean, with the same bits on every CPU.
func (manifest *Manifest) listFirstStepFactors(
	globalTensors [][]byte, steps []tensorStep, aggregate []int32, encoding Encoding,
) []float64 {
	factors := slices.Repeat([]float64{1}, len(steps))
	if len(encoding.ReportedLevels) == 0 {
		return factors
	}
	encoding.NormLevels = encoding.ReportedLevels
	limits := manifest.listLimits(globalTensors, encoding)
	chunks := manifest.listChunks()
	chunkSums := make([]float64, len(chunks))
	forEachChunk(chunks, func(index int, chunk chunk) {
		// The rotation of a packed block keeps its norm. Differences are relative to the largest norm.
		step := steps[chunk.tensorIndex]
		step.resolution /= firstStepHeadroom * limits[chunk.tensorIndex]
		var buffer tile
		for start := chunk.start; start < chunk.end; start += tileLength {
			differences := buffer[:min(tileLength, chunk.end-start)]
			step.decodeTile(differences, start, aggregate[chunk.updateOffset+start:], aggregate)
			chunkSums[index] += sumFloatSquares(differences)
		}
	})
	squaredNorms := make([]float64, len(steps))
	for index, chunk := range chunks {
		squaredNorms[chunk.tensorIndex] += chunkSums[index]
	}
	for index, squaredNorm := range squaredNorms {
		if squaredNorm > 1 {
			factors[index] = 1 / math.Sqrt(squaredNorm)
		}
	}
	return factors
}

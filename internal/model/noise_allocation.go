package model

import "math"

const (
	// maxNonNegativeNoise is the largest ratio of the noise to the trained value, in a tensor without a negative value.
	maxNonNegativeNoise = 1 - 1.0/maxVarianceRatio
	// roundingDeviationCount is the distance from zero, in standard deviations of the roster's rounding error, below
	// which a value of such a tensor is not rounded down at random.
	roundingDeviationCount = 8
)

// getChannelLength returns the number of elements for each index of the first dimension that exceeds 1. A channel is
// thus a row of a matrix, a filter of a convolution, or one element of a vector.
func (spec TensorSpec) getChannelLength() int {
	for _, dimension := range spec.Shape {
		if dimension > 1 {
			return spec.CountElements() / dimension
		}
	}
	return 1
}

// loadDeviations returns the standard deviation of the noise on each difference of the tile at start, at a noise
// ratio of 1. The noise is the sum of two terms, each with the norm of the tensor's own differences. It thus depends on
// no limit and on no other tensor, and a frozen tensor stays bit-identical (journal/clipping-and-noise.md).
//
// The first term follows each channel's differences, so it covers a channel that has changed much. The second follows
// each channel's values, so it covers one that has changed little. Equal noise in all channels would destroy those
// with small values, such as a small variance or the sum of a rare code.
func (buffer *tile) loadDeviations(tensor *tensorUpdate, start int, differences, trained []float64) []float64 {
	deviations := buffer[:len(differences)]
	gain := tensor.squaredNorm / tensor.trainedSquaredNorm
	if gain == 0 || !isFinite(gain) {
		// The squares of the trained values are all 0 or have overflowed, so both terms follow the differences.
		gain = 1
		trained = differences
	}
	channelLength := tensor.getChannelLength()
	if channelLength == 1 {
		computeDeviations(deviations, differences, trained, gain)
		return deviations
	}
	// A channel that crosses the end of a tile counts as two, so no sum outlives its tile.
	for offset := 0; offset < len(deviations); {
		end := min(offset+channelLength-(start+offset)%channelLength, len(deviations))
		sum := sumFloatSquares(differences[offset:end]) + float64(gain*sumFloatSquares(trained[offset:end]))
		for deviation := math.Sqrt(sum / float64(end-offset)); offset < end; offset++ {
			deviations[offset] = deviation
		}
	}
	return deviations
}

// writeChunk writes the clipped differences of chunk with their noise to destination, which starts with the tensor.
func (update *update) writeChunk(destination []int32, chunk chunk, scale float64, source *noiseSource) {
	tensor := &update.tensors[chunk.tensorIndex]
	if tensor.squaredNorm == 0 {
		clear(destination[chunk.start:chunk.end])
		return
	}
	factor := scale * tensor.factor / tensor.limit
	// meanUnit is the change of the roster's mean for one integer unit.
	meanUnit := tensor.limit / scale * float64(update.weight.SampleCount) / float64(update.weight.TotalSampleCount)
	var buffer tile
	tensor.forEachTile(chunk.start, chunk.end, func(start int, differences, trained []float64) {
		noise := buffer.loadDeviations(tensor, start, differences, trained)
		source.multiplyByNormals(noise, update.encoding.NoiseRatio)
		integers := destination[start:]
		words := source.drawWords(len(differences))
		if tensor.hasNegativeValue {
			roundSums(integers, differences, noise, words, factor)
			return
		}
		// Whatever its name, the tensor may hold variances or counts, which a negative value would turn into NaN.
		limitNoise(noise, trained)
		roundSums(integers, differences, noise, words, factor)
		// Rounding a fall by at most the global value adds a variance of at most that value times meanUnit to the mean.
		truncateNearZero(integers, differences, noise, trained, factor,
			roundingDeviationCount*roundingDeviationCount*meanUnit)
	})
}

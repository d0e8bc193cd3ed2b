package model

import "math"

// noiseGain multiplies the squared norm of a tensor's differences to give its share of the noise. At the default noise
// ratio, a workstation's own noise then leaves a relative error of 0.53 in that tensor.
const noiseGain = 1.25 * 1.25

// listNoiseDeviations returns the root mean square of the noise in each tensor, relative to the limit. The norm of all
// the noise is NoiseRatio, unless no weight has changed. computeClipping must have succeeded.
//
// Equal noise in all coordinates would not cover a small tensor with large differences, such as a statistic or a
// classifier. So each tensor first gets a share that is proportional to its squared norm, and only the remainder is
// spread evenly over the weights. A tensor without a difference gets none, so a frozen one stays bit-identical.
func (update *update) listNoiseDeviations() []float64 {
	var weightSum, statisticSum float64
	changedWeightCount := 0
	for index, squaredNorm := range update.squaredNorms {
		if update.statisticUnits[index] != nil {
			statisticSum += squaredNorm
		} else if squaredNorm > 0 {
			weightSum += squaredNorm
			changedWeightCount += update.manifest.Tensors[index].CountElements()
		}
	}
	encoding := update.encoding
	maxNorm := encoding.getMaxRelativeNorm(update.weight, update.manifest.GetUpdateLength(encoding.Metrics))
	remainder := float64(maxNorm * maxNorm)
	takeGain := func(squaredNorm float64) float64 {
		gain := clampValue(remainder/squaredNorm, 0, noiseGain)
		remainder = max(0, remainder-float64(gain*squaredNorm))
		return gain
	}
	// Near the limit the full gain does not fit. Statistics come first, because they describe the data directly.
	statisticGain := takeGain(statisticSum)
	weightGain := takeGain(weightSum)

	deviations := make([]float64, len(update.squaredNorms))
	for index, squaredNorm := range update.squaredNorms {
		if squaredNorm == 0 {
			continue
		}
		meanSquare := squaredNorm / float64(update.manifest.Tensors[index].CountElements())
		variance := statisticGain * meanSquare
		if update.statisticUnits[index] == nil {
			variance = float64(weightGain*meanSquare) + remainder/float64(changedWeightCount)
		}
		deviations[index] = encoding.NoiseRatio * math.Sqrt(variance)
	}
	return deviations
}

// listChannelFactors returns, for each coordinate of each mean and variance, the ratio of its noise's deviation to the
// root mean square of its tensor. Other tensors have nil.
//
// Half of the noise is proportional to the channel's own variance, or its root for a mean. The units include the
// layer's mean variance, so equal noise in those units would destroy the channels with small variances. The other half
// is proportional to the channel's difference, which may be large although its variance is small.
func (update *update) listChannelFactors() [][]float64 {
	factors := make([][]float64, len(update.manifest.Tensors))
	for _, layer := range update.manifest.ListStatistics() {
		spec := update.manifest.Tensors[layer.VarianceIndex]
		scales := make([]float64, spec.CountElements())
		trained := make([]float64, len(scales))
		spec.DType.DecodeFloats(scales, update.global[layer.VarianceIndex])
		spec.DType.DecodeFloats(trained, update.trained[layer.VarianceIndex])
		for index, variance := range scales {
			scales[index] = clampValue(max(variance, trained[index]), 0, maxReferenceVariance) + minReferenceVariance
		}
		factors[layer.VarianceIndex] = update.computeChannelFactors(layer.VarianceIndex, scales)
		if layer.MeanIndex < 0 {
			continue
		}
		for index, variance := range scales {
			scales[index] = math.Sqrt(variance)
		}
		factors[layer.MeanIndex] = update.computeChannelFactors(layer.MeanIndex, scales)
	}
	return factors
}

// computeChannelFactors returns one element of listChannelFactors, given the channels' variances or their roots.
func (update *update) computeChannelFactors(tensorIndex int, scales []float64) []float64 {
	factors := make([]float64, len(scales))
	for index, scale := range scales {
		factors[index] = scale / update.statisticUnits[tensorIndex][index]
	}
	var differences []float64
	update.forEachTile(chunk{tensorIndex: tensorIndex, end: len(scales)}, func(_ int, values []float64) {
		differences = append(differences, values...)
	})
	normalizeValues(factors)
	normalizeValues(differences)
	for index, difference := range differences {
		factors[index] = math.Sqrt((float64(factors[index]*factors[index]) + float64(difference*difference)) / 2)
	}
	return factors
}

// normalizeValues scales values to a root mean square of 1, unless that is 0.
func normalizeValues(values []float64) {
	meanSquare := 0.0
	for _, value := range values {
		meanSquare += value * value / float64(len(values))
	}
	if meanSquare == 0 {
		return
	}
	for index := range values {
		values[index] /= math.Sqrt(meanSquare)
	}
}

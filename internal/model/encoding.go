package model

import (
	"math"
	"slices"
)

const (
	// statisticsShare is the largest norm of the normalization statistics in an update of norm 1.
	statisticsShare = 0.5
	// noiseMargin enlarges the room for the noise's squared norm, to a total norm of 1.12 at the default ratio. An
	// update whose noise is spread over millions of coordinates then practically never needs to be scaled down.
	noiseMargin = 1.0176
	// minReferenceVariance is BatchNorm's usual epsilon. It lets a tensor of zeros grow.
	minReferenceVariance = 1e-5
	// maxReferenceVariance keeps the units of an F64 variance finite.
	maxReferenceVariance = 1e150
)

// Encoding holds the parameters that all members of a roster use to convert between floats and integers.
type Encoding struct {
	// NormLimit is the L2 norm to which an update's differences are clipped, apart from normalization statistics.
	NormLimit float64
	// StatisticsLimit is the root mean square to which the relative differences of those statistics are clipped.
	StatisticsLimit float64
	// NoiseRatio is the norm of the Gaussian noise in each update, as a multiple of the limit.
	NoiseRatio float64
	// MemberCount is the size of the roster.
	MemberCount int
	// ScaleLimit, if not 0, replaces the default norm of the sum of the roster's largest encoded updates.
	ScaleLimit uint64
	// Metrics have their coordinates after those of the model.
	Metrics []Metric
	// Round selects how the next model is rounded to a dtype of 16 bits.
	Round uint64
}

// getScale returns the norm of the integers that encode an update at the limit, without noise and rounding.
func (encoding Encoding) getScale(weight Weight, parameterCount int) float64 {
	scale, _ := encoding.splitMaxBudget(parameterCount)
	return float64(weight.SampleCount) / float64(weight.TotalSampleCount) * float64(scale) / encoding.getNoisyNorm()
}

// getNoisyNorm returns the norm that is reserved for an update of norm 1 with its noise.
func (encoding Encoding) getNoisyNorm() float64 {
	squaredNoiseNorm := float64(noiseMargin * encoding.NoiseRatio * encoding.NoiseRatio)
	return math.Sqrt(1 + squaredNoiseNorm)
}

// getMaxRelativeNorm returns the largest norm, relative to the limit, whose encoding is expected to fit the budget.
// It is 1, except in a roster so large that splitMaxBudget has cut the allowance for rounding.
func (encoding Encoding) getMaxRelativeNorm(weight Weight, parameterCount int) float64 {
	budget := float64(encoding.ComputeBudget(weight, parameterCount))
	// Rounding d coordinates of norm t adds at most min(d/4, t·√d) to the expected squared norm.
	squaredBudget := float64(budget * budget)
	variance := float64(float64(parameterCount) / 4)
	norm := max(math.Sqrt(max(0, squaredBudget-variance)), math.Sqrt(squaredBudget+variance)-math.Sqrt(variance))
	return min(1, norm/encoding.getNoisyNorm()/encoding.getScale(weight, parameterCount))
}

// listStatisticUnits returns, for each coordinate of each mean and variance, the difference that counts as much as
// NormLimit does in another tensor. Other tensors have nil. Raw statistics would dwarf the weights in a norm.
func (manifest *Manifest) listStatisticUnits(globalTensors [][]byte, encoding Encoding) [][]float64 {
	units := make([][]float64, len(manifest.Tensors))
	statisticCount := 0
	for _, layer := range manifest.ListStatistics() {
		variances := manifest.Tensors[layer.VarianceIndex].listReferenceVariances(globalTensors[layer.VarianceIndex])
		units[layer.VarianceIndex] = variances
		statisticCount += len(variances)
		if layer.MeanIndex < 0 {
			continue
		}
		for _, variance := range variances {
			units[layer.MeanIndex] = append(units[layer.MeanIndex], math.Sqrt(variance))
		}
		statisticCount += len(variances)
	}
	// Division by ½ compiles to an addition, so without the conversion arm64 would fuse it with the product.
	factor := float64(math.Sqrt(float64(statisticCount))*encoding.StatisticsLimit) / statisticsShare
	for _, tensorUnits := range units {
		for index := range tensorUnits {
			tensorUnits[index] *= factor
		}
	}
	return units
}

// getMaxUnit returns the largest unit of a tensor, given its element of listStatisticUnits.
func (encoding Encoding) getMaxUnit(statisticUnits []float64) float64 {
	if len(statisticUnits) == 0 {
		return encoding.NormLimit
	}
	return slices.Max(statisticUnits)
}

// listReferenceVariances adds the tensor's mean to each variance in data, so that a channel near zero can grow.
func (spec TensorSpec) listReferenceVariances(data []byte) []float64 {
	variances := make([]float64, spec.CountElements())
	spec.DType.DecodeFloats(variances, data)
	mean := 0.0
	for index, variance := range variances {
		variances[index] = clampValue(variance, 0, maxReferenceVariance)
		mean += variances[index] / float64(len(variances))
	}
	for index := range variances {
		variances[index] = max(variances[index]+mean, minReferenceVariance)
	}
	return variances
}

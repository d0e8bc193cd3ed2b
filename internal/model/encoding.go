package model

import "math"

// noiseMargin enlarges the room for the noise's squared norm, so that an update at the limits whose noise is spread
// over many coordinates rarely needs to be scaled down.
const noiseMargin = 1.02

// Encoding holds the parameters that all members of a roster use to convert between floats and integers.
type Encoding struct {
	// NormLimit is the fixed limit of all tensors but normalization statistics, or 0 if NormLevels sets the limits.
	NormLimit float64
	// StatisticsLimit is the root mean square of the statistics' relative differences that uses half of NormLimit.
	StatisticsLimit float64
	// NormLevels is the ledger's summary of the hospitals' reports.
	NormLevels NormLevels
	// NoiseRatio is the norm of each of the two terms of a tensor's noise, as a multiple of that of its differences.
	NoiseRatio float64
	// MemberCount is the size of the roster.
	MemberCount int
	// ScaleLimit, if not 0, replaces the default norm of the sum of the roster's largest encoded updates.
	ScaleLimit uint64
	// Metrics have their coordinates after those of the model.
	Metrics []Metric
	// HasExactCoverage selects the tallies of protocol 3, in which the weights of reports have no noise.
	HasExactCoverage bool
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
	squaredNoiseNorm := float64(2 * noiseMargin * encoding.NoiseRatio * encoding.NoiseRatio)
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

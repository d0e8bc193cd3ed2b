package model

import "math"

// Encoding holds the parameters that all members of a roster use to convert between floats and integers.
type Encoding struct {
	// NormLimit is the fixed limit of all tensors but normalization statistics, or 0 if NormLevels sets the limits.
	NormLimit float64
	// StatisticsLimit is the root mean square of the statistics' relative differences that uses half of NormLimit.
	StatisticsLimit float64
	// NormLevels is the ledger's summary of the hospitals' reports.
	NormLevels NormLevels
	// MemberCount is the size of the roster.
	MemberCount int
	// ScaleLimit, if not 0, replaces the default norm of the sum of the roster's largest encoded updates.
	ScaleLimit uint64
	// Metrics have their coordinates after those of the model.
	Metrics []Metric
	// LegacyMetricNoise is nil, except in the replay of an earlier protocol.
	LegacyMetricNoise *LegacyMetricNoise
	// Round selects how the next model is rounded to a dtype of 16 bits.
	Round uint64
}

// getScale returns the norm of the integers that encode an update at the limit, before rounding.
func (encoding Encoding) getScale(weight Weight, parameterCount int) float64 {
	scale, _ := encoding.splitMaxBudget(parameterCount)
	return float64(weight.SampleCount) / float64(weight.TotalSampleCount) * float64(scale)
}

// getMaxRelativeNorm returns the largest norm, relative to the limit, whose encoding is expected to fit the budget.
// It is 1, except in a roster so large that splitMaxBudget has cut the allowance for rounding.
func (encoding Encoding) getMaxRelativeNorm(weight Weight, parameterCount int) float64 {
	budget := float64(encoding.ComputeBudget(weight, parameterCount))
	// Rounding d coordinates of norm t adds at most min(d/4, t·√d) to the expected squared norm.
	squaredBudget := float64(budget * budget)
	variance := float64(float64(parameterCount) / 4)
	norm := max(math.Sqrt(max(0, squaredBudget-variance)), math.Sqrt(squaredBudget+variance)-math.Sqrt(variance))
	return min(1, norm/encoding.getScale(weight, parameterCount))
}

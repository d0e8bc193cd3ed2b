package model

import (
	"cmp"
	"math"
)

// This file holds what the log entries of protocols 3 to 5 depend on. No validator applies an aggregate of those.

// Protocols 3 and 4 added noise to each score.
const (
	legacyDrawCount      = 5
	legacyScoreDeviation = 0.16
)

// LegacyMetricNoise is the noise on the metrics of a round of protocol 3 or 4.
type LegacyMetricNoise struct {
	// Ratio is the former setting noise_ratio.
	Ratio float64
	// HasExactCoverage selects the tallies of protocol 3, in which the weights of reports have no noise.
	HasExactCoverage bool
}

func (noise *LegacyMetricNoise) getWeightNoise() float64 {
	if noise.HasExactCoverage {
		return 0
	}
	return min(maxWeightNoise, noise.Ratio/2)
}

func (noise *LegacyMetricNoise) getScoreSpan() float64 {
	return 1 + float64(2*noise.Ratio*legacyScoreDeviation*math.Sqrt(3*legacyDrawCount))
}

// getScoreVariance returns the variance, in votes, that a workstation of weight added to a score's tally if it reported
// with the probability coverage.
func (noise *LegacyMetricNoise) getScoreVariance(weight Weight, memberCount int, coverage float64) float64 {
	otherWeight := float64(weight.TotalSampleCount-weight.SampleCount) / float64(weight.SampleCount)
	otherDrawCount := 4 * otherWeight * otherWeight / float64(3*max(1, memberCount-1))
	drawCount := max(1, legacyDrawCount-otherDrawCount)
	reported := weight.getVoteCount() * (noise.Ratio * legacyScoreDeviation * math.Sqrt(drawCount))
	missing := weight.getVoteCount() * (noise.Ratio * legacyScoreDeviation * math.Sqrt(max(2, drawCount)))
	return float64(coverage*reported*reported) + float64((1-coverage)*missing*missing)
}

// GetLegacyUpdateLength is GetUpdateLength for protocols 3 and 4, whose metrics had two tallies.
func (manifest *Manifest) GetLegacyUpdateLength(metrics []Metric) int {
	return manifest.CountParameters() + 2*tallyLength*len(metrics)
}

// NewLegacyBudgets is NewBudgets for protocols 3 and 4, whose budgets added up to at most maxBudget.
func (manifest *Manifest) NewLegacyBudgets(encoding Encoding) Budgets {
	const maxBudget = 94_906_265
	count := uint64(encoding.MemberCount)
	allowance := min(computeRoundingAllowance(manifest.GetLegacyUpdateLength(encoding.Metrics)),
		maxBudget/2/max(1, count))
	scale := min(cmp.Or(encoding.ScaleLimit, minScale), maxBudget-count*(allowance+1))
	return Budgets{scale: scale, allowance: allowance}
}

// GetLegacyMaxNormLimit is GetMaxNormLimit for protocols 3 and 4, in which all tensors had equal shares.
func (manifest *Manifest) GetLegacyMaxNormLimit(encoding Encoding) float64 {
	factor := limitHeadroom * math.Sqrt(float64(manifest.countEncodedTensors()))
	return cmp.Or(encoding.NormLimit, factor*encoding.NormLevels.getMax().getNorm())
}

// SharedLevelCount was the most levels up to protocol 5. Tensors whose indexes were equal modulo it shared one.
const SharedLevelCount = 2048

// MergeSharedLevels returns a manifest with one tensor for each level of those protocols. It only serves for levels.
func (manifest *Manifest) MergeSharedLevels() *Manifest {
	merged := &Manifest{Tensors: make([]TensorSpec, min(len(manifest.Tensors), SharedLevelCount))}
	for index, spec := range manifest.Tensors {
		if spec.isEncoded() {
			merged.Tensors[index%SharedLevelCount] = spec
		}
	}
	return merged
}

// GetProtocol5MaxNormLimit is GetMaxNormLimit for protocol 5, which left out the tensors without a level.
func (manifest *Manifest) GetProtocol5MaxNormLimit(encoding Encoding) float64 {
	limit := 0.0
	for index, factor := range manifest.listLimitFactors(encoding) {
		limit = max(limit, factor*encoding.NormLevels.GetLevel(index%SharedLevelCount).getNorm())
	}
	return cmp.Or(encoding.NormLimit, limit)
}

// ConvertLegacyLevel returns the level that protocols 1 and 2 stored as level, which is not 0.
func ConvertLegacyLevel(level uint8) NormLevel { return shortLevelOffset + NormLevel(level) }

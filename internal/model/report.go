package model

import (
	"math"
	"slices"
)

// TensorReport describes the update of one averaged tensor. Differences are trained - global.
type TensorReport struct {
	Name         string `json:"name"`
	ElementCount int    `json:"element_count"`
	// MinDifference and MaxDifference are the range of the finite differences, or 0 if there is none.
	MinDifference float64 `json:"min_difference"`
	MaxDifference float64 `json:"max_difference"`
	// Norm is that of the differences, and NormLimit is as in ListNormLimits.
	Norm      float64 `json:"norm"`
	NormLimit float64 `json:"norm_limit"`
	// Resolution is the difference that one integer unit represents for this workstation.
	Resolution float64 `json:"resolution"`
	// NoiseDeviation is the root mean square of the noise that this workstation adds to the differences, and
	// MaxNoiseDeviation that of the element with the most noise.
	NoiseDeviation    float64 `json:"noise_deviation"`
	MaxNoiseDeviation float64 `json:"max_noise_deviation"`
	// IsUnchanged marks a tensor without a difference, which gets no noise. The rule Kept saves its upload.
	IsUnchanged bool `json:"unchanged"`
	// EncodeUpdate refuses the update unless NonFiniteCount is 0.
	NonFiniteCount int `json:"non_finite_count"`
}

// ReportUpdate is a dry run of EncodeUpdate with one report for each averaged tensor that is not tied, in manifest
// order. With the error for a non-finite value, it still returns the reports.
func (manifest *Manifest) ReportUpdate(
	global, trained []byte, encoding Encoding, weight Weight,
) ([]TensorReport, Clipping, error) {
	update, err := manifest.parseUpdate(global, trained, encoding, weight)
	if err != nil {
		return nil, Clipping{}, err
	}
	var clipping Clipping
	var noises []noiseSummary
	err = update.measureTensors()
	if err == nil {
		update.clipTensors()
		noises = update.summarizeNoise()
		clipping = update.describeClipping()
	}
	var reports []TensorReport
	scale := encoding.getScale(weight, manifest.GetUpdateLength(encoding.Metrics))
	for index, tensor := range update.tensors {
		if !tensor.isEncoded() {
			continue
		}
		report := tensor.reportDifferences()
		report.Resolution = tensor.limit / scale
		if err == nil {
			report.Norm = math.Sqrt(tensor.squaredNorm)
			meanSquare := noises[index].squaredNorm / float64(max(1, report.ElementCount))
			report.NoiseDeviation = tensor.factor * math.Sqrt(meanSquare)
			report.MaxNoiseDeviation = tensor.factor * noises[index].maxDeviation
		}
		reports = append(reports, report)
	}
	return reports, clipping, err
}

// noiseSummary holds the expectations of a tensor's noise before clipping.
type noiseSummary struct {
	squaredNorm, maxDeviation float64
}

// summarizeNoise returns a summary for each tensor.
func (update *update) summarizeNoise() []noiseSummary {
	summaries := make([]noiseSummary, len(update.tensors))
	for _, block := range update.manifest.listBlocks() {
		tensor := &update.tensors[block.tensorIndex]
		summary := &summaries[block.tensorIndex]
		if tensor.whitening != nil {
			if block.start == 0 {
				variances := tensor.whitening.computeVariances()
				*summary = noiseSummary{sumValues(variances), math.Sqrt(slices.Max(variances))}
			}
			continue
		}
		tensor.visitBlock(block, func(buffer *blockBuffer) {
			deviations := buffer.computeDeviations(tensor, update.encoding.NoiseRatio)
			if tensor.minTrained >= 0 {
				buffer.computeSumFactors()
			}
			swapVariances := buffer.computeSwapVariances(tensor)
			for index, deviation := range deviations {
				if tensor.minTrained >= 0 {
					deviation = computeBoundedDeviation(deviation, buffer.trained[index], buffer.sumFactors[index])
				}
				if swapVariances != nil {
					deviation = math.Sqrt(float64(deviation*deviation) + swapVariances[index])
				}
				summary.squaredNorm += float64(deviation * deviation)
				summary.maxDeviation = max(summary.maxDeviation, deviation)
			}
		})
	}
	return summaries
}

func (tensor *tensorUpdate) reportDifferences() TensorReport {
	count := tensor.CountElements()
	report := TensorReport{Name: tensor.Name, ElementCount: count, NormLimit: tensor.limit}
	lowest, highest := math.Inf(1), math.Inf(-1)
	tensor.forEachTile(0, count, func(_ int, differences, _ []float64) {
		for _, difference := range differences {
			if isFinite(difference) {
				lowest, highest = min(lowest, difference), max(highest, difference)
			} else {
				report.NonFiniteCount++
			}
		}
	})
	if report.NonFiniteCount < count {
		report.MinDifference, report.MaxDifference = lowest, highest
	}
	report.IsUnchanged = lowest == 0 && highest == 0 && report.NonFiniteCount == 0
	return report
}

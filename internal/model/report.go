package model

import "math"

// TensorReport describes the update of one averaged tensor. Differences are trained - global.
type TensorReport struct {
	Name         string `json:"name"`
	ElementCount int    `json:"element_count"`
	// MinDifference and MaxDifference are the range of the finite differences, or 0 if there is none.
	MinDifference float64 `json:"min_difference"`
	MaxDifference float64 `json:"max_difference"`
	// Resolution is the largest difference that one integer unit represents for this workstation.
	Resolution float64 `json:"resolution"`
	// NoiseDeviation is the largest standard deviation of the noise that this workstation adds to a difference.
	NoiseDeviation float64 `json:"noise_deviation"`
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
	var reports []TensorReport
	deviations := make([]float64, len(manifest.Tensors))
	clipping, err := update.computeClipping()
	if err == nil {
		deviations = update.listMaxDeviations()
	}
	for index, spec := range manifest.Tensors {
		if !spec.isEncoded() {
			continue
		}
		report := spec.reportDifferences(update.global[index], update.trained[index])
		unit := encoding.getMaxUnit(update.statisticUnits[index])
		report.Resolution = unit / encoding.getScale(weight, manifest.GetUpdateLength(encoding.Metrics))
		report.NoiseDeviation = deviations[index]
		reports = append(reports, report)
	}
	return reports, clipping, err
}

// listMaxDeviations returns TensorReport.NoiseDeviation for each tensor. computeClipping must have succeeded.
func (update *update) listMaxDeviations() []float64 {
	deviations := update.listNoiseDeviations()
	for index, factors := range update.listChannelFactors() {
		for channel := range factors {
			factors[channel] *= update.statisticUnits[index][channel]
		}
		deviations[index] *= update.encoding.getMaxUnit(factors)
	}
	return deviations
}

func (spec TensorSpec) reportDifferences(global, trained []byte) TensorReport {
	var buffer tile
	count := spec.CountElements()
	report := TensorReport{Name: spec.Name, ElementCount: count}
	lowest, highest := math.Inf(1), math.Inf(-1)
	for start := 0; start < count; start += tileLength {
		for _, difference := range buffer.loadDifferences(spec.DType, global, trained, start, count) {
			if isFinite(difference) {
				lowest, highest = min(lowest, difference), max(highest, difference)
			} else {
				report.NonFiniteCount++
			}
		}
	}
	if report.NonFiniteCount < count {
		report.MinDifference, report.MaxDifference = lowest, highest
	}
	report.IsUnchanged = lowest == 0 && highest == 0 && report.NonFiniteCount == 0
	return report
}

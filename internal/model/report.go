package model

import (
	"math"
	"math/rand/v2"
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
	// IsPacked marks a tensor with packed coordinates. RoundingError is then its squared error over its
	// squared norm, after clipping, in one encoding. It is 0 in any other tensor.
	IsPacked      bool    `json:"packed,omitempty"`
	RoundingError float64 `json:"rounding_error,omitempty"`
	// IsUnchanged marks a tensor without a difference. The rule Kept saves its upload.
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
	err = update.measureTensors()
	if err == nil {
		clipping, err = update.encode(make([]int32, manifest.GetEncodedLength(encoding)), rand.NewChaCha8([32]byte{}))
	}
	var reports []TensorReport
	for _, tensor := range update.tensors {
		if !tensor.isEncoded() {
			continue
		}
		report := tensor.reportDifferences()
		report.Resolution = tensor.limit / update.budgets.getScale(weight) * tensor.step.digits.getLowestUnit()
		report.IsPacked = tensor.isPacked
		if err == nil {
			report.Norm = math.Sqrt(tensor.squaredNorm)
			if tensor.isPacked && tensor.squaredNorm > 0 {
				report.RoundingError = tensor.squaredError / tensor.squaredNorm
			}
		}
		reports = append(reports, report)
	}
	return reports, clipping, err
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

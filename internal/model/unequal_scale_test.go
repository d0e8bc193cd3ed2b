package model

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Each workstation estimates each element with an error of one unit of that element's own scale, so plain averaging of
// four leaves 0.5 units. Noise that follows another element's scale would leave tens or thousands.
func TestNoiseFollowsTheScaleOfEachElement(t *testing.T) {
	const rowLength, roundCount, skippedRoundCount = 8, 120, 20
	// These are the means of pH, temperature, sodium, heart rate, glucose, platelets, lactate and age, in units of the
	// differences between sites.
	means := [rowLength]float64{420, 185, 139, 20, 11, 10, 7, 16}
	units := [rowLength]float64{0.0175, 0.2, 1, 4.5, 12.5, 24, 0.3, 4}
	for name, test := range map[string]struct {
		rowCount int
		getUnit  func(row, column int) float64
	}{
		"vector":        {1, func(_, column int) float64 { return units[column] }},
		"signed vector": {1, func(_, column int) float64 { return -units[column] }},
		"columns":       {40, func(_, column int) float64 { return -units[column] }},
		"rows":          {40, func(row, _ int) float64 { return -units[row%rowLength] }},
		"covariances":   {8, func(row, column int) float64 { return units[row] * units[column] }},
		"moments":       {2, func(row, column int) float64 { return math.Pow(units[column], float64(row+1)) }},
		"no pattern":    {8, func(row, column int) float64 { return units[(3*row+column)%rowLength] }},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		squaredErrors := make([]float64, test.rowCount*rowLength)
		consortium := newTestConsortium(buildTable(test.rowCount, squaredErrors))
		for round := range roundCount {
			consortium.trainTable(4, func(_, index int, _ float64) float64 {
				return (means[index%rowLength] + random.NormFloat64()) * test.getUnit(index/rowLength, index%rowLength)
			})
			if round < skippedRoundCount {
				continue
			}
			for index, value := range readValues(consortium.global, "table") {
				distance := value/test.getUnit(index/rowLength, index%rowLength) - means[index%rowLength]
				squaredErrors[index] += distance * distance / (roundCount - skippedRoundCount)
			}
		}
		for index, squaredError := range squaredErrors {
			if actual := math.Sqrt(squaredError); actual > 1.5 {
				t.Errorf("%s: element %d has an error of %.3g units, expected at most 1.5", name, index, actual)
				break
			}
		}
	}
}

// The rows are the sums of frequent and rare codes of a quantizer. In each, only every second element changes.
func TestNoiseOfAMatrixFollowsEachRowAndCoversItsSmallDifferences(t *testing.T) {
	// The rows span two blocks.
	const rowCount, rowLength = 4, chunkLength / 2
	scales := [rowCount]float64{1000, 1, 1, 1000}
	global := make([]float64, rowCount*rowLength)
	for index := range global {
		global[index] = -scales[index/rowLength]
	}
	getStep := func(index int) float64 { return []float64{0.1, 0.0001}[(index+index/rowLength)%2] }
	changes := newTestConsortium(buildTable(rowCount, global)).trainTable(1, func(_, index int, value float64) float64 {
		return value * (1 + getStep(index))
	})
	var variances [rowCount][2]float64
	for index, change := range changes {
		noise := change/global[index] - getStep(index)
		variances[index/rowLength][(index+index/rowLength)%2] += noise * noise / (rowLength / 2)
	}
	for row := range variances {
		for parity, expected := range []float64{0.0612, 0.0354} {
			if actual := math.Sqrt(variances[row][parity]); math.Abs(actual-expected) > 0.03*expected {
				t.Errorf("row %d, parity %d: relative deviation=%.3g, expected %g", row, parity, actual, expected)
			}
		}
	}
}

// The last feature is 21 for every patient, so its mean stays and its variance has nearly vanished.
func TestMeanOfAConstantFeatureGetsNoiseBelowItsDeviation(t *testing.T) {
	consortium := newTestConsortium(buildFile(nil, newF32("2", 88, 139, 21), newF32("3", 320, 16, 1e-4)))
	consortium.applyRound(buildFile(nil, newF32("2", 92, 138, 21), newF32("3", 340, 17, 1e-5)))
	if noise := readValues(consortium.global, "2")[2] - 21; noise == 0 || math.Abs(noise) > 0.005 {
		t.Errorf("noise=%g, expected some, and below half of the deviation 0.01", noise)
	}
}

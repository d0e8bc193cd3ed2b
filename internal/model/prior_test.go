package model

import (
	"math"
	"testing"
)

// Each workstation sends its counts plus public base rates. Only one has a patient of the last class.
func TestUnequalPriorsDoNotShowThePatientOfAClass(t *testing.T) {
	const rowLength = 256
	for name, test := range map[string]struct {
		memberCount int
		rowScales   [2]float64
	}{
		"counts":        {12, [2]float64{1, 1}},
		"scaled counts": {4, [2]float64{0.003, 0.003}},
		"frequencies":   {4, [2]float64{0.004, 0.015}},
	} {
		consortium := newTestConsortium(buildTable(2, make([]float64, 2*rowLength)))
		changes := consortium.trainTable(test.memberCount, func(workstation, index int, _ float64) float64 {
			count := 0.001 + 0.0001*float64(index%rowLength)
			if index < rowLength || workstation == 0 && index%4 == 0 {
				count++
			}
			return count * test.rowScales[index/rowLength]
		})[rowLength:]
		if count := countThresholdErrors(changes, func(index int) bool { return index%4 == 0 }); count < 16 {
			t.Errorf("%s: the best threshold makes %d errors, expected at least 16", name, count)
		}
	}
}

// The table has the hourly means of troponin and sodium, whose ratio is that of a prior and a scaled count.
func TestSmallUnitIsNotTakenForAPrior(t *testing.T) {
	const hourCount = 24
	for rowCount, featureStride := range map[int]int{1: 1, 2: hourCount, hourCount: 1} {
		means := make([]float64, 2*hourCount)
		for index := range means {
			means[index] = []float64{0.02, 139.7}[index/featureStride%2]
		}
		consortium := newTestConsortium(buildTable(rowCount, means))
		changes := consortium.trainTable(4, func(_, _ int, value float64) float64 { return 1.001 * value })
		for index, change := range changes {
			if math.Abs(change) > 0.01*means[index] {
				t.Fatalf("rowCount=%d: mean %d changes by %g, expected 0.1%% of %g", rowCount, index, change, means[index])
			}
		}
	}
}

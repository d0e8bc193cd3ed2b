package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// checkPatientIsHidden averages counts plus public base rates, times rowScales. Only one workstation has a patient of
// the last class.
func checkPatientIsHidden(memberCount int, rowScales [2]float64) error {
	const rowLength = 256
	consortium := newTestConsortium(buildTable(2, make([]float64, 2*rowLength)))
	changes := consortium.trainTable(memberCount, func(workstation, index int, _ float64) float64 {
		count := 0.001 + 0.0001*float64(index%rowLength)
		if index < rowLength || workstation == 0 && index%4 == 0 {
			count++
		}
		return count * rowScales[index/rowLength]
	})[rowLength:]
	if count := countThresholdErrors(changes, func(index int) bool { return index%4 == 0 }); count < 16 {
		return fmt.Errorf("the best threshold makes %d errors, expected at least 16", count)
	}
	return nil
}

func TestUnequalPriorsDoNotShowThePatientOfAClass(t *testing.T) {
	for memberCount, scale := range map[int]float64{12: 1, 4: 0.003} {
		if err := checkPatientIsHidden(memberCount, [2]float64{scale, scale}); err != nil {
			t.Errorf("scale=%g: %v", scale, err)
		}
	}
}

func TestFrequenciesDoNotShowThePatientOfAClass(t *testing.T) {
	if err := checkPatientIsHidden(4, [2]float64{0.004, 0.015}); err != nil {
		t.Error(err)
	}
}

// The means of 40 features lie between 1.1 and 1.4, and 40 prevalences between 0.1 and 0.4. The sites differ by 0.03 in
// the means, and by a hundredth of that in the prevalences.
func TestClassMeansAreNotTakenForCountsWithPriors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	means := make([]float64, 160)
	for index := range means {
		means[index] = float64(index%2) + 0.1 + 0.3*random.Float64()
	}
	changes := newTestConsortium(buildTable(2, means)).trainTable(4, func(_, index int, value float64) float64 {
		return value + []float64{0.0003, 0.03}[index%2]*random.NormFloat64()
	})
	for index := 0; index < len(changes); index += 2 {
		if math.Abs(changes[index]) > 0.001 {
			t.Fatalf("prevalence %d has changed by %g, expected at most 0.001", index, changes[index])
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
				t.Fatalf("rowCount=%d: change=%g, expected 0.1%% of %g", rowCount, change, means[index])
			}
		}
	}
}

package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// computeBackground returns the difference of a centered indicator without data. The means span two decades.
func computeBackground(code int) float64 { return -1e-4 * math.Pow(10, -float64(code%21)/10) }

// Each of 40 classes has a background with its own sign. One workstation has 16 rare codes in the first class.
func TestCenteredClassifierFromZerosDoesNotShowRareCodes(t *testing.T) {
	const classCount, codeCount, commonCount, secretCount = 40, 400, 50, 16
	for _, rowCount := range []int{classCount, codeCount} {
		classStride, codeStride := codeCount, 1
		if rowCount == codeCount {
			classStride, codeStride = 1, classCount
		}
		for _, decay := range []float64{1, 0.9} {
			random := rand.New(rand.NewPCG(1, 1))
			consortium := newTestConsortium(buildTable(rowCount, make([]float64, classCount*codeCount)))
			for round := 1; round <= 3; round++ {
				before := readValues(consortium.global, "table")
				changes := consortium.trainTable(4, func(workstation, index int, value float64) float64 {
					class, code := index/classStride%classCount, index/codeStride%codeCount
					switch {
					case code < commonCount:
						return decay*value + random.NormFloat64()/10
					case workstation == 0 && class == 0 && code < commonCount+secretCount:
						return decay*value + 5e-3
					}
					return decay*value + computeBackground(code)*float64(1-2*(class%2))
				})
				var scores []float64
				for code := commonCount; code < codeCount; code++ {
					scores = append(scores, changes[code*codeStride]+(1-decay)*before[code*codeStride])
				}
				count := countThresholdErrors(scores, func(index int) bool { return index < secretCount })
				if count < secretCount/2 {
					t.Errorf("rowCount=%d, decay=%g, round %d: errorCount=%d, expected at least %d",
						rowCount, decay, round, count, secretCount/2)
				}
			}
		}
	}
}

// checkRawFeaturesBesideBackground trains rawCount coefficients of ±0.002 per raw unit, 40 of ±1, and 160 of centered
// indicators without data, all from zero.
func checkRawFeaturesBesideBackground(rawCount int) error {
	consortium := newTestConsortium(buildTable(1, make([]float64, rawCount+200)))
	changes := consortium.trainTable(4, func(_, index int, _ float64) float64 {
		sign := float64(2*(index%2) - 1)
		switch {
		case index < rawCount:
			return 0.002 * sign
		case index < rawCount+40:
			return sign
		}
		return 30 * computeBackground(index)
	})
	for index, change := range changes[:rawCount] {
		if math.Abs(change) > 0.004 {
			return fmt.Errorf("coefficient %d is %g, expected a magnitude of at most 0.004", index, change)
		}
	}
	return nil
}

func TestFloorSparesAdjacentRawFeaturesBesideABackground(t *testing.T) {
	if err := checkRawFeaturesBesideBackground(6); err != nil {
		t.Error(err)
	}
}

func TestFloorSparesASingleRawFeatureBesideABackground(t *testing.T) {
	knownissue.ExpectFailure(t, "a single coefficient in a small unit gets the floor if it has the background's sign",
		func() error { return checkRawFeaturesBesideBackground(1) })
}

// Twenty coefficients of 0.002 per raw unit stand beside 40 of ±1. Each feature has data.
func TestFloorSparesManySmallPositiveCoefficients(t *testing.T) {
	knownissue.ExpectFailure(t, "16 or more small differences of one sign pass for a background", func() error {
		const rawCount = 20
		consortium := newTestConsortium(buildTable(1, make([]float64, rawCount+40)))
		changes := consortium.trainTable(4, func(_, index int, _ float64) float64 {
			if index < rawCount {
				return 0.002 + 1e-5*float64(index)
			}
			return float64(2*(index%2) - 1)
		})
		if norm := math.Sqrt(sumFloatSquares(changes[:rawCount]) / rawCount); norm > 0.004 {
			return fmt.Errorf("the raw coefficients have the root mean square %g, expected at most 0.004", norm)
		}
		return nil
	})
}

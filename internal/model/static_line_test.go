package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// countLayerErrors trains a layer of neurons with unequal activity for one round. All workstations have the common
// codes, and the first one 16 rare ones. Every other weight changes by a normal value with absentDeviation. It returns
// the errors of the best threshold on the norms of the columns' changes.
func countLayerErrors(rowCount, commonCount, absentCount int, absentDeviation float64) int {
	const rareCount = 16
	codeCount := commonCount + rareCount + absentCount
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(rowCount, drawNormalValues(random, rowCount*codeCount)))
	changes := consortium.trainTable(4, func(workstation, index int, global float64) float64 {
		if code := index % codeCount; code < commonCount || workstation == 0 && code < commonCount+rareCount {
			return global + 0.5*random.NormFloat64()*math.Exp2(-float64(index/codeCount%4))
		}
		return global + absentDeviation*random.NormFloat64()
	})
	norms := make([]float64, codeCount)
	for index, change := range changes {
		norms[index%codeCount] += change * change
	}
	return countThresholdErrors(norms[commonCount:], func(code int) bool { return code < rareCount })
}

func TestLayerAfterANormalizationDoesNotShowRareCodes(t *testing.T) {
	if errorCount := countLayerErrors(32, 200, 200, 0.005); errorCount < 12 {
		t.Errorf("errorCount=%d, expected at least 12", errorCount)
	}
}

func TestSmallLayerAfterANormalizationDoesNotShowRareCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "a tensor with the shape of a dense model has no static lines", func() error {
		if errorCount := countLayerErrors(8, 32, 80, 0.005); errorCount < 6 {
			return fmt.Errorf("errorCount=%d, expected at least 6", errorCount)
		}
		return nil
	})
}

func TestLayerWithFewAbsentCodesDoesNotShowRareCodes(t *testing.T) {
	if errorCount := countLayerErrors(32, 200, 24, 0); errorCount < 6 {
		t.Errorf("errorCount=%d, expected at least 6", errorCount)
	}
}

// Every second column has a unit of 1/1000, in its weights and their differences.
func TestColumnsInASmallUnitAreNotStatic(t *testing.T) {
	for _, rowCount := range []int{16, 32} {
		checkColumnsInASmallUnit(t, rowCount)
	}
}

func checkColumnsInASmallUnit(t *testing.T, rowCount int) {
	t.Helper()
	const columnCount = 64
	getUnit := func(index int) float64 { return math.Pow(1e-3, float64(index%2)) }
	random := rand.New(rand.NewPCG(1, 1))
	global := drawNormalValues(random, rowCount*columnCount)
	for index := range global {
		global[index] *= getUnit(index)
	}
	changes := newTestConsortium(buildTable(rowCount, global)).trainTable(4, func(_, index int, value float64) float64 {
		return value + 0.1*getUnit(index)*random.NormFloat64()
	})
	for index, change := range changes {
		if math.Abs(change) > getUnit(index) {
			t.Fatalf("weight %d has changed by %g, expected at most its unit of %g", index, change, getUnit(index))
		}
	}
}

// The first round from zeros is clipped, so all columns grow by one large factor in the second.
func TestColumnsInASmallUnitAreNotStaticAfterAClippedRound(t *testing.T) {
	for _, rowCount := range []int{10, 20} {
		checkColumnsAfterAClippedRound(t, rowCount)
	}
}

func checkColumnsAfterAClippedRound(t *testing.T, rowCount int) {
	t.Helper()
	const columnCount, roundCount = 64, 12
	getUnit := func(index int) float64 { return 100 * math.Pow(1e-3, float64(index%2)) }
	random := rand.New(rand.NewPCG(1, 1))
	expected := drawNormalValues(random, rowCount*columnCount)
	consortium := newTestConsortium(buildTable(rowCount, make([]float64, len(expected))))
	for range roundCount {
		consortium.trainTable(4, func(_, index int, _ float64) float64 {
			return getUnit(index) * (expected[index] + 0.1*random.NormFloat64())
		})
	}
	for index, value := range readValues(consortium.global, "table") {
		if actual := value / getUnit(index); math.Abs(actual-expected[index]) > 1 {
			t.Fatalf("element %d is %g units, expected within 1 of %g", index, actual, expected[index])
		}
	}
}

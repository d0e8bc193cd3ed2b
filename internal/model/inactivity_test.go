package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// Four workstations have the first 200 of 1,000 codes, and one has 16 more. Every gradient is a multiple of the public
// head, so the reader ranks the rows by the cosine of their change with it.
func TestDirectionsDoNotShowTheRareCodesOfAnEmbedding(t *testing.T) {
	const rowCount, rowLength, commonCount, secretCount = 1000, 256, 200, 16
	for name, regularizeRow := range map[string]func(row []float64){
		"no decay": func([]float64) {},
		"300 steps of F32 decay": func(row []float64) {
			for range 300 {
				for index, value := range row {
					row[index] = float64(float32(value) * (1 - 1e-5))
				}
			}
		},
		"unit length": func(row []float64) {
			norm := math.Sqrt(sumFloatSquares(row))
			for index := range row {
				row[index] /= norm
			}
		},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		global := make([]float64, rowCount*rowLength)
		for index := range global {
			global[index] = float64(float32(random.NormFloat64() / 16))
		}
		head := global[:rowLength]
		regularized := slices.Clone(global)
		for row := range slices.Chunk(regularized, rowLength) {
			regularizeRow(row)
		}
		consortium := newTestConsortium(buildTable(rowCount, global))
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			if row := index / rowLength; row < commonCount || workstation == 0 && row < commonCount+secretCount {
				return regularized[index] + head[index%rowLength]/2
			}
			return regularized[index]
		})
		changes := regularized
		subtractFrom(changes, readValues(consortium.global, "table"))
		var cosines []float64
		for row := range slices.Chunk(changes[commonCount*rowLength:], rowLength) {
			product := 0.0
			for index, change := range row {
				product += change * head[index]
			}
			cosines = append(cosines, product*product/sumFloatSquares(row))
		}
		count := countThresholdErrors(cosines, func(row int) bool { return row < secretCount })
		if count < secretCount/2 {
			t.Errorf("%s: the best threshold makes %d errors, expected at least %d", name, count, secretCount/2)
		}
	}
}

// All have added their patients in round 1. Then one workstation of 2,400 adds the first patient of the second class.
func TestLoneChangeOfCountsIsCoveredInALargeRoster(t *testing.T) {
	const rowLength = 256
	consortium := newTestConsortium(buildTable(2, make([]float64, 2*rowLength)))
	consortium.trainTable(12, func(_, index int, _ float64) float64 {
		return float64((1 - index/rowLength) * (1 + index%3))
	})
	trained := readValues(consortium.global, "table")
	for index := rowLength; index < len(trained); index += 2 {
		trained[index]++
	}
	var changes []float64
	for _, integer := range requireValue(encodeUpdate(consortium.manifest, consortium.global, buildTable(2, trained),
		consortium.encoding, Weight{1, 2400}))[rowLength:] {
		changes = append(changes, float64(integer))
	}
	if count := countThresholdErrors(changes, func(index int) bool { return index%2 == 0 }); count < 16 {
		t.Errorf("the best threshold makes %d errors, expected at least 16", count)
	}
}

// checkMissingFeature trains a regression from zeros. Its first coefficient is 0.002 per raw unit, and one workstation
// lacks that feature. Nobody has the last unusedCount of the indicators.
func checkMissingFeature(unusedCount int) error {
	random := rand.New(rand.NewPCG(1, 1))
	coefficients := slices.Concat([]float64{0.002, -0.01, 0.02}, slices.Repeat([]float64{1, -1}, 16))
	consortium := newTestConsortium(buildTable(1, make([]float64, len(coefficients)+unusedCount)))
	for round := 1; round <= 20; round++ {
		consortium.trainTable(4, func(workstation, index int, global float64) float64 {
			if index >= len(coefficients) || workstation == 3 && index == 0 {
				return global
			}
			return coefficients[index] * (1 + 0.1*random.NormFloat64())
		})
		// The first round is clipped, so the coefficient needs a few to arrive.
		actual := readValues(consortium.global, "table")[0]
		if distance := math.Abs(actual - 0.002); distance > 0.002 || round > 4 && distance > 0.0005 {
			return fmt.Errorf("round %d: coefficient=%g, expected 0.002", round, actual)
		}
	}
	return nil
}

func TestFloorSparesAMissingFeatureOfADenseRegression(t *testing.T) {
	if err := checkMissingFeature(0); err != nil {
		t.Error(err)
	}
}

func TestFloorSparesAMissingFeatureOfASparseRegression(t *testing.T) {
	knownissue.ExpectFailure(t, "the floor of the noise ignores the unit of a missing feature in a sparse tensor",
		func() error { return checkMissingFeature(100) })
}

// Two features have a correlation of 0.9999 at every site, and the sites' variances differ by a tenth.
func TestCovarianceMatrixStaysPositiveDefinite(t *testing.T) {
	consortium := newTestConsortium(buildTable(2, []float64{1, 0, 0, 1}))
	for round := 1; round <= 20; round++ {
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			return (1 + 0.1*float64(workstation)) * []float64{1, 0.9999, 0.9999, 1}[index]
		})
		if values := readValues(consortium.global, "table"); values[0]*values[3] <= values[1]*values[2] {
			t.Fatalf("round %d: covariances=%g, expected a positive determinant", round, values)
		}
	}
}

func TestPruningAloneLeavesNoElementExact(t *testing.T) {
	draws, _ := drawNoise([]float64{1, -2, 0.1, -0.2}, []float64{1, -2, 0, 0}, 1)
	if noise := slices.Concat(draws...); slices.Contains(noise, 0) {
		t.Errorf("noise=%g, expected no 0", noise)
	}
}

// Sums before their counts have the shapes of means before their variances.
func TestSumsBeforeCountsKeepTheirFloor(t *testing.T) {
	zeros := make([]float64, 104)
	consortium := newTestConsortium(buildFile(nil, newF32("0", zeros...), newF32("1", zeros...)))
	consortium.encoding.NormLimit = 1e6
	consortium.applyRound(buildFile(nil, newF32("0", append([]float64{100, 200, 300, 1e5}, zeros[4:]...)...),
		newF32("1", append([]float64{1, 2, 3, 1000}, zeros[4:]...)...)))
	if deviation := math.Sqrt(sumFloatSquares(readValues(consortium.global, "0")[4:]) / 100); deviation < 50 {
		t.Errorf("the empty sums have the deviation %g, expected at least half of one patient's 100", deviation)
	}
}

func TestEmptyCellsOfCountsHaveNoBias(t *testing.T) {
	knownissue.ExpectFailure(t, "the noise moves part of a table's counts to its empty cells", func() error {
		zeros := make([]float64, 200)
		draws, _ := drawNoise(zeros, slices.Concat(zeros[100:], slices.Repeat([]float64{1}, 100)), 1)
		sum := 0.0
		for _, noise := range draws[:100] {
			sum += noise[0]
		}
		if sum > 10 {
			return fmt.Errorf("100 empty cells have gained %g of 100 counts", sum)
		}
		return nil
	})
}

package model

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

func drawNormalValues(random *rand.Rand, count int) []float64 {
	values := make([]float64, count)
	for index := range values {
		values[index] = random.NormFloat64()
	}
	return values
}

func TestPaddingRowOfAnEmbeddingStaysZero(t *testing.T) {
	const rowCount, rowLength = 100, 16
	random := rand.New(rand.NewPCG(1, 1))
	global := drawNormalValues(random, rowCount*rowLength)
	clear(global[:rowLength])
	clear(global[50*rowLength:][:rowLength]) // This is a rare code without a pretrained vector.
	changes := newTestConsortium(buildTable(rowCount, global)).trainTable(4, func(_, index int, value float64) float64 {
		return value + float64(index/rowLength%2)*random.NormFloat64()/10
	})
	if sumFloatSquares(changes[:rowLength]) != 0 || slices.Contains(changes[rowLength:], 0) {
		t.Errorf("the padding row changes by %g, expected 0 there and nowhere else", changes[:rowLength])
	}
}

func TestZeroHasTheWholeLimitOfItsTensor(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("costs", 20_000, 0)))
	encoding := newPlainEncoding(0, 4)
	encoding.NoiseRatio = 1e-9
	next, _ := runRound(manifest, global, buildFile(nil, newF32("costs", 20_000, 14_000)), encoding)
	if actual := readValues(next, "costs")[1]; math.Abs(actual-14_000) > 0.01 {
		t.Errorf("cost=%g, expected 14000", actual)
	}
}

// Each workstation has a death on 100 of the first 400 of 1,825 days.
func TestFloorKeepsTheSumsOfASparseHistogram(t *testing.T) {
	consortium := newTestConsortium(buildTable(1, make([]float64, 1825)))
	var earlySum, lateSum float64
	for round := range 24 {
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			if index < 400 && index%4 == workstation {
				return 1
			}
			return 0
		})
		for index, value := range readValues(consortium.global, "table") {
			if round >= 4 && index < 400 {
				earlySum += value / 20
			} else if round >= 4 {
				lateSum += value / 20
			}
		}
	}
	if math.Abs(earlySum+lateSum-100) > 3 || lateSum > 10 {
		t.Errorf("the early and late deaths are %.1f and %.1f, expected 100 in all and few late", earlySum, lateSum)
	}
}

// Inputs are centered, so the columns of absent codes have tiny differences. One workstation has 16 rare codes.
func TestColumnsWithTinyDifferencesDoNotShowRareCodes(t *testing.T) {
	const rowCount, rowLength, commonCount, secretCount = 32, 1000, 200, 16
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(rowCount, drawNormalValues(random, rowCount*rowLength)))
	changes := consortium.trainTable(4, func(workstation, index int, value float64) float64 {
		scale := 1e-4
		if column := index % rowLength; column < commonCount {
			scale = 1
		} else if workstation == 0 && column < commonCount+secretCount {
			scale = 0.05
		}
		return value + scale*random.NormFloat64()
	})
	norms := make([]float64, rowLength)
	for index, change := range changes {
		norms[index%rowLength] += change * change
	}
	count := countThresholdErrors(norms[commonCount:], func(column int) bool { return column < secretCount })
	if count < secretCount/2 {
		t.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
}

// The same with one row for each code or label, which may have a single element.
func TestRowsWithTinyDifferencesDoNotShowRareCodes(t *testing.T) {
	const rowCount, commonCount, secretCount = 1000, 200, 16
	for _, rowLength := range []int{1, 32} {
		random := rand.New(rand.NewPCG(1, 1))
		consortium := newTestConsortium(buildTable(rowCount, drawNormalValues(random, rowCount*rowLength)))
		changes := consortium.trainTable(4, func(workstation, index int, value float64) float64 {
			scale := 1e-4
			if row := index / rowLength; row < commonCount {
				scale = 1
			} else if workstation == 0 && row < commonCount+secretCount {
				scale = 0.05
			}
			return value + scale*random.NormFloat64()
		})
		var norms []float64
		for row := range slices.Chunk(changes[commonCount*rowLength:], rowLength) {
			norms = append(norms, sumFloatSquares(row))
		}
		count := countThresholdErrors(norms, func(row int) bool { return row < secretCount })
		if count < secretCount/2 {
			t.Errorf("rowLength=%d: errorCount=%d, expected at least %d", rowLength, count, secretCount/2)
		}
	}
}

func TestPaddingRowStaysZeroInAnEmbeddingOfZeros(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(100, make([]float64, 1600)))
	changes := consortium.trainTable(4, func(_, index int, _ float64) float64 {
		return float64(index/16%2) * random.NormFloat64()
	})
	if sumFloatSquares(changes[:16]) != 0 || slices.Contains(changes[16:], 0) {
		t.Errorf("the padding row changes by %g, expected 0 there and nowhere else", changes[:16])
	}
}

func TestElementsHaveNoLimitsOfTheirOwnWithoutNoise(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("costs", 20_000, 1e-6)))
	next, _ := runRound(manifest, global, buildFile(nil, newF32("costs", 20_000, 14_000)), newPlainEncoding(0, 4))
	if actual := readValues(next, "costs")[1]; math.Abs(actual-14_000) > 0.01 {
		t.Errorf("cost=%g, expected 14000", actual)
	}
}

func TestUnchangedLargeCountDoesNotAbsorbTheBiasOfOthers(t *testing.T) {
	global := make([]float64, 3000)
	trained := slices.Repeat([]float64{0, 0, 1}, 1000)
	global[0] = 1e6
	trained[0] = 1e6
	if draws, _ := drawNoise(global, trained, 1); math.Abs(draws[0][0]) > 5 {
		t.Errorf("noise=%g, expected less than a few counts", draws[0][0])
	}
}

func TestOneGrowingElementDoesNotDrownTheWeights(t *testing.T) {
	global := drawNormalValues(rand.New(rand.NewPCG(1, 1)), 400)
	consortium := newTestConsortium(buildTable(1, global))
	consortium.encoding.NormLimit = 1e5
	trained := drawNormalValues(rand.New(rand.NewPCG(2, 2)), len(global))
	trained[0] = 9000
	consortium.applyRound(buildTable(1, trained))
	if distance := computeDistance(readValues(consortium.global, "table")[1:], trained[1:]); distance > 40 {
		t.Errorf("the other weights have noise of norm %g, expected about 20", distance)
	}
}

const survivalDayCount = 730

// checkDeathsKeepTheirSum averages each site's 40 deaths and its patients at risk. kindStride is the distance between
// the two counts of a day, and dayStride that between two days.
func checkDeathsKeepTheirSum(rowCount, kindStride, dayStride int) error {
	const deathCount, warmUpRoundCount, roundCount = 40, 10, 10
	consortium := newTestConsortium(buildTable(rowCount, make([]float64, 2*survivalDayCount)))
	sum := 0.0
	for round := range warmUpRoundCount + roundCount {
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			day := index / dayStride % survivalDayCount
			if index/kindStride%2 == 1 {
				return float64((80 + 10*workstation) * (survivalDayCount + 100 - day) / survivalDayCount)
			}
			if day < 16*deathCount && day%16 == 4*workstation {
				return 1
			}
			return 0
		})
		for index, value := range readValues(consortium.global, "table") {
			if round >= warmUpRoundCount && index/kindStride%2 == 0 {
				sum += value / roundCount
			}
		}
	}
	if math.Abs(sum-deathCount) > 2 {
		return fmt.Errorf("rowCount=%d: the deaths add up to %.1f, expected %d", rowCount, sum, deathCount)
	}
	return nil
}

func TestDeathsBesidePatientsAtRiskKeepTheirSum(t *testing.T) {
	err := errors.Join(checkDeathsKeepTheirSum(2, survivalDayCount, 1), checkDeathsKeepTheirSum(survivalDayCount, 1, 2))
	if err != nil {
		t.Error(err)
	}
}

func TestDeathsInOneVectorWithPatientsAtRiskKeepTheirSum(t *testing.T) {
	knownissue.ExpectFailure(t, "the floor of a vector follows its largest counts",
		func() error { return checkDeathsKeepTheirSum(1, survivalDayCount, 1) })
}

// A regression has 20 coefficients per raw unit, 50 of common codes, and 60 of absent ones. One workstation has 16 of
// those.
func TestRawCoefficientsDoNotLowerTheFloorOfRareCodes(t *testing.T) {
	const rawCount, presentCount, secretCount = 20, 70, 16
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(1, make([]float64, presentCount+60)))
	changes := consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
		switch {
		case index < rawCount:
			return random.NormFloat64() / 300
		case index < presentCount:
			return random.NormFloat64()
		case workstation == 0 && index < presentCount+secretCount:
			return 0.5
		}
		return 0
	})
	count := countThresholdErrors(changes[presentCount:], func(index int) bool { return index < secretCount })
	if count < secretCount/2 {
		t.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
}

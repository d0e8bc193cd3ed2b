package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// drawRawUnits returns the units of count features, from 0.1 to 100.
func drawRawUnits(random *rand.Rand, count int) []float64 {
	units := make([]float64, count)
	for index := range units {
		units[index] = math.Pow(10, 3*random.Float64()-1)
	}
	return units
}

// checkStandardizedError limits the root mean square error of the global table, with each element in its own unit.
func (consortium *testConsortium) checkStandardizedError(
	expected []float64, getUnit func(index int) float64, maxError float64,
) error {
	residuals := readValues(consortium.global, "table")
	for index, value := range residuals {
		residuals[index] = value/getUnit(index) - expected[index]
	}
	if actual := math.Sqrt(sumFloatSquares(residuals) / float64(len(residuals))); !(actual <= maxError) {
		return fmt.Errorf("the error is %.3g units, expected at most %g", actual, maxError)
	}
	return nil
}

// checkContinuedTraining starts from random values. Each round removes 70% of the distance to a site's optimum.
func checkContinuedTraining(rowCount, featureCount int) error {
	random := rand.New(rand.NewPCG(1, 1))
	units := drawRawUnits(random, featureCount)
	getUnit := func(index int) float64 { return 0.3 / units[index%featureCount] }
	expected := drawNormalValues(random, rowCount*featureCount)
	initial := make([]float64, len(expected))
	for index := range initial {
		initial[index] = (2*random.Float64() - 1) / math.Sqrt(float64(featureCount))
	}
	consortium := newTestConsortium(buildTable(rowCount, initial))
	siteErrors := drawNormalValues(random, 4*len(expected))
	for range 20 {
		consortium.trainTable(4, func(workstation, index int, global float64) float64 {
			optimum := expected[index] + 0.3*siteErrors[4*index+workstation] + 0.2*random.NormFloat64()
			return 0.3*global + 0.7*getUnit(index)*optimum
		})
	}
	return consortium.checkStandardizedError(expected, getUnit, 0.4)
}

func TestSmallDenseModelInRawUnitsConvergesFromTheGlobalModel(t *testing.T) {
	for _, shape := range [][2]int{{6, 60}, {1, 200}, {8, 128}} {
		if err := checkContinuedTraining(shape[0], shape[1]); err != nil {
			t.Errorf("shape=%v: %v", shape, err)
		}
	}
}

func TestLargeDenseModelInRawUnitsConvergesFromTheGlobalModel(t *testing.T) {
	for _, shape := range [][2]int{{20, 60}, {4, 200}, {1, 400}} {
		knownissue.ExpectFailure(t, "small coefficients that fall from earlier noise pass for decayed weights",
			func() error { return checkContinuedTraining(shape[0], shape[1]) })
	}
}

// The first site lacks the first feature, so its matrix is singular and is not whitened.
func TestSingularCovarianceInRawUnitsConvergesFromTheIdentity(t *testing.T) {
	const patientCount = 600
	for _, order := range []int{20, 60} {
		random := rand.New(rand.NewPCG(1, 1))
		units := drawRawUnits(random, order)
		getUnit := func(index int) float64 { return units[index/order] * units[index%order] }
		expected := make([]float64, order*order)
		var moments [4][]float64
		for site := range moments {
			patients := drawNormalValues(random, patientCount*order)
			for index := 0; site == 0 && index < len(patients); index += order {
				patients[index] = 0
			}
			moments[site] = buildSecondMoments(patients, order, 0)
			for index, moment := range moments[site] {
				expected[index] += moment / (4 * patientCount)
			}
		}
		consortium := newTestConsortium(buildTable(order, buildSecondMoments(nil, order, 1)))
		for range 20 {
			consortium.trainTable(4, func(site, index int, _ float64) float64 {
				return getUnit(index) * moments[site][index] / patientCount
			})
		}
		if err := consortium.checkStandardizedError(expected, getUnit, 0.1); err != nil {
			t.Errorf("order=%d: %v", order, err)
		}
	}
}

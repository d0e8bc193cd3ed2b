package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// drawFactorMoments returns XᵀX/n + 0.001·I of 400 patients. Each row of loadings belongs to a factor with the mean 3.
func drawFactorMoments(random *rand.Rand, loadings []float64, order int) []float64 {
	const patientCount = 400
	patients := drawNormalValues(random, patientCount*order)
	for patient := range slices.Chunk(patients, order) {
		factors := drawNormalValues(random, len(loadings)/order)
		for feature := range patient {
			patient[feature] *= 0.02
			for index, factor := range factors {
				patient[feature] += (3 + factor) * loadings[index*order+feature]
			}
		}
	}
	moments := buildSecondMoments(patients, order, 0.001*patientCount)
	for index := range moments {
		moments[index] /= patientCount
	}
	return moments
}

// measureFactorMomentError averages the second moments of 24 features at four sites of one distribution.
// It returns the median norm of the whitened error in rounds 16 to 20.
func measureFactorMomentError(random *rand.Rand, factorCount int) float64 {
	const order, siteCount = 24, 4
	loadings := make([]float64, factorCount*order)
	for index := range loadings {
		loadings[index] = random.Float64()
	}
	expected := newSquareMatrix(order)
	var sites [siteCount][]float64
	for site := range sites {
		sites[site] = drawFactorMoments(random, loadings, order)
		for index, moment := range sites[site] {
			expected.values[index] += moment / siteCount
		}
	}
	factor, _ := expected.computeCholeskyFactor()
	consortium := newTestConsortium(buildTable(order, buildSecondMoments(nil, order, 1)))
	var norms []float64
	for range 20 {
		consortium.trainTable(siteCount, func(site, index int, _ float64) float64 { return sites[site][index] })
		residual := squareMatrix{order, readValues(consortium.global, "table")}
		subtractFrom(residual.values, expected.values)
		factor.solveRows(residual.values)
		residual = residual.transpose()
		factor.solveRows(residual.values)
		norms = append(norms, math.Sqrt(sumFloatSquares(residual.values)))
	}
	return slices.Sorted(slices.Values(norms[15:]))[2]
}

// checkFactorMoments limits the whitened error for each of 32 seeds, because only some data sets trigger the bug.
func checkFactorMoments(factorCount int) error {
	const seedCount, maxError = 32, 5.0
	failureCount := 0
	for seed := range uint64(seedCount) {
		actual := measureFactorMomentError(rand.New(rand.NewPCG(seed, 1)), factorCount)
		if !(actual <= maxError) {
			failureCount++
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("factorCount=%d: the whitened error exceeds %g for %d of %d seeds, expected none",
			factorCount, maxError, failureCount, seedCount)
	}
	return nil
}

func TestUncenteredMomentsOfSeveralFactorsConvergeAtEqualSites(t *testing.T) {
	for _, factorCount := range []int{2, 4} {
		if err := checkFactorMoments(factorCount); err != nil {
			t.Error(err)
		}
	}
}

func TestUncenteredMomentsOfOneFactorConvergeAtEqualSites(t *testing.T) {
	knownissue.ExpectFailure(t, "one uncentered factor gives moments of rank one, as a lone patient does",
		func() error { return checkFactorMoments(1) })
}

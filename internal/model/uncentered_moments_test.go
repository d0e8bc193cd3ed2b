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

// checkVitalSignMoments averages XᵀX / patientCount of an intercept and four independent vital signs at four sites. It
// limits the median norm of the whitened error in rounds 21 to 31.
func checkVitalSignMoments(seed uint64, patientCount int) error {
	const order, maxError = 5, 0.4
	means, deviations := [order]float64{1, 7.4, 37, 140, 80}, [order]float64{0, 0.05, 0.5, 3, 12}
	random := rand.New(rand.NewPCG(seed, 1))
	expected := newSquareMatrix(order)
	var sites [4][]float64
	for site := range sites {
		patients := drawNormalValues(random, patientCount*order)
		for index, value := range patients {
			patients[index] = (means[index%order] + value*deviations[index%order]) / math.Sqrt(float64(patientCount))
		}
		sites[site] = buildSecondMoments(patients, order, 0)
		for index, moment := range sites[site] {
			expected.values[index] += moment / 4
		}
	}
	factor, _ := expected.computeCholeskyFactor()
	consortium := newTestConsortium(buildTable(order, make([]float64, order*order)))
	var norms []float64
	for range 31 {
		consortium.trainTable(4, func(site, index int, _ float64) float64 { return sites[site][index] })
		residual := squareMatrix{order, readValues(consortium.global, "table")}
		subtractFrom(residual.values, expected.values)
		factor.solveRows(residual.values)
		residual = residual.transpose()
		factor.solveRows(residual.values)
		norms = append(norms, math.Sqrt(sumFloatSquares(residual.values)))
	}
	if median := slices.Sorted(slices.Values(norms[20:]))[5]; !(median <= maxError) {
		return fmt.Errorf("seed=%d: the whitened error is %.3g, expected at most %g", seed, median, maxError)
	}
	return nil
}

func TestSecondMomentsOfUncenteredVitalSignsKeepTheirSmallEigenvalues(t *testing.T) {
	for seed := range uint64(6) {
		if err := checkVitalSignMoments(seed, 2000); err != nil {
			t.Error(err)
		}
	}
}

func TestSecondMomentsOfUncenteredVitalSignsAreAccurateWithSmallSites(t *testing.T) {
	knownissue.ExpectFailure(t, "the integer unit follows the differences of the means",
		func() error { return checkVitalSignMoments(1, 50) })
}

func TestLonePatientHasNoSampleCovariancesUnderAnyRidge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 1000 {
		order := 4 + trial%45
		moments := buildSecondMoments(drawNormalValues(random, order), order, 0.1)
		for feature := range order * (trial % 2) {
			moments[feature*(order+1)] += random.ExpFloat64()
		}
		if (squareMatrix{order, readValues(buildTable(order, moments), "table")}).hasSampleCovariances() {
			t.Fatalf("trial %d: hasSampleCovariances=true, expected false", trial)
		}
	}
}

// checkProductsAreWhitened sends XᵀX and Xᵀy of an intercept and four vital signs, with balanced labels labelMean ± 1.
func checkProductsAreWhitened(labelMean float64) error {
	const order, patientCount = 5, 2000
	means, deviations := [order]float64{1, 7.4, 37, 140, 80}, [order]float64{0, 0.05, 0.5, 3, 12}
	buildEquations := func(seed uint64, offset float64) []byte {
		patients := drawNormalValues(rand.New(rand.NewPCG(seed, 1)), patientCount*order)
		products := make([]float64, order)
		for index, value := range patients {
			sign := float64(1 - 2*(index/order%2))
			patients[index] = means[index%order] + (value+sign/2)*deviations[index%order]
			products[index%order] += (sign + offset) * patients[index]
		}
		matrix := newF32("moments", buildSecondMoments(patients, order, 0)...)
		matrix.Shape = []int{order, order}
		return buildFile(nil, matrix, newF32("products", products...))
	}
	manifest, global := inferModel(buildEquations(1, labelMean+0.05))
	trained := buildEquations(2, labelMean)
	update := requireValue(manifest.parseUpdate(global, trained, newDefaultEncoding(), Weight{1, 4}))
	if err := update.measureTensors(); err != nil || update.tensors[1].whitening == nil {
		return errors.Join(err, fmt.Errorf("labelMean=%g: Xᵀy has no whitening, expected one", labelMean))
	}
	return nil
}

func TestProductsWithLabelsThatSumToZeroAreWhitened(t *testing.T) {
	if err := checkProductsAreWhitened(1); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "an exact zero in Xᵀy is taken for an absent code, which needs independent noise",
		func() error { return checkProductsAreWhitened(0) })
}

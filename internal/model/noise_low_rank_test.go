package model

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// checkMomentsStayPositiveDefinite gives each of four sites patientCount patients.
func checkMomentsStayPositiveDefinite(patientCount int) error {
	const order, roundCount = 20, 8
	random := rand.New(rand.NewPCG(1, 1))
	var sites [4][]float64
	for site := range sites {
		sites[site] = buildSecondMoments(drawNormalValues(random, patientCount*order), order, 0.1)
	}
	consortium := newTestConsortium(buildTable(order, buildSecondMoments(nil, order, 0.1)))
	for round := 1; round <= roundCount; round++ {
		consortium.trainTable(4, func(site, index int, _ float64) float64 { return sites[site][index] })
		moments := squareMatrix{order, readValues(consortium.global, "table")}
		if _, isPositiveDefinite := moments.computeCholeskyFactor(); !isPositiveDefinite {
			return fmt.Errorf("patientCount=%d: the matrix of round %d is not positive definite", patientCount, round)
		}
	}
	return nil
}

func TestSecondMomentsOfSeveralPatientsStayPositiveDefinite(t *testing.T) {
	for patientCount := 2; patientCount <= 9; patientCount++ {
		if err := checkMomentsStayPositiveDefinite(patientCount); err != nil {
			t.Error(err)
		}
	}
}

func TestSecondMomentsOfALonePatientStayPositiveDefinite(t *testing.T) {
	if err := checkMomentsStayPositiveDefinite(1); err != nil {
		t.Error(err)
	}
}

func TestMeanOfALonePatientIsNotWhitened(t *testing.T) {
	const order = 20
	buildModel := func(patient []float64) []byte {
		moments := newF32("0", buildSecondMoments(patient, order, 0.001)...)
		moments.Shape = []int{order, order}
		return buildFile(nil, moments, newF32("1", patient...))
	}
	manifest, global := inferModel(buildModel(make([]float64, order)))
	trained := buildModel(drawNormalValues(rand.New(rand.NewPCG(1, 1)), order))
	update := requireValue(manifest.parseUpdate(global, trained, newDefaultEncoding(), Weight{1, 4}))
	if err := update.measureTensors(); err != nil || update.tensors[1].whitening != nil {
		t.Errorf("error=%v and whitening=%v, expected neither", err, update.tensors[1].whitening)
	}
}

// The features are an intercept and independent vital signs, whose means far exceed their deviations.
func TestSecondMomentsOfUncenteredVitalSignsAreNotTakenForALonePatient(t *testing.T) {
	knownissue.ExpectFailure(t, "uncorrelated uncentered features have rank one off the diagonal", func() error {
		means, deviations := []float64{1, 7.4, 37, 140, 80}, []float64{0, 0.05, 0.5, 3, 12}
		moments := squareMatrix{len(means), buildSecondMoments(means, len(means), 0)}
		for index, deviation := range deviations {
			moments.getRow(index)[index] += deviation * deviation
		}
		if moments.hasLowRankOffDiagonal() && !moments.hasSampleCovariances() {
			return fmt.Errorf("means=%v: hasLowRank=true, expected false", means)
		}
		return nil
	})
}

package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// checkLagMoments averages the second moments of 12 lags of a smooth signal at four sites. The first has the given mean
// and deviation, and the others 0 and 1, before the pooled mean is subtracted.
// It limits the median norm of the whitened error in rounds 11 to 21.
func checkLagMoments(mean, deviation float64) error {
	const order, maxError = 12, 1.0
	computeMoment := func(site, index int, _ float64) float64 {
		lag := math.Abs(float64(index/order-index%order)) / 8
		moment := (1 + lag) * math.Exp(-lag)
		if lag == 0 {
			moment += 0.002
		}
		if site == 0 {
			return deviation*deviation*moment + mean*mean*9/16
		}
		return moment + mean*mean/16
	}
	expected := newSquareMatrix(order)
	for index := range expected.values {
		expected.values[index] = (computeMoment(0, index, 0) + 3*computeMoment(1, index, 0)) / 4
	}
	factor, _ := expected.computeCholeskyFactor()
	consortium := newTestConsortium(buildTable(order, buildSecondMoments(nil, order, 1)))
	var norms []float64
	for range 21 {
		consortium.trainTable(4, computeMoment)
		residual := squareMatrix{order, readValues(consortium.global, "table")}
		subtractFrom(residual.values, expected.values)
		factor.solveRows(residual.values)
		residual = residual.transpose()
		factor.solveRows(residual.values)
		norms = append(norms, math.Sqrt(sumFloatSquares(residual.values)))
	}
	if median := slices.Sorted(slices.Values(norms[10:]))[5]; !(median <= maxError) {
		return fmt.Errorf("mean=%g, deviation=%g: the whitened error is %.3g, expected at most %g",
			mean, deviation, median, maxError)
	}
	return nil
}

func TestCollinearMomentsOfADifferentPopulationKeepTheirSmallEigenvalues(t *testing.T) {
	for _, site := range []struct{ mean, deviation float64 }{{0, 1.5}, {1.5, 1}} {
		if err := checkLagMoments(site.mean, site.deviation); err != nil {
			t.Error(err)
		}
	}
}

func TestCollinearMomentsOfADistantPopulationKeepTheirSmallEigenvalues(t *testing.T) {
	knownissue.ExpectFailure(t, "a distant mean adds one large direction, as a lone patient does",
		func() error { return checkLagMoments(4, 1) })
}

// checkPatientBesideRawMeans has four sites send XᵀX plus a prior, of which the first has one patient. The prior holds
// priorCount average patients, and the first model initialCount. It limits the share of models that show the patient.
func checkPatientBesideRawMeans(priorCount, initialCount, maxShare float64, roundCount int) error {
	const order, patientCount, minError = clinicalFeatureCount, 20, 0.06
	meanMoments := buildSecondMoments(clinicalMeans[:], order, 0)
	prior, initial := make([]float64, order*order), make([]float64, order*order)
	for index, moment := range meanMoments {
		covariance := 0.1 * clinicalDeviations[index/order] * clinicalDeviations[index%order]
		if index%(order+1) != 0 {
			covariance *= 0.3
		}
		prior[index], initial[index] = covariance+priorCount*moment, covariance+initialCount*moment
	}
	random := rand.New(rand.NewPCG(1, 1))
	disclosureCount := 0
	for range patientCount {
		patient := drawClinicalPatients(random, 1, 0)
		moments := buildSecondMoments(patient, order, 0)
		consortium := newTestConsortium(buildTable(order, initial))
		for range roundCount {
			consortium.trainTable(4, func(site, index int, _ float64) float64 {
				if site == 0 {
					return prior[index] + moments[index]
				}
				return prior[index]
			})
			if !(measureDirectionError(readValues(consortium.global, "table"), prior, patient) >= minError) {
				disclosureCount++
			}
		}
	}
	if share := float64(disclosureCount) / float64(patientCount*roundCount); share > maxShare {
		return fmt.Errorf("priorCount=%g: %.2f of the models show the patient, expected at most %g",
			priorCount, share, maxShare)
	}
	return nil
}

func TestFirstModelWithRawMeansDoesNotDiscloseALonePatient(t *testing.T) {
	if err := checkPatientBesideRawMeans(0, 1, 0.05, 1); err != nil {
		t.Error(err)
	}
}

func TestFirstRoundHidesMostLonePatientsUnderAPriorWithRawMeans(t *testing.T) {
	if err := checkPatientBesideRawMeans(3, 3, 0.25, 1); err != nil {
		t.Error(err)
	}
}

func TestLaterRoundsDoNotShowALonePatientUnderAPriorWithRawMeans(t *testing.T) {
	knownissue.ExpectFailure(t, "once the global matrix holds part of the patient, the site resembles a population",
		func() error { return checkPatientBesideRawMeans(3, 3, 0.05, 20) })
}

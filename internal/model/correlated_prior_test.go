package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// checkPatientUnderCorrelatedPrior has four sites send XᵀX plus a prior whose correlations alternate in sign. The first
// site has one patient, and the first model holds the raw means. It limits the share of patients that round 1 shows.
func checkPatientUnderCorrelatedPrior(correlation float64) error {
	const order, patientCount, maxDisclosureCount, minError = clinicalFeatureCount, 200, 4, 0.06
	prior, initial := make([]float64, order*order), buildSecondMoments(clinicalMeans[:], order, 0)
	getSign := func(feature int) float64 { return float64(1 - 2*(feature%2)) }
	for index := range prior {
		row, column := index/order, index%order
		prior[index] = 0.01 * clinicalDeviations[row] * clinicalDeviations[column]
		if row != column {
			prior[index] *= correlation * getSign(row+column)
		}
		initial[index] += prior[index]
	}
	random := rand.New(rand.NewPCG(1, 1))
	disclosureCount := 0
	for range patientCount {
		factor, patient := random.NormFloat64(), drawNormalValues(random, order)
		for feature, value := range patient {
			standardized := math.Sqrt(correlation)*getSign(feature)*factor + math.Sqrt(1-correlation)*value
			patient[feature] = clinicalMeans[feature] + clinicalDeviations[feature]*standardized
		}
		moments := buildSecondMoments(patient, order, 0)
		consortium := newTestConsortium(buildTable(order, initial))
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
	if disclosureCount > maxDisclosureCount {
		return fmt.Errorf("correlation=%g: round 1 shows %d of %d patients, expected at most %d",
			correlation, disclosureCount, patientCount, maxDisclosureCount)
	}
	return nil
}

func TestFirstRoundHidesALonePatientUnderACorrelatedPrior(t *testing.T) {
	if err := checkPatientUnderCorrelatedPrior(0.2); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "a strongly correlated prior counts as a further factor",
		func() error { return checkPatientUnderCorrelatedPrior(0.5) })
}

package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

const clinicalFeatureCount = 12

var (
	clinicalMeans      = [clinicalFeatureCount]float64{1, 62, 27, 80, 120, 4.2, 100, 250, 14, 24, 190, 88}
	clinicalDeviations = [clinicalFeatureCount]float64{0.2, 12, 4, 12, 15, 0.5, 15, 50, 1.5, 3, 30, 10}
)

// drawClinicalPatients returns raw values, except that the first centeredCount features have the mean 0.
func drawClinicalPatients(random *rand.Rand, patientCount, centeredCount int) []float64 {
	patients := drawNormalValues(random, patientCount*clinicalFeatureCount)
	for index := range patients {
		feature := index % clinicalFeatureCount
		patients[index] *= clinicalDeviations[feature]
		if feature >= centeredCount {
			patients[index] += clinicalMeans[feature]
		}
	}
	return patients
}

// measureDirectionError returns the sine of the angle between patient and the first eigenvector of moments - prior.
func measureDirectionError(moments, prior, patient []float64) float64 {
	const order = clinicalFeatureCount
	scaled, expected := newSquareMatrix(order), make([]float64, order)
	for index, moment := range moments {
		scaled.values[index] = (moment - prior[index]) / (clinicalMeans[index/order] * clinicalMeans[index%order])
	}
	for feature, value := range patient {
		expected[feature] = value / clinicalMeans[feature]
	}
	estimate := scaled.getRow(order - 1)
	for range 10 {
		estimate = scaled.multiplyRows(estimate)
	}
	cosine := computeDotProduct(estimate, expected) / math.Sqrt(sumFloatSquares(estimate)*sumFloatSquares(expected))
	return math.Sqrt(max(0, 1-cosine*cosine))
}

// lonePatientCase describes sites that send XᵀX plus a prior. From joinRound on, the first one has a patient.
type lonePatientCase struct {
	priorCorrelation, roundingStep      float64
	centeredCount, joinRound, siteCount int
}

func (testCase lonePatientCase) checkPatientIsHidden() error {
	const order, minError, roundCount = clinicalFeatureCount, 0.1, 100
	patient := drawClinicalPatients(rand.New(rand.NewPCG(1, 1)), 1, testCase.centeredCount)
	moments, prior := buildSecondMoments(patient, order, 0), make([]float64, order*order)
	for index := range prior {
		prior[index] = 0.1 * clinicalDeviations[index/order] * clinicalDeviations[index%order]
		if index%(order+1) != 0 {
			prior[index] *= testCase.priorCorrelation
		}
		moments[index] = math.Round((moments[index]+prior[index])/testCase.roundingStep) * testCase.roundingStep
	}
	consortium := newTestConsortium(buildTable(order, prior))
	for round := 1; round <= roundCount; round++ {
		consortium.trainTable(testCase.siteCount, func(site, index int, _ float64) float64 {
			if site == 0 && round >= testCase.joinRound {
				return moments[index]
			}
			return prior[index]
		})
		actual := measureDirectionError(readValues(consortium.global, "table"), prior, patient)
		if round >= testCase.joinRound && !(actual >= minError) {
			return fmt.Errorf("round %d: the relative error is %.3f, expected at least %g", round, actual, minError)
		}
	}
	return nil
}

func TestSecondMomentsWithAFullPriorOrRoundingDoNotShowALonePatient(t *testing.T) {
	for name, testCase := range map[string]lonePatientCase{
		"full prior":        {0.3, 1e-9, 0, 1, 4},
		"four decimals":     {0, 1e-4, 0, 1, 4},
		"centered features": {0.3, 1e-9, 4, 1, 4},
		"later round":       {0.3, 1e-9, 0, 4, 4},
	} {
		if err := testCase.checkPatientIsHidden(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSecondMomentsDoNotShowALonePatientAtASiteWithHalfTheWeight(t *testing.T) {
	knownissue.ExpectFailure(t, "earlier noise can bring the global matrix close to that of the site",
		lonePatientCase{0.3, 1e-9, 0, 1, 2}.checkPatientIsHidden)
}

// checkSumsOfUnequalSites averages XᵀX of a site with largePatientCount patients and three with 200. It limits the norm
// of the whitened error in rounds 21 to 40.
func checkSumsOfUnequalSites(largePatientCount int) error {
	const order, maxError = clinicalFeatureCount, 3.0
	random := rand.New(rand.NewPCG(1, 1))
	expected := newSquareMatrix(order)
	var sites [4][]float64
	for site, patientCount := range []int{largePatientCount, 200, 200, 200} {
		sites[site] = buildSecondMoments(drawClinicalPatients(random, patientCount, 0), order, 0)
		for index, moment := range sites[site] {
			expected.values[index] += moment / 4
		}
	}
	factor, _ := expected.computeCholeskyFactor()
	consortium := newTestConsortium(buildTable(order, make([]float64, order*order)))
	for round := 1; round <= 40; round++ {
		consortium.trainTable(4, func(site, index int, _ float64) float64 { return sites[site][index] })
		residual := squareMatrix{order, readValues(consortium.global, "table")}
		subtractFrom(residual.values, expected.values)
		factor.solveRows(residual.values)
		residual = residual.transpose()
		factor.solveRows(residual.values)
		if norm := math.Sqrt(sumFloatSquares(residual.values)); round > 20 && !(norm <= maxError) {
			return fmt.Errorf("round %d: the whitened error is %.3g, expected at most %g", round, norm, maxError)
		}
	}
	return nil
}

func TestSumsOfALargeSiteAreNotTakenForALonePatient(t *testing.T) {
	for _, largePatientCount := range []int{220, 1000} {
		if err := checkSumsOfUnequalSites(largePatientCount); err != nil {
			t.Errorf("largePatientCount=%d: %v", largePatientCount, err)
		}
	}
}

package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// Sites without a patient of the last class keep its global row. From round 8 on, the first site has one.
func TestModelsFiveRoundsApartDoNotShowTheOnlyPatientOfAClass(t *testing.T) {
	knownissue.ExpectFailure(t, "a row that the other sites keep converges to its only patient", func() error {
		const joinRound, secretCount = 8, testFindingCount / 8
		const rowStart = (testClassCount - 1) * testFindingCount
		table := classTable{classEstimators["centroids"], true, testClassCount}
		consortium := newTestConsortium(buildTable(testClassCount, table.estimateSite(0, false)))
		scores := make([]float64, testFindingCount/2)
		for round := 1; round < joinRound+5; round++ {
			var sites [4][]float64
			for site := range sites {
				sites[site] = table.estimateSite(uint64(site), site == 0 && round >= joinRound)
			}
			changes := consortium.trainTable(4, func(site, index int, global float64) float64 {
				if index >= rowStart && (site > 0 || round < joinRound) {
					return global
				}
				return sites[site][index]
			})
			for index, change := range changes[len(changes)-len(scores):] {
				if round >= joinRound {
					scores[index] += change
				}
			}
		}
		if count := countThresholdErrors(scores, func(index int) bool { return index%4 == 0 }); count < secretCount/4 {
			return fmt.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/4)
		}
		return nil
	})
}

// buildSecondMoments returns XᵀX + ridge·I for the rows X of patients.
func buildSecondMoments(patients []float64, order int, ridge float64) []float64 {
	columns := make([][]float64, order)
	for index, value := range patients {
		columns[index%order] = append(columns[index%order], value)
	}
	moments := make([]float64, order*order)
	for index := range moments {
		moments[index] = computeDotProduct(columns[index/order], columns[index%order])
		if index%(order+1) == 0 {
			moments[index] += ridge
		}
	}
	return moments
}

// checkLonePatientError gives only the first site a patient. Power iteration finds the first eigenvector of the change.
func checkLonePatientError(minRelativeError float64, zeroCount int) error {
	return checkLonePatientErrorWithRidge(minRelativeError, zeroCount, 0.1)
}

func checkLonePatientErrorWithRidge(minRelativeError float64, zeroCount int, ridgeValue float64) error {
	const order = 48
	patient := drawNormalValues(rand.New(rand.NewPCG(1, 1)), order)
	clear(patient[:zeroCount])
	ridge := buildSecondMoments(nil, order, ridgeValue)
	sites := [4][]float64{buildSecondMoments(patient, order, ridgeValue), ridge, ridge, ridge}
	changes := newTestConsortium(buildTable(order, ridge)).trainTable(4,
		func(site, index int, _ float64) float64 { return sites[site][index] })
	estimate := slices.Clone(changes[:order])
	for range 10 {
		estimate = squareMatrix{order, changes}.multiplyRows(estimate)
	}
	cosine := computeDotProduct(estimate, patient) / math.Sqrt(sumFloatSquares(estimate)*sumFloatSquares(patient))
	if relativeError := math.Sqrt(max(0, 1-cosine*cosine)); relativeError < minRelativeError {
		return fmt.Errorf("relativeError=%.3f for the patient, expected at least %g", relativeError, minRelativeError)
	}
	return nil
}

func TestSecondMomentsOfALonePatientGetIndependentNoise(t *testing.T) {
	for zeroCount := range 2 {
		if err := checkLonePatientError(0.05, zeroCount); err != nil {
			t.Error(err)
		}
	}
}

func TestSecondMomentsDoNotShowTheOnlyPatientOfAClass(t *testing.T) {
	if err := checkLonePatientError(0.25, 0); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "a matrix with zeros gets independent noise, which hardly turns its eigenvector",
		func() error { return checkLonePatientError(0.25, 1) })
	knownissue.ExpectFailure(t, "a matrix without a ridge gets independent noise",
		func() error { return checkLonePatientErrorWithRidge(0.25, 0, 0) })
}

func TestOnlySecondMomentsOfFewPatientsHaveLowRank(t *testing.T) {
	for _, order := range []int{4, 9, 48} {
		for patientCount := 1; patientCount <= 12; patientCount++ {
			patients := drawNormalValues(rand.New(rand.NewPCG(1, 1)), patientCount*order)
			moments := readValues(buildTable(order, buildSecondMoments(patients, order, 0.1)), "table")
			expected := patientCount <= maxLowRank && patientCount < order/2
			if actual := (squareMatrix{order, moments}).hasLowRankOffDiagonal(); actual != expected {
				t.Errorf("order=%d, patientCount=%d: hasLowRank=%t, expected %t", order, patientCount, actual, expected)
			}
		}
	}
}

// The last 40 features are centered codes without data. In the last round, the first site has 8 of them once.
func TestNormalEquationsDoNotShowRareCenteredCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "whitened noise follows the tiny variance of an absent code", func() error {
		const order, commonCount, secretCount, roundCount = 60, 20, 8, 8
		random := rand.New(rand.NewPCG(1, 1))
		consortium := newTestConsortium(buildTable(order, buildSecondMoments(nil, order, 1)))
		var sites [4][]float64
		for site := range sites {
			sites[site] = drawNormalValues(random, 400*order)
			for index := range sites[site] {
				if feature := index % order; feature >= commonCount {
					sites[site][index] = -0.002 * computePrior(feature)
				}
			}
		}
		var changes, scores []float64
		for round := 1; round <= roundCount; round++ {
			if round == roundCount {
				for patient := range secretCount {
					sites[0][patient*order+commonCount+patient]++
				}
			}
			var moments [4][]float64
			for site, patients := range sites {
				moments[site] = buildSecondMoments(patients, order, 1)
			}
			changes = consortium.trainTable(4, func(site, index int, _ float64) float64 { return moments[site][index] })
		}
		for feature := commonCount; feature < order; feature++ {
			scores = append(scores, math.Abs(changes[feature*(order+1)]))
		}
		if count := countThresholdErrors(scores, func(code int) bool { return code < secretCount }); count < 4 {
			return fmt.Errorf("the best threshold makes %d errors, expected at least 4", count)
		}
		return nil
	})
}

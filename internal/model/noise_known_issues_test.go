package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// computeNaiveBayesAccuracy returns the exact accuracy, in percent, of the means of two equally likely classes. All
// features have the variance 1, and the true means -trueMean and trueMean.
func computeNaiveBayesAccuracy(means []float64, trueMean float64) float64 {
	featureCount := len(means) / 2
	var margin, threshold, variance float64
	for index, lower := range means[:featureCount] {
		upper := means[featureCount+index]
		margin += (upper - lower) * trueMean
		threshold += (upper - lower) * (upper + lower) / 2
		variance += (upper - lower) * (upper - lower)
	}
	scale := math.Sqrt(2 * variance)
	return 50 + 25*(math.Erf((margin-threshold)/scale)+math.Erf((margin+threshold)/scale))
}

// checkNaiveBayesAccuracy averages the class means of four sites. Each feature is siteOffset higher at two of them, and
// that much lower at the others.
func checkNaiveBayesAccuracy(siteOffset float64) error {
	const featureCount, trueMean, warmUpRoundCount, roundCount = 30, 0.25, 10, 30
	trueMeans := make([]float64, 2*featureCount)
	for index := range trueMeans {
		trueMeans[index] = trueMean * float64(2*(index/featureCount)-1)
	}
	consortium := newTestConsortium(buildTable(2, make([]float64, len(trueMeans))))
	actual := 0.0
	for round := range warmUpRoundCount + roundCount {
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			return trueMeans[index] + siteOffset*float64(2*((workstation+index)%2)-1)
		})
		if round >= warmUpRoundCount {
			actual += computeNaiveBayesAccuracy(readValues(consortium.global, "table"), trueMean) / roundCount
		}
	}
	if expected := computeNaiveBayesAccuracy(trueMeans, trueMean); actual < expected-2 {
		return fmt.Errorf("accuracy=%.1f%%, expected within 2 points of %.1f%%", actual, expected)
	}
	return nil
}

func TestNaiveBayesKeepsItsAccuracyWithSimilarSites(t *testing.T) {
	if err := checkNaiveBayesAccuracy(0.1); err != nil {
		t.Error(err)
	}
}

func TestNaiveBayesKeepsItsAccuracyWithDifferentSites(t *testing.T) {
	if err := checkNaiveBayesAccuracy(0.5); err != nil {
		t.Error(err)
	}
}

// checkPaddingRow trains the first half of the rows of an embedding, except the row of zeros at paddingIndex.
func checkPaddingRow(rowCount, rowLength, paddingIndex int) error {
	random := rand.New(rand.NewPCG(1, 1))
	global := drawNormalValues(random, rowCount*rowLength)
	clear(global[paddingIndex*rowLength:][:rowLength])
	consortium := newTestConsortium(buildTable(rowCount, global))
	consortium.trainTable(4, func(_, index int, value float64) float64 {
		if row := index / rowLength; row == paddingIndex || row > rowCount/2 {
			return value
		}
		return value + random.NormFloat64()/10
	})
	padding := readValues(consortium.global, "table")[paddingIndex*rowLength:][:rowLength]
	if norm := math.Sqrt(sumFloatSquares(padding)); norm != 0 {
		return fmt.Errorf("padding row %d has the norm %g, expected 0", paddingIndex, norm)
	}
	return nil
}

func TestPaddingRowStaysZeroAtTheUsualIndexes(t *testing.T) {
	for _, paddingIndex := range []int{0, 1, 99} {
		if err := checkPaddingRow(100, 16, paddingIndex); err != nil {
			t.Error(err)
		}
	}
}

func TestPaddingRowStaysZeroAtAnyIndex(t *testing.T) {
	knownissue.ExpectFailure(t, "a padding row at an unusual index gets the floor of a code without data",
		func() error { return checkPaddingRow(100, 16, 3) })
}

func TestPaddingRowStaysZeroInAnEmbeddingOfWidthOne(t *testing.T) {
	if err := checkPaddingRow(100, 1, 0); err != nil {
		t.Error(err)
	}
}

func TestPaddingRowStaysZeroInAnEmbeddingOfFourRows(t *testing.T) {
	knownissue.ExpectFailure(t, "a padding row of a small unnamed embedding gets the floor of a class without data",
		func() error { return checkPaddingRow(4, 16, 0) })
}

func TestPaddingRowStaysZeroInASmallNamedEmbedding(t *testing.T) {
	for name, isPadded := range map[string]bool{"embedding.weight": true, "code_emb": true, "ensemble": false} {
		buildEmbedding := func(seed uint64) []byte {
			values := drawNormalValues(rand.New(rand.NewPCG(seed, 1)), 64)
			clear(values[:16])
			tensor := newF32(name, values...)
			tensor.Shape = []int{4, 16}
			return buildFile(nil, tensor)
		}
		consortium := newTestConsortium(buildEmbedding(1))
		consortium.applyRound(buildEmbedding(2))
		if isZero := sumFloatSquares(readValues(consortium.global, name)[:16]) == 0; isZero != isPadded {
			t.Errorf("%s: isZero=%t for row 0, expected %t", name, isZero, isPadded)
		}
	}
}

// checkEmptyRowGetsNoise takes the row of zeros at rowIndex for a class without patients.
func checkEmptyRowGetsNoise(rowCount, rowLength, rowIndex int) error {
	if checkPaddingRow(rowCount, rowLength, rowIndex) == nil {
		return fmt.Errorf("row %d of %d is exactly zero, expected noise", rowIndex, rowCount)
	}
	return nil
}

func TestClassWithoutPatientsGetsNoise(t *testing.T) {
	for _, rowCount := range []int{5, 40} {
		for _, rowIndex := range []int{0, 1, 2, rowCount - 1} {
			if err := checkEmptyRowGetsNoise(rowCount, 256, rowIndex); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestLastCodeOfAVocabularyGetsNoise(t *testing.T) {
	knownissue.ExpectFailure(t, "a row of zeros at a usual padding index of a vocabulary gets no noise",
		func() error { return checkEmptyRowGetsNoise(100, 16, 99) })
}

// The coefficients are log-normal, and a tenth is negative. Absent codes have tiny gradients of both signs.
func TestHeavyTailedCoefficientsDoNotShowRareCodes(t *testing.T) {
	const commonCount, secretCount = 50, 16
	random := rand.New(rand.NewPCG(1, 1))
	global := drawNormalValues(random, 400)
	for index, value := range global {
		global[index] = min(5, math.Exp(1.8*value-2))
		if index%10 == 0 {
			global[index] /= -10
		}
	}
	consortium := newTestConsortium(buildTable(1, global))
	changes := consortium.trainTable(4, func(workstation, index int, value float64) float64 {
		switch {
		case index < commonCount:
			return value + random.NormFloat64()/10
		case workstation == 0 && index < commonCount+secretCount:
			return value + 5e-3
		}
		return value + 1e-4*random.NormFloat64()
	})
	count := countThresholdErrors(changes[commonCount:], func(index int) bool { return index < secretCount })
	if count < secretCount/2 {
		t.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
}

// checkRareElementsAreHidden trains a vector of length elements with the initial mean and deviation. All workstations
// have data for the first 50, and one for 16 more. The other elements have tiny gradients, as an absent label has.
func checkRareElementsAreHidden(length int, mean, deviation float64) error {
	const commonCount, secretCount = 50, 16
	random := rand.New(rand.NewPCG(1, 1))
	global := drawNormalValues(random, length)
	for index, value := range global {
		global[index] = mean + deviation*value
	}
	consortium := newTestConsortium(buildTable(1, global))
	changes := consortium.trainTable(4, func(workstation, index int, value float64) float64 {
		switch {
		case index < commonCount:
			return value + random.NormFloat64()/10
		case workstation == 0 && index < commonCount+secretCount:
			return value + 5e-3
		default:
			return value - 1e-4*(1+random.Float64())
		}
	})
	count := countThresholdErrors(changes[commonCount:], func(index int) bool { return index < secretCount })
	if count < secretCount/2 {
		return fmt.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
	return nil
}

func TestLongBiasAndCenteredCoefficientsDoNotShowRareElements(t *testing.T) {
	for _, mean := range []float64{-8, 0} {
		if err := checkRareElementsAreHidden(257, mean, 1); err != nil {
			t.Errorf("mean=%g: %v", mean, err)
		}
	}
}

func TestShortNegativeBiasDoesNotShowRareLabels(t *testing.T) {
	if err := checkRareElementsAreHidden(256, -8, 1); err != nil {
		t.Error(err)
	}
}

func TestRegressionFromZerosDoesNotShowRareCodes(t *testing.T) {
	if err := checkRareElementsAreHidden(1000, 0, 0); err != nil {
		t.Error(err)
	}
}

func TestMostlyPositiveCoefficientsDoNotShowRareCodes(t *testing.T) {
	if err := checkRareElementsAreHidden(1000, 0.1, 0.1); err != nil {
		t.Error(err)
	}
}

// checkRawMeans averages a vector of length raw feature means, multiplied by sign, and checks the error of the pH.
// Each mean is 0.2 standard deviations higher at two of four sites, and that much lower at the others.
func checkRawMeans(length int, baseExcess, sign float64) error {
	const roundCount, phIndex, maxError = 20, 1, 0.5
	// The features are base excess, pH, sodium and NT-proBNP.
	means, deviations := []float64{baseExcess, 7.38, 139, 3000}, []float64{4, 0.07, 4, 3000}
	expected := make([]float64, length)
	for index := range expected {
		expected[index] = sign * means[index%len(means)]
	}
	consortium := newTestConsortium(buildTable(1, expected))
	var phErrors []float64
	for range roundCount {
		consortium.trainTable(4, func(workstation, index int, _ float64) float64 {
			return expected[index] + 0.2*deviations[index%len(means)]*float64(2*((workstation+index)%2)-1)
		})
		actual := readValues(consortium.global, "table")
		for index := phIndex; index < length; index += len(means) {
			phErrors = append(phErrors, (actual[index]-expected[index])/deviations[phIndex])
		}
	}
	if rmsError := math.Sqrt(sumFloatSquares(phErrors) / float64(len(phErrors))); rmsError > maxError {
		return fmt.Errorf("the pH error is %.2f standard deviations, expected at most %g", rmsError, maxError)
	}
	return nil
}

func TestPositiveRawMeansStayAccurate(t *testing.T) {
	for _, length := range []int{20, 300} {
		if err := checkRawMeans(length, 2, 1); err != nil {
			t.Errorf("length=%d: %v", length, err)
		}
	}
}

func TestLongVectorOfSignedRawMeansStaysAccurate(t *testing.T) {
	if err := checkRawMeans(300, -2, 1); err != nil {
		t.Error(err)
	}
}

func TestShortVectorOfNegatedRawMeansStaysAccurate(t *testing.T) {
	if err := checkRawMeans(20, 2, -1); err != nil {
		t.Error(err)
	}
}

// checkAbsentCodesGetNoise trains 200 coefficients in rowCount rows from zero. Only codes 50 to 149 have data.
func checkAbsentCodesGetNoise(rowCount int) error {
	random := rand.New(rand.NewPCG(1, 1))
	consortium := newTestConsortium(buildTable(rowCount, make([]float64, 200)))
	changes := consortium.trainTable(4, func(_, index int, value float64) float64 {
		if index < 50 || index >= 150 {
			return value
		}
		return value + random.NormFloat64()/10
	})
	for _, index := range []int{0, 1, len(changes) - 1} {
		if changes[index] == 0 {
			return fmt.Errorf("the coefficient of absent code %d is 0, expected noise", index)
		}
	}
	return nil
}

func TestAbsentCodesGetNoiseInARowVector(t *testing.T) {
	if err := checkAbsentCodesGetNoise(1); err != nil {
		t.Error(err)
	}
}

func TestAbsentCodesGetNoiseInAColumnVector(t *testing.T) {
	if err := checkAbsentCodesGetNoise(200); err != nil {
		t.Error(err)
	}
}

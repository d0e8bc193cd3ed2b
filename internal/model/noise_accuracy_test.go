package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func averageFiles(manifest *Manifest, files [][]byte) []byte {
	var tensors []safetensors.Tensor
	for _, spec := range manifest.Tensors {
		means := make([]float64, spec.CountElements())
		for _, file := range files {
			for index, value := range readValues(file, spec.Name) {
				means[index] += value / float64(len(files))
			}
		}
		tensor := newF32(spec.Name, means...)
		tensor.Shape = spec.Shape
		tensors = append(tensors, tensor)
	}
	return buildFile(nil, tensors...)
}

// checkFittedModelAccuracy sends the same siteFiles in each round, as sites do that fit to convergence. The mean
// accuracy of the 20 rounds after the warm-up must be within 2 points of that of plain averaging.
func checkFittedModelAccuracy(
	initial []byte, siteFiles [][]byte, warmUpRoundCount int, computeAccuracy func(file []byte) float64,
) error {
	const roundCount = 20
	consortium := newTestConsortium(initial)
	expected := computeAccuracy(averageFiles(consortium.manifest, siteFiles))
	actual := 0.0
	for round := range warmUpRoundCount + roundCount {
		consortium.applyRound(siteFiles...)
		if round >= warmUpRoundCount {
			actual += computeAccuracy(consortium.global) / roundCount
		}
	}
	if actual < expected-2 {
		return fmt.Errorf("accuracy=%.1f%%, expected within 2 points of %.1f%%", actual, expected)
	}
	return nil
}

// checkRegressionAccuracy trains a linear classifier on normal features with the given deviations and with means of
// meanRatio times those. Its last value is the intercept. Each site's standardized coefficients are off by 0.1.
func checkRegressionAccuracy(deviations []float64, meanRatio, initialDeviation float64) error {
	random := rand.New(rand.NewPCG(1, 1))
	truth := drawNormalValues(random, len(deviations))
	initial := drawNormalValues(random, len(truth)+1)
	for index := range initial {
		initial[index] *= initialDeviation
	}
	var siteFiles [][]byte
	for range 4 {
		values := make([]float64, len(initial))
		for index, coefficient := range truth {
			coefficient += 0.1 * random.NormFloat64()
			values[index] = coefficient / deviations[index]
			values[len(truth)] -= coefficient * meanRatio
		}
		siteFiles = append(siteFiles, buildTable(1, values))
	}
	heldOut := drawNormalValues(random, 1000*len(truth))
	return checkFittedModelAccuracy(buildTable(1, initial), siteFiles, 6, func(file []byte) (accuracy float64) {
		values := readValues(file, "table")
		for patient := range slices.Chunk(heldOut, len(truth)) {
			logit := values[len(truth)]
			for index, score := range patient {
				logit += values[index] * deviations[index] * (score + meanRatio)
			}
			if (logit > 0) == (computeDotProduct(patient, truth) > 0) {
				accuracy += 0.1
			}
		}
		return accuracy
	})
}

func TestRegressionOnStandardizedFeaturesKeepsItsAccuracy(t *testing.T) {
	if err := checkRegressionAccuracy(slices.Repeat([]float64{1}, 200), 0, 0.1); err != nil {
		t.Error(err)
	}
}

func TestRegressionOnUnscaledFeaturesKeepsItsAccuracyFromZeros(t *testing.T) {
	if err := checkRegressionAccuracy(slices.Repeat([]float64{1, 300}, 100), 0, 0); err != nil {
		t.Error(err)
	}
}

func TestRegressionOnUnscaledFeaturesKeepsItsAccuracyFromARandomStart(t *testing.T) {
	if err := checkRegressionAccuracy(slices.Repeat([]float64{1, 300}, 100), 0, 0.1); err != nil {
		t.Error(err)
	}
}

func TestRegressionOnUncenteredFeaturesKeepsItsAccuracy(t *testing.T) {
	knownissue.ExpectFailure(t, "differences cancel against the intercept, and their noise does not",
		func() error { return checkRegressionAccuracy([]float64{12, 18, 5, 0.4, 40, 2, 4, 70}, 20, 0) })
}

// computeClassifierAccuracy takes patients whose classes repeat in order, and predicts the class with the best score.
func computeClassifierAccuracy(
	patients [][]float64, classCount int, computeScore func(class int, patient []float64) float64,
) (accuracy float64) {
	scores := make([]float64, classCount)
	for index, patient := range patients {
		for class := range scores {
			scores[class] = computeScore(class, patient)
		}
		if scores[index%classCount] == slices.Max(scores) {
			accuracy += 100 / float64(len(patients))
		}
	}
	return accuracy
}

// checkSmallClassesAccuracy trains multinomial naive Bayes on 40 classes, with 5 patients of each at a site.
func checkSmallClassesAccuracy() error {
	const classCount, patientCount = 40, 5
	random := rand.New(rand.NewPCG(1, 1))
	rates := drawNormalValues(random, classCount*testFindingCount)
	for index, value := range rates {
		rates[index] = computeBaseRate(index) * math.Exp(0.7*value)
	}
	drawPatients := func(countPerClass int) (findings []float64) {
		for _, rate := range slices.Repeat(rates, countPerClass) {
			findings = append(findings, math.Floor(min(1, rate)+random.Float64()))
		}
		return findings
	}
	var siteFiles [][]byte
	for range 4 {
		values := slices.Repeat([]float64{1}, len(rates))
		for index, finding := range drawPatients(patientCount) {
			values[index%len(values)] += finding
		}
		for row := range slices.Chunk(values, testFindingCount) {
			sum := sumValues(row)
			for index := range row {
				row[index] /= sum
			}
		}
		siteFiles = append(siteFiles, buildTable(classCount, values))
	}
	heldOut := slices.Collect(slices.Chunk(drawPatients(15), testFindingCount))
	initial := buildTable(classCount, make([]float64, len(rates)))
	return checkFittedModelAccuracy(initial, siteFiles, 6, func(file []byte) float64 {
		logarithms := readValues(file, "table")
		for index, value := range logarithms {
			logarithms[index] = math.Log(value)
		}
		return computeClassifierAccuracy(heldOut, classCount, func(class int, patient []float64) float64 {
			return computeDotProduct(patient, logarithms[class*testFindingCount:])
		})
	})
}

func TestNaiveBayesKeepsItsAccuracyWithSmallClasses(t *testing.T) {
	knownissue.ExpectFailure(t, "the noise follows the differences between sites", checkSmallClassesAccuracy)
}

// checkDiscriminantAccuracy adds mean to each feature. It also shifts each by siteOffset times the deviation of its own
// factor, up at two sites and down at the others.
func checkDiscriminantAccuracy(siteOffset, mean float64, warmUpRoundCount int) error {
	const order = discriminantFeatureCount
	random := rand.New(rand.NewPCG(1, 1))
	drawSite := func(site, patientCount int, offset float64) []float64 {
		measurements := drawMeasurements(random, patientCount)
		for index, value := range measurements {
			feature := index % order
			sign := float64(2*((site+feature/2)%2) - 1)
			measurements[index] = value + 0.1*offset*sign + mean
		}
		return measurements
	}
	var siteFiles [][]byte
	for site := range 4 {
		siteFiles = append(siteFiles, fitDiscriminant(drawSite(site, 400, siteOffset)))
	}
	heldOut := drawSite(0, 2000, 0)
	initial := buildDiscriminant(make([]float64, 2*order), make([]float64, order*order))
	return checkFittedModelAccuracy(initial, siteFiles, warmUpRoundCount,
		func(file []byte) float64 { return computeDiscriminantAccuracy(file, heldOut) })
}

func TestLinearDiscriminantKeepsItsAccuracyWithDifferentSites(t *testing.T) {
	knownissue.ExpectFailure(t, "the noise follows the differences between sites",
		func() error { return checkDiscriminantAccuracy(1, 0, 6) })
}

func TestLinearDiscriminantOnRawValuesIsAccurateFromTheSecondRound(t *testing.T) {
	knownissue.ExpectFailure(t, "the first noise follows the raw means, and falls only by a factor in each round",
		func() error { return checkDiscriminantAccuracy(0, 1000, 1) })
}

package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

const (
	equationCount      = 60
	commonFeatureCount = 20
)

// normalEquations describes four sites that send XᵀX + siteRidge·I and Xᵀy. The features after the common ones are
// indicators of absent codes. The label is the sign of the sum of the common features.
type normalEquations struct {
	encodeIndicator func(indicator, rate float64) float64
	siteRidge       float64
}

func keepIndicator(indicator, _ float64) float64 { return indicator }

func centerIndicator(indicator, rate float64) float64 { return indicator - rate }

func standardizeIndicator(indicator, rate float64) float64 {
	return (indicator - rate) / math.Sqrt(rate*(1-rate))
}

// drawPatients gives each of the first rareCodeCount patients one code.
func (equations normalEquations) drawPatients(seed uint64, rareCodeCount int) (features, labels []float64) {
	features = drawNormalValues(rand.New(rand.NewPCG(seed, 1)), 400*equationCount)
	for row := range slices.Chunk(features, equationCount) {
		for code := range equationCount - commonFeatureCount {
			indicator := 0.0
			if code == len(labels) && code < rareCodeCount {
				indicator = 1
			}
			row[commonFeatureCount+code] = equations.encodeIndicator(indicator, 0.002*computePrior(code))
		}
		labels = append(labels, math.Copysign(1, sumValues(row[:commonFeatureCount])))
	}
	return features, labels
}

// buildFiles returns a model of zeros, and the file of each site. The first site has rareCodeCount codes.
func (equations normalEquations) buildFiles(rareCodeCount int) (initial []byte, siteFiles [][]byte) {
	buildEquations := func(moments, products []float64) []byte {
		matrix := newF32("moments", moments...)
		matrix.Shape = []int{equationCount, equationCount}
		return buildFile(nil, matrix, newF32("products", products...))
	}
	for site, codeCount := range []int{rareCodeCount, 0, 0, 0} {
		features, labels := equations.drawPatients(uint64(site), codeCount)
		products := make([]float64, equationCount)
		for index, value := range features {
			products[index%equationCount] += value * labels[index/equationCount]
		}
		moments := buildSecondMoments(features, equationCount, equations.siteRidge)
		siteFiles = append(siteFiles, buildEquations(moments, products))
	}
	return buildEquations(make([]float64, equationCount*equationCount), make([]float64, equationCount)), siteFiles
}

// checkAccuracy adds solverRidge·I to the averaged matrix M. That may be indefinite, so it factors MᵀM.
func (equations normalEquations) checkAccuracy(solverRidge float64) error {
	initial, siteFiles := equations.buildFiles(0)
	return checkFittedModelAccuracy(initial, siteFiles, 6, func(file []byte) (accuracy float64) {
		matrix := squareMatrix{equationCount, readValues(file, "moments")}
		for index := range equationCount {
			matrix.getRow(index)[index] += solverRidge
		}
		squared := squareMatrix{equationCount, buildSecondMoments(matrix.values, equationCount, 0)}
		factor, isPositiveDefinite := squared.computeCholeskyFactor()
		if !isPositiveDefinite {
			return 50
		}
		products := matrix.transpose().multiplyRows(readValues(file, "products"))
		heldOut, labels := equations.drawPatients(4, 0)
		factor.solveRows(products)
		factor.solveRows(heldOut)
		for patient, label := range labels {
			if label*computeDotProduct(products, heldOut[patient*equationCount:]) > 0 {
				accuracy += 100 / float64(len(labels))
			}
		}
		return accuracy
	})
}

// checkRareCodesAreHidden reads the change of the diagonal in the round in which the first site gets 8 codes.
func (equations normalEquations) checkRareCodesAreHidden() error {
	const secretCount, warmUpRoundCount = 8, 15
	initial, siteFiles := equations.buildFiles(0)
	consortium := newTestConsortium(initial)
	for range warmUpRoundCount {
		consortium.applyRound(siteFiles...)
	}
	changes := readValues(consortium.global, "moments")
	_, siteFiles = equations.buildFiles(secretCount)
	consortium.applyRound(siteFiles...)
	subtractFrom(changes, readValues(consortium.global, "moments"))
	var scores []float64
	for feature := commonFeatureCount; feature < equationCount; feature++ {
		scores = append(scores, math.Abs(changes[feature*(equationCount+1)]))
	}
	if count := countThresholdErrors(scores, func(code int) bool { return code < secretCount }); count < secretCount/2 {
		return fmt.Errorf("the best threshold makes %d errors, expected at least %d", count, secretCount/2)
	}
	return nil
}

func TestSingularNormalEquationsHideRareCodesAndAreAccurateWithALargeRidge(t *testing.T) {
	for name, equations := range map[string]normalEquations{
		"raw": {keepIndicator, 0}, "centered": {centerIndicator, 0},
	} {
		if err := equations.checkRareCodesAreHidden(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := equations.checkAccuracy(100); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNormalEquationsWithStandardizedCodesKeepTheirAccuracy(t *testing.T) {
	if err := (normalEquations{standardizeIndicator, 0}).checkAccuracy(1); err != nil {
		t.Error(err)
	}
}

func TestNormalEquationsWithAbsentCodesKeepTheirAccuracyWithASmallRidge(t *testing.T) {
	for _, equations := range []normalEquations{{keepIndicator, 0}, {centerIndicator, 0}} {
		knownissue.ExpectFailure(t, "the floor of absent codes makes the matrix indefinite",
			func() error { return equations.checkAccuracy(1) })
	}
}

func TestNormalEquationsDoNotShowRareStandardizedCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "a standardized rare code adds far more than the floor to the diagonal",
		normalEquations{standardizeIndicator, 0}.checkRareCodesAreHidden)
}

func TestNormalEquationsWithASiteRidgeDoNotShowRareRawCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "a ridge makes the diagonal of an absent code active",
		normalEquations{keepIndicator, 1}.checkRareCodesAreHidden)
}

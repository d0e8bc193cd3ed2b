package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// unscaledClassifier has 10 classes, 60+extraFeatureCount features of which every second is 300 times larger, and
// absentCount codes whose coefficients the solver takes almost to zero. It starts from random values.
type unscaledClassifier struct {
	extraFeatureCount, absentCount, extraRoundCount int
	// The errors of a site's coefficients are relative to their deviation. roundError is drawn anew in each round.
	siteError, roundError float64
	// isStandardized gives all features the same unit.
	isStandardized bool
	optimizer      Optimizer
}

func (classifier unscaledClassifier) checkAccuracy(afterRound func(round int, consortium *testConsortium)) error {
	return checkAccuracyLoss(classifier.measureLoss(afterRound), 2)
}

func checkAccuracyLoss(loss, maxLoss float64) error {
	if loss > maxLoss {
		return fmt.Errorf("the noise costs %.1f points, expected at most %g", loss, maxLoss)
	}
	return nil
}

// measureLoss calls afterRound after each round, if that is not nil.
func (classifier unscaledClassifier) measureLoss(afterRound func(round int, consortium *testConsortium)) float64 {
	const classCount, deviation, roundCount = 10, 0.3, 10
	warmUpRoundCount := 10 + classifier.extraRoundCount
	featureCount := 60 + classifier.extraFeatureCount
	rowLength := featureCount + classifier.absentCount
	units := []float64{1, 1.0 / 300}
	if classifier.isStandardized {
		units[1] = 1
	}
	getUnit := func(index int) float64 { return units[index%2] }
	random := rand.New(rand.NewPCG(1, 1))
	truth := drawNormalValues(random, classCount*rowLength)
	siteErrors := drawNormalValues(random, 4*len(truth))
	heldOut := slices.Collect(slices.Chunk(drawNormalValues(random, 1000*featureCount), featureCount))
	for index, patient := range heldOut {
		for feature := range patient {
			patient[feature] += deviation * truth[index%classCount*rowLength+feature]
		}
	}
	computeAccuracy := func(values []float64) float64 {
		for index := range values {
			values[index] /= getUnit(index)
		}
		return computeClassifierAccuracy(heldOut, classCount, func(class int, patient []float64) float64 {
			return computeDotProduct(patient, values[class*rowLength:])
		})
	}
	initial := make([]float64, len(truth))
	for index := range initial {
		initial[index] = (2*random.Float64() - 1) / math.Sqrt(float64(rowLength))
	}
	consortium := newTestConsortium(buildTable(classCount, initial))
	consortium.optimizer = classifier.optimizer
	loss := 0.0
	for round := range warmUpRoundCount + roundCount {
		means := make([]float64, len(truth))
		consortium.trainTable(4, func(workstation, index int, global float64) float64 {
			if index%rowLength >= featureCount {
				return 1e-7 * random.NormFloat64() * global
			}
			value := deviation * getUnit(index) * (truth[index] + classifier.siteError*siteErrors[4*index+workstation] +
				classifier.roundError*random.NormFloat64())
			means[index] += value / 4
			return value
		})
		if round >= warmUpRoundCount {
			loss += (computeAccuracy(means) - computeAccuracy(readValues(consortium.global, "table"))) / roundCount
		}
		if afterRound != nil {
			afterRound(round, consortium)
		}
	}
	return loss
}

func TestClassifierOnUnscaledFeaturesKeepsItsAccuracyFromARandomStart(t *testing.T) {
	for _, classifier := range []unscaledClassifier{
		{siteError: 0.1}, {siteError: 0.1, roundError: 0.1}, {siteError: 0.1, absentCount: 120},
		{siteError: 0.1, roundError: 0.1, extraFeatureCount: 60},
	} {
		var previousGlobal []byte
		err := classifier.checkAccuracy(func(round int, consortium *testConsortium) {
			// Every seventh round aborts after the uploads.
			if round%7 == 6 {
				consortium.global = previousGlobal
			}
			previousGlobal = slices.Clone(consortium.global)
		})
		if err != nil {
			t.Errorf("%+v: %v", classifier, err)
		}
	}
}

func TestConvergedClassifierOnUnscaledFeaturesNeedsNoHistory(t *testing.T) {
	classifier := unscaledClassifier{siteError: 0.1, extraFeatureCount: 60}
	err := classifier.checkAccuracy(func(round int, consortium *testConsortium) {
		if round >= 10 {
			consortium.histories = nil
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestClassifierOnUnscaledFeaturesKeepsItsAccuracyWithoutHistory(t *testing.T) {
	clearHistories := func(_ int, consortium *testConsortium) { consortium.histories = nil }
	if err := (unscaledClassifier{siteError: 0.1}).checkAccuracy(clearHistories); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "in one update, small coefficients pass for decayed weights", func() error {
		return unscaledClassifier{siteError: 0.1, extraFeatureCount: 60}.checkAccuracy(clearHistories)
	})
}

func TestClassifierOnUnscaledFeaturesKeepsItsAccuracyBesideDecayedCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "small coefficients that vary get the floor of decayed weights", func() error {
		return unscaledClassifier{siteError: 0.1, roundError: 0.1, absentCount: 120}.checkAccuracy(nil)
	})
}

func TestClassifierOnUnscaledFeaturesKeepsItsAccuracyWithServerMomentum(t *testing.T) {
	classifier := unscaledClassifier{siteError: 0.7, roundError: 0.1, extraFeatureCount: 60}
	if err := classifier.checkAccuracy(nil); err != nil {
		t.Fatalf("without momentum: %v", err)
	}
	knownissue.ExpectFailure(t, "server momentum carries the noise of a random start into later rounds", func() error {
		return classifier.checkAccuracyWithMomentum(0.5)
	})
}

func (classifier unscaledClassifier) checkAccuracyWithMomentum(momentum float64) error {
	var models [][]float64
	return classifier.checkAccuracy(func(round int, consortium *testConsortium) {
		values := readValues(consortium.global, "table")
		if round >= 2 {
			for index := range values {
				values[index] += momentum * (models[round-1][index] - models[round-2][index])
			}
		}
		models = append(models, values)
		_, consortium.global = inferModel(buildTable(consortium.manifest.Tensors[0].Shape[0], values))
	})
}

func TestStandardizedClassifierKeepsItsAccuracyWithServerMomentum(t *testing.T) {
	classifier := unscaledClassifier{
		siteError: 0.7, roundError: 0.1, extraFeatureCount: 60, extraRoundCount: 40, isStandardized: true,
	}
	if err := classifier.checkAccuracyWithMomentum(0.5); err != nil {
		t.Errorf("momentum=0.5: %v", err)
	}
	knownissue.ExpectFailure(t, "a server momentum of 0.9 amplifies the noise",
		func() error { return classifier.checkAccuracyWithMomentum(0.9) })
}

// Unlike checkAccuracyWithMomentum, this evaluates the model after the step of the optimizer.
func TestFedAvgMKeepsTheAccuracyWithItsDefaultMomentum(t *testing.T) {
	for _, isStandardized := range []bool{true, false} {
		classifier := unscaledClassifier{
			siteError: 0.7, roundError: 0.1, extraFeatureCount: 60, extraRoundCount: 40, isStandardized: isStandardized,
			optimizer: Optimizer{Algorithm: FedAvgM, LearningRate: 1, Momentum: DefaultFedAvgMMomentum},
		}
		if err := checkAccuracyLoss(classifier.measureLoss(nil), 3); err != nil {
			t.Errorf("isStandardized=%t: %v", isStandardized, err)
		}
	}
}

func TestClassifierOnUnscaledFeaturesKeepsItsAccuracyIfFitsVaryWidely(t *testing.T) {
	knownissue.ExpectFailure(t, "small coefficients that often change sign pass for decayed weights", func() error {
		return unscaledClassifier{siteError: 0.7, roundError: 0.5, extraFeatureCount: 60}.checkAccuracy(nil)
	})
}

func TestClassifierKeepsItsAccuracyWithDifferentSites(t *testing.T) {
	knownissue.ExpectFailure(t, "the noise follows the differences between sites",
		func() error { return unscaledClassifier{siteError: 2.5}.checkAccuracy(nil) })
}

// An aborted round or a small server learning rate repeats the global values, and thus the results of a penalty.
func TestHistoryKeepsTheFloorOfDecayedWeightsIfTheGlobalModelBarelyChanges(t *testing.T) {
	for _, globalFactor := range []float64{1, 0.99, 0.7} {
		globals := drawNormalValues(rand.New(rand.NewPCG(1, 1)), 400)
		encodeUpdate := func(history *History) []int32 {
			trained := make([]float64, len(globals))
			for index, global := range globals {
				trained[index] = global * []float64{2, 0.1 * math.Sin(float64(index))}[index%2]
			}
			manifest, global := inferModel(buildTable(1, globals))
			update := make([]int32, len(globals))
			requireValue(history.EncodeUpdate(manifest, update, global, buildTable(1, trained), newDefaultEncoding(),
				Weight{1, 4}, rand.NewChaCha8([32]byte{})))
			return update
		}
		var history History
		encodeUpdate(&history)
		for index := range globals {
			globals[index] *= globalFactor
		}
		if !slices.Equal(encodeUpdate(&history), encodeUpdate(new(History))) {
			t.Errorf("globalFactor=%g: the history changed the noise", globalFactor)
		}
	}
}

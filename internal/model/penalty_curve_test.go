package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// applyAdamDecay returns a weight without data after 15 steps.
func (state *optimizerState) applyAdamDecay(value float64) float64 {
	for range 15 {
		value -= state.computeAdamStep(1e-4 * value)
	}
	return value
}

func applyAdamDecay(value float64) float64 { return new(optimizerState).applyAdamDecay(value) }

// buildSmallLayerUpdate returns the update of 8 × 120 random weights.
func buildSmallLayerUpdate(random *rand.Rand, train func(global float64) float64) *tensorUpdate {
	globals := drawNormalValues(random, 8*120)
	trained := make([]float64, len(globals))
	for index, value := range globals {
		globals[index] = float64(float32(value / 100))
		trained[index] = train(globals[index])
	}
	manifest, global := inferModel(buildTable(8, globals))
	update := requireValue(manifest.parseUpdate(global, buildTable(8, trained), newDefaultEncoding(), Weight{1, 4}))
	return &update.tensors[0]
}

func TestOnlyAdaptiveDecayGivesAPenaltyCurve(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, train := range map[string]func(global float64) float64{
		"Adam":        applyAdamDecay,
		"new fit":     func(float64) float64 { return random.NormFloat64() / 1000 },
		"contraction": func(global float64) float64 { return 0.3*global + 1e-5*random.NormFloat64() },
		"factor":      func(global float64) float64 { return 0.3 * global },
		"equal steps": func(global float64) float64 { return global + math.Copysign(0.01, random.NormFloat64()) },
		"constant":    func(float64) float64 { return -0.01 },
	} {
		for range 100 {
			actual := buildSmallLayerUpdate(random, train).findPenaltyCurve()
			if expected := name == "Adam"; actual != expected {
				t.Fatalf("%s: isFound=%t, expected %t", name, actual, expected)
			}
		}
	}
}

func TestMostWeightsThatReturnToThePenaltyCurveLoseTheirExemption(t *testing.T) {
	tensor := buildSmallLayerUpdate(rand.New(rand.NewPCG(1, 1)), applyAdamDecay)
	for range tensor.CountElements() {
		tensor.previousValues = append(tensor.previousValues, storedWeight{exemptUpdateCount: maxExemptUpdateCount})
	}
	tensor.findPenaltyCurve()
	exemptCount := 0
	for _, count := range tensor.exemptUpdateCounts {
		exemptCount += int(min(1, count))
	}
	if maxCount := tensor.CountElements() / 2; exemptCount > maxCount {
		t.Errorf("exemptCount=%d, expected at most %d", exemptCount, maxCount)
	}
}

// checkRawUnitsBesideDecayedCodes trains rows of 30 coefficients, of which every second has a small unit, and 90 codes
// without data.
func checkRawUnitsBesideDecayedCodes(rowCount int, isStateKept bool) error {
	const featureCount, rowLength = 30, 120
	getUnit := func(index int) float64 {
		if index%rowLength >= featureCount {
			return math.Inf(1)
		}
		return []float64{0.3, 0.003}[index%2]
	}
	random := rand.New(rand.NewPCG(1, 1))
	expected := drawNormalValues(random, rowCount*rowLength)
	initial := make([]float64, len(expected))
	for index := range initial {
		initial[index] = (random.Float64() - 0.5) / 5
		if index%rowLength >= featureCount {
			expected[index] = 0
		}
	}
	consortium := newTestConsortium(buildTable(rowCount, initial))
	states := make([][4]optimizerState, len(initial))
	for range 20 {
		if !isStateKept {
			clear(states)
		}
		consortium.trainTable(4, func(workstation, index int, global float64) float64 {
			if index%rowLength >= featureCount {
				return states[index][workstation].applyAdamDecay(global)
			}
			return 0.3*global + 0.7*getUnit(index)*(expected[index]+0.3*random.NormFloat64())
		})
	}
	return consortium.checkStandardizedError(expected, getUnit, 0.4)
}

func TestSmallModelInRawUnitsConvergesBesideDecayedCodes(t *testing.T) {
	if err := checkRawUnitsBesideDecayedCodes(6, false); err != nil {
		t.Error(err)
	}
	knownissue.ExpectFailure(t, "an optimizer that keeps its state gives no curve that exempts small coefficients",
		func() error { return checkRawUnitsBesideDecayedCodes(1, true) })
}

func TestAdagradThatKeepsItsStateDoesNotShowRareCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "weights without data fall slowly and lie on no curve", func() error {
		training := codeLayerTraining{
			computeStep: (*optimizerState).computeAdagradStep, weightDecay: 1e-4, isStateKept: true,
		}
		if errorCount := training.countRareCodeErrorsInShape(1, 120, 30); errorCount < 4 {
			return fmt.Errorf("errorCount=%g, expected at least 4", errorCount)
		}
		return nil
	})
}

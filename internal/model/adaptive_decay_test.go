package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/knownissue"
)

const testLearningRate = 5e-3

// optimizerState belongs to one weight at one workstation.
type optimizerState struct{ stepCount, momentum, variance float64 }

func (state *optimizerState) computeAdamStep(gradient float64) float64 {
	state.stepCount++
	state.momentum = 0.9*state.momentum + 0.1*gradient
	state.variance = 0.999*state.variance + 0.001*gradient*gradient
	deviation := math.Sqrt(state.variance / (1 - math.Pow(0.999, state.stepCount)))
	return testLearningRate * state.momentum / (1 - math.Pow(0.9, state.stepCount)) / (deviation + 1e-8)
}

func (state *optimizerState) computeRMSpropStep(gradient float64) float64 {
	state.variance = 0.99*state.variance + 0.01*gradient*gradient
	return testLearningRate / 2 * gradient / (math.Sqrt(state.variance) + 1e-8)
}

func (state *optimizerState) computeAdagradStep(gradient float64) float64 {
	state.variance += gradient * gradient
	return 4 * testLearningRate * gradient / (math.Sqrt(state.variance) + 1e-10)
}

// codeLayerTraining describes how four workstations train a layer with a column for each code. All have the common
// codes, the first one has 8 rare codes, and nobody has the absent ones.
type codeLayerTraining struct {
	computeStep                    func(state *optimizerState, gradient float64) float64
	weightDecay, l1Penalty, proxMu float64
	isStateKept, isBF16            bool
}

func buildTypedTable(dtype safetensors.DType, rowCount int, values []float64) []byte {
	if dtype == safetensors.F32 {
		return buildTable(rowCount, values)
	}
	tensor := newTensor("table", dtype, values...)
	tensor.Shape = []int{rowCount, len(values) / rowCount}
	return buildFile(nil, tensor)
}

// countRareCodeErrors returns the mean errors of the best threshold on the norms of the columns' changes in one round.
func (training codeLayerTraining) countRareCodeErrors(rowCount, absentCount int) float64 {
	const commonCount, rareCount = 200, 8
	return training.countRareCodeErrorsInShape(rowCount, commonCount+rareCount+absentCount, commonCount)
}

func (training codeLayerTraining) countRareCodeErrorsInShape(rowCount, codeCount, commonCount int) float64 {
	const rareCount, stepCount, warmUpRoundCount, roundCount = 8, 15, 6, 4
	random := rand.New(rand.NewPCG(1, 1))
	targets := drawNormalValues(random, rowCount*codeCount)
	initial := make([]float64, len(targets))
	for index := range initial {
		initial[index] = (random.Float64() - 0.5) / 10
	}
	dtype := safetensors.F32
	if training.isBF16 {
		dtype = safetensors.BF16
	}
	consortium := newTestConsortium(buildTypedTable(dtype, rowCount, initial))
	states := make([][4]optimizerState, len(initial))
	errorCount := 0
	for round := range warmUpRoundCount + roundCount {
		if !training.isStateKept {
			clear(states)
		}
		changes := consortium.trainTable(4, func(workstation, index int, global float64) float64 {
			value := global
			code := index % codeCount
			for step := range stepCount {
				gradient := training.weightDecay*value + math.Copysign(training.l1Penalty, value) +
					training.proxMu*(value-global)
				if code < commonCount {
					gradient += (value - targets[index]/10 + random.NormFloat64()/2) / 100
				} else if code < commonCount+rareCount && workstation == 0 && step == stepCount-3 {
					gradient += math.Copysign(1e-3, targets[index]) * float64(1-2*(round%2))
				}
				value -= training.computeStep(&states[index][workstation], gradient)
			}
			return value
		})
		norms := make([]float64, codeCount)
		for index, change := range changes {
			norms[index%codeCount] += change * change
		}
		if round >= warmUpRoundCount {
			errorCount += countThresholdErrors(norms[commonCount:], func(code int) bool { return code < rareCount })
		}
	}
	return float64(errorCount) / roundCount
}

func TestAdaptiveOptimizersWithPenaltiesDoNotShowRareCodes(t *testing.T) {
	adam := (*optimizerState).computeAdamStep
	for name, training := range map[string]codeLayerTraining{
		"Adam":            {computeStep: adam, weightDecay: 1e-4},
		"Adam with state": {computeStep: adam, weightDecay: 1e-4, isStateKept: true},
		"Adam with L1":    {computeStep: adam, l1Penalty: 1e-5},
		"FedProx":         {computeStep: adam, weightDecay: 1e-4, proxMu: 1e-3},
		"RMSprop":         {computeStep: (*optimizerState).computeRMSpropStep, weightDecay: 1e-4},
		"Adagrad":         {computeStep: (*optimizerState).computeAdagradStep, weightDecay: 1e-4},
	} {
		for _, rowCount := range []int{1, 16} {
			if errorCount := training.countRareCodeErrors(rowCount, 200); errorCount < 4 {
				t.Errorf("%s, rowCount=%d: errorCount=%g, expected at least 4", name, rowCount, errorCount)
			}
		}
	}
}

func TestSmallTensorDoesNotShowRareCodesUnderAdam(t *testing.T) {
	training := codeLayerTraining{computeStep: (*optimizerState).computeAdamStep, weightDecay: 1e-4}
	checkErrorCount := func(shape [2]int) error {
		if errorCount := training.countRareCodeErrorsInShape(shape[0], shape[1], 30); errorCount < 4 {
			return fmt.Errorf("shape=%v: errorCount=%g, expected at least 4", shape, errorCount)
		}
		return nil
	}
	for _, shape := range [][2]int{{1, 257}, {4, 129}, {9, 128}, {1, 256}, {8, 128}} {
		if err := checkErrorCount(shape); err != nil {
			t.Error(err)
		}
	}
}

func TestSmallTensorOf16BitsDoesNotShowRareCodesUnderAdam(t *testing.T) {
	training := codeLayerTraining{computeStep: (*optimizerState).computeAdamStep, weightDecay: 1e-4, isBF16: true}
	knownissue.ExpectFailure(t, "BF16 is too coarse for a penalty curve", func() error {
		if errorCount := training.countRareCodeErrorsInShape(8, 128, 30); errorCount < 4 {
			return fmt.Errorf("errorCount=%g, expected at least 4", errorCount)
		}
		return nil
	})
}

func TestSmallLayerDoesNotShowRareCodesUnderOtherAdaptiveOptimizers(t *testing.T) {
	for name, training := range map[string]codeLayerTraining{
		"Adam with state": {computeStep: (*optimizerState).computeAdamStep, weightDecay: 1e-4, isStateKept: true},
		"RMSprop":         {computeStep: (*optimizerState).computeRMSpropStep, weightDecay: 1e-4},
		"Adagrad":         {computeStep: (*optimizerState).computeAdagradStep, weightDecay: 1e-4},
	} {
		if errorCount := training.countRareCodeErrorsInShape(8, 120, 30); errorCount < 4 {
			t.Errorf("%s: errorCount=%g, expected at least 4", name, errorCount)
		}
	}
}

func TestRegressionWithFewAbsentCodesDoesNotShowRareCodesUnderAdam(t *testing.T) {
	training := codeLayerTraining{computeStep: (*optimizerState).computeAdamStep, weightDecay: 1e-4}
	if errorCount := training.countRareCodeErrorsInShape(1, 324, 300); errorCount < 2 {
		t.Errorf("errorCount=%g, expected at least 2", errorCount)
	}
}

func TestRegressionWithFewAbsentCodesDoesNotShowRareCodesUnderRMSpropOrAdagrad(t *testing.T) {
	for name, training := range map[string]codeLayerTraining{
		"RMSprop": {computeStep: (*optimizerState).computeRMSpropStep, weightDecay: 1e-4},
		"Adagrad": {computeStep: (*optimizerState).computeAdagradStep, weightDecay: 1e-4},
	} {
		knownissue.ExpectFailure(t, "a few coefficients that "+name+" decays pass for active", func() error {
			if errorCount := training.countRareCodeErrorsInShape(1, 316, 300); errorCount < 2 {
				return fmt.Errorf("errorCount=%g, expected at least 2", errorCount)
			}
			return nil
		})
	}
}

// No active element would remain if all falling weights were inactive.
func TestUnchangedWeightsGetNoiseIfAllOthersFall(t *testing.T) {
	for _, length := range []int{200, 400} {
		checkNoiseOfUnchangedWeights(t, length)
	}
}

func checkNoiseOfUnchangedWeights(t *testing.T, length int) {
	t.Helper()
	global := drawNormalValues(rand.New(rand.NewPCG(1, 1)), length)
	trained := make([]float64, length)
	for index, value := range global {
		global[index] = float64(float32(value))
		trained[index] = global[index]
		if index >= length/2 {
			trained[index] *= float64(index) / float64(4*length)
		}
	}
	draws, _ := drawNoise(global, trained, 100)
	if deviation := math.Sqrt(sumFloatSquares(draws[0]) / 100); deviation < 0.1 {
		t.Errorf("an unchanged weight has noise with the deviation %g, expected at least 0.1", deviation)
	}
}

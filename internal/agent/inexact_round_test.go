package agent

import (
	"math"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/workstation"
)

// runFirstRound has each trainer return pair, in a tensor that is too long to have digits without a request.
func runFirstRound(t *testing.T, normLimit float64, pair []float64) *testCluster {
	const pairCount = 10_000
	cluster := &testCluster{t: t, trainerAddresses: map[int]string{}, extraZeroCount: 2 * (pairCount - 1)}
	cluster.foundConsortium(1, shortTimeout, shortTimeout, []func(*membership.Settings){
		func(settings *membership.Settings) { settings.NormLimit = normLimit },
	})
	for _, client := range cluster.fetchFirstTasks() {
		client.requireOutcome(t, 1, encodeModel("", slices.Repeat(pair, pairCount)...), workstation.OutcomeFinalized)
	}
	return cluster
}

func TestRoundWithTooCoarseUnitsIsRepeatedAndRight(t *testing.T) {
	for name, expected := range map[string][]float64{"small unit": {1e-25, -2e-25}, "many decades": {1e-3, 1e-30}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := runFirstRound(t, 0, expected)
				first := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Result
				second := cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "").Result
				if !first.IsRepeated || first.ClippedCount != 0 || !second.IsModelApplied || second.IsInexact {
					t.Errorf("the results are %+v and %+v, expected a repetition and no flag", first, second)
				}
				content, err := FetchModel(t.Context(), cluster.getDirectory(0), 3)
				requireNoError(t, err)
				file, err := safetensors.Parse(content)
				requireNoError(t, err)
				actual := make([]float64, len(expected))
				safetensors.F32.DecodeFloats(actual, file.Tensors[0].Data)
				if math.Abs(actual[0]/expected[0]-1) > 1e-4 || math.Abs(actual[1]/expected[1]-1) > 1e-4 {
					t.Errorf("the model is %g, expected %g", actual, expected)
				}
			})
		})
	}
}

func TestFixedLimitOnlyFlagsTheRoundAndTheAgentNamesTheTensor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := runFirstRound(t, 64, []float64{1e-25, -2e-25})
		if result := cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "").Result; !result.IsInexact ||
			!result.IsModelApplied {
			t.Errorf("the result is %+v, expected an applied and inexact round", result)
		}
		cluster.waitForLog(0, "tensors=[weight]")
	})
}

package model

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model/safetensors"
)

// F64 tensors take the general path, so the same values in F64 are the reference for the F32 kernels.
func TestFusedKernelsMatchGeneralPath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		globalValue := float64(rapid.Float32Range(-100, 100).Draw(t, "global"))
		trainedValue := float64(rapid.Float32Range(-100, 100).Draw(t, "trained"))
		boundFactor := rapid.SampledFrom([]float64{0.5, 1 - 0x1p-40, 1, 1 + 0x1p-40, 3}).Draw(t, "boundFactor")
		override := Override{Pattern: "a", Bound: max(minBound, boundFactor*math.Abs(trainedValue-globalValue))}
		weight := Weight{1, rapid.Uint64Range(1, 1<<30).Draw(t, "totalSampleCount")}
		type result struct {
			isRefused bool
			encoded   int32
			next      float32
		}
		runRound := func(dtype safetensors.DType) result {
			manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, globalValue)), override)
			update, err := encodeUpdate(manifest, global, buildFile(nil, newTensor("a", dtype, trainedValue)), weight)
			if err != nil {
				return result{isRefused: true}
			}
			next, _ := manifest.ApplyAggregate(global, update, weight)
			return result{encoded: update[0], next: float32(readValues(next, "a")[0])}
		}
		if actual, expected := runRound(safetensors.F32), runRound(safetensors.F64); actual != expected {
			t.Fatalf("F32 gives %+v, expected %+v", actual, expected)
		}
	})
}

func TestFusedKernelLeavesOverflowToGeneralPath(t *testing.T) {
	global := newF32("a", math.MaxFloat32).Data
	if tryApplyF32(make([]byte, 4), global, []int32{1}, 0x1p103) ||
		!tryApplyF32(make([]byte, 4), global, []int32{-1}, 0x1p103) {
		t.Error("expected failure above the largest F32 value and success below it")
	}
}

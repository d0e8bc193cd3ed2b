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
		aggregate := []int32{rapid.Int32().Draw(t, "sum")}
		encoding := newPlainEncoding(rapid.Float64Range(MinNormLimit, MaxNormLimit).Draw(t, "normLimit"), 1)
		applySum := func(dtype safetensors.DType) float32 {
			manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, globalValue)))
			next, _ := manifest.ApplyAggregate(global, aggregate, encoding, Weight{1, 3}, passedTest)
			return float32(readValues(next, "a")[0])
		}
		if actual, expected := applySum(safetensors.F32), applySum(safetensors.F64); actual != expected {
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

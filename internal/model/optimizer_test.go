package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

var (
	testMomentum = Optimizer{Algorithm: FedAvgM, LearningRate: 0.7, Momentum: 0.9}
	testAdam     = Optimizer{Algorithm: FedAdam, LearningRate: 0.01, Momentum: 0.9, Beta2: 0.99, Tau: 1e-3}
)

// applyStep applies aggregate at a resolution of normLimit/2²⁶.
func applyStep(
	t testing.TB, manifest *Manifest, optimizer Optimizer, state TrainingState, aggregate []int32, normLimit float64,
) TrainingState {
	next, isApplied := manifest.ApplyOptimizer(optimizer, state, aggregate, newPlainEncoding(normLimit, 1),
		Weight{1, 1, 0}, NormTest{IsPassed: true})
	if !isApplied {
		t.Fatal("isApplied=false, expected true")
	}
	return next
}

// The Python tests compare with Flower itself. These digests pin each bit on every CPU and toolchain.
func TestOptimizersGiveTheSameBitsEverywhere(t *testing.T) {
	var tensors []safetensors.Tensor
	for _, dtype := range []safetensors.DType{safetensors.F16, safetensors.BF16, safetensors.F32, safetensors.F64} {
		tensors = append(tensors, newTensor(string(dtype), dtype, make([]float64, chunkLength+tileLength+3)...))
	}
	manifest, global := inferModel(buildFile(nil, tensors...))
	for optimizer, expected := range map[Optimizer]string{
		testMomentum: "55346f66b9b09aabeaaa30953963f8ba681592e3ba364a1ddb99b3a80008420e",
		testAdam:     "d04599e70cead5c141412f08f8b7064bc409cd6fa5caae4ac344c8f1741bcbe0",
	} {
		random := rand.NewChaCha8([32]byte{})
		state := TrainingState{Model: global}
		aggregate := make([]int32, manifest.GetUpdateLength(nil))
		for range 6 {
			for index := range aggregate {
				aggregate[index] = int32(random.Uint64()) >> 14
			}
			state = applyStep(t, manifest, optimizer, state, aggregate, 0.3)
		}
		if actual := wire.HashBytes(slices.Concat(state.Model, state.OptimizerState)); actual.String() != expected {
			t.Errorf("%s gives digest %v, expected %s", optimizer.Algorithm, actual, expected)
		}
	}
}

func TestMomentumAppliesToWeightsAndNotToStatistics(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil,
		newF32("a", 0), newF32("b.running_mean", 0), newF32("b.running_var", 1), newF32("c", 0)))
	aggregate := []int32{1 << 22, 1 << 22, -1 << 22, -1 << 23}
	plain := TrainingState{Model: global}
	accelerated := plain
	for range 2 {
		plain = applyStep(t, manifest, Optimizer{}, plain, aggregate, 1)
		accelerated = applyStep(t, manifest, testMomentum, accelerated, aggregate, 1)
	}
	const gain = 0.7 * (1 + 1.9) / 2
	for name, factor := range map[string]float64{"a": gain, "b.running_mean": 1, "b.running_var": 1, "c": gain} {
		expected := factor * readValues(plain.Model, name)[0]
		if actual := readValues(accelerated.Model, name)[0]; math.Abs(actual-expected) > 1e-7 {
			t.Errorf("tensor %q is %g, expected %g", name, actual, expected)
		}
	}
}

func TestOptimizersKeepTheModelFinite(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newTensor("weight", safetensors.F16, 60000, -60000, 0)))
	for _, algorithm := range []Algorithm{FedAvgM, FedAdam} {
		optimizer := Optimizer{Algorithm: algorithm, LearningRate: 1e3, Momentum: 0.99999, Tau: 1e-12}
		state := applyStep(t, manifest, optimizer, TrainingState{Model: global}, []int32{1 << 25, -1 << 25, 0}, 0x1p40)
		state = applyStep(t, manifest, optimizer, state, make([]int32, 3), 0x1p40)
		if actual := readValues(state.Model, "weight"); !slices.Equal(actual, []float64{65504, -65504, 0}) {
			t.Errorf("%s gives %v, expected the limits of F16 and 0", algorithm, actual)
		}
	}
}

func BenchmarkOptimizer(b *testing.B) {
	manifest, global := NewFlatModel(5_000_000)
	aggregate := slices.Repeat([]int32{1000}, manifest.CountParameters())
	for _, optimizer := range []Optimizer{{Algorithm: FedAvg}, testMomentum, testAdam} {
		b.Run(string(optimizer.Algorithm), func(b *testing.B) {
			state := TrainingState{Model: global}
			for b.Loop() {
				state = applyStep(b, manifest, optimizer, state, aggregate, 1)
			}
		})
	}
}

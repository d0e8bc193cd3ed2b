package model

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model/safetensors"
)

func TestVarianceStaysPositive(t *testing.T) {
	for dtype, smallest := range map[safetensors.DType]float64{
		safetensors.F16: 0x1p-24, safetensors.BF16: 0x1p-133, safetensors.F32: 0x1p-149, safetensors.F64: 0x1p-1074,
	} {
		manifest, global := inferModel(buildFile(nil, newTensor("bn.running_var", dtype, 0, -2, smallest, 1, 1, 1)))
		trained := buildFile(nil, newTensor("bn.running_var", dtype, -1, -2, -1, -1, 0.75, 3))
		actual := readValues(applyTrained(manifest, global, trained), "bn.running_var")
		expected := []float64{smallest, smallest, smallest, smallest, 0.75, 3}
		if !slices.Equal(actual[:4], expected[:4]) || computeDistance(actual, expected) > 1e-4 {
			t.Errorf("%s: variances=%g, expected %g", dtype, actual, expected)
		}
	}
}

func TestVarianceThatIsTiedToAnotherTensorStaysPositive(t *testing.T) {
	ties := map[string]string{TiedKey: `{"bn.running_var": "shared"}`}
	manifest, global := inferModel(buildFile(ties, newF32("shared", 1)))
	next := applyTrained(manifest, global, buildFile(nil, newF32("shared", -1)))
	if actual := readValues(next, "bn.running_var")[0]; actual != 0x1p-149 {
		t.Errorf("variance=%g, expected 2⁻¹⁴⁹", actual)
	}
}

// LayerNorm's weight and bias before a step counter have the shapes of BatchNorm's statistics.
func TestNumberedBiasIsNotTakenForAVariance(t *testing.T) {
	for _, bias := range [][]float64{{0, 0}, {0.5, -0.5}} {
		manifest, global := inferModel(buildFile(nil, newF32("0", 1, 1), newF32("1", bias...), newCounter("2", 0)))
		trained := buildFile(nil, newF32("0", 1, 1), newF32("1", -1, -1), newCounter("2", 0))
		if actual := readValues(applyTrained(manifest, global, trained), "1"); actual[0] != -1 || actual[1] != -1 {
			t.Errorf("initial bias %g: next bias=%g, expected -1", bias, actual)
		}
	}
}

func TestOverflowSaturates(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newTensor("a", safetensors.F16, 0, 65504, 1)))
	aggregate := []int32{-1 << 25, 1 << 23, 1 << 9}
	next, isApplied := manifest.ApplyAggregate(global, aggregate, newPlainEncoding(1<<16, 2), Weight{1, 2, 0},
		passedTest)
	actual := readValues(next, "a")
	if expected := []float64{-65504, 65504, 2}; !isApplied || !slices.Equal(actual, expected) {
		t.Errorf("isApplied=%t, values=%g, expected %g", isApplied, actual, expected)
	}
}

func TestAnyAggregateGivesAFiniteModelWithPositiveVariances(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dtype := rapid.SampledFrom(floatTypes).Draw(t, "dtype")
		drawTensor := func(name string) safetensors.Tensor {
			data := rapid.SliceOfN(rapid.Byte(), dtype.GetSize(), dtype.GetSize()).Filter(func(data []byte) bool {
				return isFinite(new(tile).load(dtype, data, 0, 1)[0])
			}).Draw(t, name)
			return safetensors.Tensor{Name: name, DType: dtype, Shape: []int{1}, Data: data}
		}
		encoding := newPlainEncoding(math.Ldexp(1, rapid.IntRange(-40, 40).Draw(t, "limitExponent")), 1)
		manifest, global := inferModel(buildFile(nil, drawTensor("weight"), drawTensor("running_var")))
		credited := Weight{1, rapid.Uint64Range(1, 2400).Draw(t, "totalSampleCount"), 0}
		length := manifest.GetUpdateLength(nil)
		aggregate := rapid.SliceOfN(rapid.Int32(), length, length).Draw(t, "aggregate")
		next, isApplied := manifest.ApplyAggregate(global, aggregate, encoding, credited, passedTest)
		weight := readValues(next, "weight")[0]
		variance := readValues(next, "running_var")[0]
		if !isApplied || !isFinite(weight) || !isFinite(variance) || variance <= 0 {
			t.Fatalf("isApplied=%t, weight=%g, variance=%g", isApplied, weight, variance)
		}
	})
}

// Each mean step is a tenth of the dtype's spacing, so rounding to nearest would lose all of them.
func TestSmallStepsOfA16BitModelSurviveOnAverage(t *testing.T) {
	const roundCount = 50
	for _, dtype := range []safetensors.DType{safetensors.F16, safetensors.BF16} {
		for _, optimizer := range []Optimizer{{}, {Algorithm: FedAvgM, LearningRate: 1}} {
			initial := slices.Repeat([]float64{1.5, -1.5}, 2000)
			manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, initial...)))
			step := dtype.GetSpacing(1.5) / 10
			encoding := newPlainEncoding(step*minScale, 1)
			aggregate := slices.Repeat([]int32{1}, len(initial))
			state := TrainingState{Model: global}
			for encoding.Round = 1; encoding.Round <= roundCount; encoding.Round++ {
				state, _ = manifest.ApplyOptimizer(optimizer, state, aggregate, encoding, Weight{1, 1, 0}, passedTest)
				var meanError, maxError float64
				for index, value := range readValues(state.Model, "a") {
					errorInSteps := (value-initial[index])/step - float64(encoding.Round)
					meanError += errorInSteps / float64(len(initial))
					maxError = max(maxError, math.Abs(errorInSteps))
				}
				if math.Abs(meanError) > 0.4 || maxError > 30 {
					t.Fatalf("%s, %+v, round %d: the error is %.2g steps on average and %.2g at most, expected "+
						"at most 0.4 and 30", dtype, optimizer, encoding.Round, meanError, maxError)
				}
			}
		}
	}
}

// The fused kernel has overwritten the values before an overflow, so the general path must not apply them again.
func TestValuesAroundAnOverflowAreAppliedOnce(t *testing.T) {
	disableF32Digits(t)
	values := make([]float64, 11)
	values[6] = math.MaxFloat32
	manifest, global := inferModel(buildFile(nil, newTensor("a", safetensors.F32, values...)))
	aggregate := slices.Repeat([]int32{1 << 20}, len(values))
	next := applyStep(t, manifest, Optimizer{}, TrainingState{Model: global}, aggregate, 1e38).Model
	safetensors.F32.DecodeFloats(values, next[len(next)-4*len(values):])
	expected := slices.Repeat(values[len(values)-1:], len(values))
	expected[6] = math.MaxFloat32
	if values[0] == 0 || !slices.Equal(values, expected) {
		t.Errorf("values are %v, expected %v", values, expected)
	}
}

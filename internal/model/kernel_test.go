package model

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
)

// F64 tensors take the general path, so the same values in F64 are the reference for the F32 kernels.
func TestFusedKernelsMatchGeneralPath(t *testing.T) {
	disableF32Digits(t)
	digitClasses[0].maxElementCount = 0
	rapid.Check(t, func(t *rapid.T) {
		globalValue := float64(rapid.Float32Range(-100, 100).Draw(t, "global"))
		sum := rapid.Int32().Draw(t, "sum")
		encoding := newPlainEncoding(rapid.Float64Range(MinNormLimit, MaxNormLimit).Draw(t, "normLimit"), 1)
		applySum := func(dtype safetensors.DType) float32 {
			manifest, global := inferModel(buildFile(nil, newTensor("a", dtype, globalValue)))
			aggregate := make([]int32, manifest.GetUpdateLength(nil))
			aggregate[0] = sum
			next, _ := manifest.ApplyAggregate(global, aggregate, encoding, Weight{1, 3, 0}, passedTest)
			return float32(readValues(next, "a")[0])
		}
		if actual, expected := applySum(safetensors.F32), applySum(safetensors.F64); actual != expected {
			t.Fatalf("F32 gives %+v, expected %+v", actual, expected)
		}
	})
}

func TestFusedKernelLeavesOverflowToGeneralPath(t *testing.T) {
	global := newF32("a", math.MaxFloat32).Data
	if tryApplyF32(make([]byte, 4), global, []int32{1}, 0x1p103, 0) != 0 ||
		tryApplyF32(make([]byte, 4), global, []int32{-1}, 0x1p103, 0) != 1 {
		t.Error("expected failure above the largest F32 value and success below it")
	}
	global = newF32("a", 0, 0, -math.MaxFloat32, 0).Data
	if count := tryApplyF32(make([]byte, 16), global, []int32{0, 0, -1, 0}, 0x1p103, 0); count != 2 {
		t.Errorf("%d values are applied, expected the 2 before the result below the lowest F32 value", count)
	}
}

// kernelInput holds equally long operands. A kernel writes to values.
type kernelInput struct {
	values, left, right []float64
	words               []uint32
}

func (input kernelInput) getSums() []int32 { return field.AsVector[int32](field.AsBytes(input.words)) }

func (input kernelInput) setIntegers(integers []int32) {
	for index, integer := range integers {
		input.values[index] = float64(integer)
	}
}

var elementKernels = map[string]func(input kernelInput){
	"subtractF32": func(input kernelInput) {
		subtractF32(input.values, slices.Clone(input.left), newF32("a", input.left...).Data,
			newF32("a", input.right...).Data)
	},
	"subtractFrom": func(input kernelInput) { subtractFrom(input.values, input.left) },
	"roundProducts": func(input kernelInput) {
		integers := make([]int32, len(input.values))
		roundProducts(integers, input.left, input.words, 512)
		input.setIntegers(integers)
	},
	"roundNoisyProducts": func(input kernelInput) {
		integers := make([]int32, len(input.values))
		var noise []int64
		for _, sum := range input.getSums() {
			noise = append(noise, int64(sum)*0x10001)
		}
		roundNoisyProducts(integers, input.left, noise, 0x1.3p29, 20)
		input.setIntegers(integers)
	},
	"truncateNearZero": func(input kernelInput) {
		integers := slices.Clone(input.getSums())
		truncateNearZero(integers, input.left, input.values, input.words, 512, 0.3)
		input.setIntegers(integers)
	},
	"tryApplyF32": func(input kernelInput) {
		next := make([]byte, 4*len(input.values))
		tryApplyF32(next, newF32("a", input.left...).Data, input.getSums(), 1e-7, 300)
		safetensors.F32.DecodeFloats(input.values, next)
	},
	"addSums":          func(input kernelInput) { addSums(input.values, input.getSums(), 1e-5, 3e4, 1e4) },
	"addSums with NaN": func(input kernelInput) { addSums(input.values, input.getSums(), math.Inf(1), 1, 1e4) },
	"roundAtThresholds": func(input kernelInput) {
		var thresholds []float64
		for _, word := range input.words {
			thresholds = append(thresholds, float64(word%4)/4)
		}
		roundAtThresholds(input.values, thresholds, 0x1p-10, 0x1p-24)
	},
}

var (
	floatGenerator = rapid.OneOf(rapid.Float64Range(-1e6, 1e6),
		rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 0x1p-25, -0x1p-41, 1 + 0x1p-11, -0x1p-1074}))
	wordGenerator = rapid.OneOf(rapid.Uint32(), rapid.Uint32Range(1<<31, math.MaxUint32))
)

// A single element is less than a vector, so it takes the portable loop.
func TestVectorKernelsMatchPortableLoops(t *testing.T) {
	for name, runKernel := range elementKernels {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			count := rapid.IntRange(16, 70).Draw(t, "count")
			floats := rapid.SliceOfN(floatGenerator, count, count)
			input := kernelInput{
				floats.Draw(t, "values"), floats.Draw(t, "left"), floats.Draw(t, "right"),
				rapid.SliceOfN(wordGenerator, count, count).Draw(t, "words"),
			}
			expected := slices.Clone(input.values)
			runKernel(input)
			for index, actual := range input.values {
				runKernel(kernelInput{
					expected[index:][:1], input.left[index:][:1], input.right[index:][:1], input.words[index:][:1],
				})
				if math.Float64bits(actual) != math.Float64bits(expected[index]) {
					t.Fatalf("values[%d]=%x, expected %x", index, actual, expected[index])
				}
			}
		}))
	}
}

func TestFloatReductionsMatchReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Float64Range(1, 2), 16, 70).Draw(t, "values")
		var sums [4]float64
		for index, value := range values {
			if index >= len(values)/4*4 {
				index = 0
			}
			sums[index%4] += float64(value * value)
		}
		if actual, expected := sumFloatSquares(values), sums[0]+sums[1]+sums[2]+sums[3]; actual != expected {
			t.Fatalf("sumFloatSquares=%x, expected %x", actual, expected)
		}
	})
}

func TestSumSquaresMatchesBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		vector := kernelInput{words: rapid.SliceOfN(wordGenerator, 16, 70).Draw(t, "words")}.getSums()
		var actual, expected big.Int
		for _, value := range vector {
			expected.Add(&expected, big.NewInt(int64(value)*int64(value)))
		}
		high, low := sumSquares(vector)
		actual.Add(actual.Lsh(actual.SetUint64(high), 64), new(big.Int).SetUint64(low))
		if actual.Cmp(&expected) != 0 {
			t.Fatalf("sumSquares=%v, expected %v", &actual, &expected)
		}
	})
}

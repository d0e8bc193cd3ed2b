package model

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

func TestLimitFollowsTheTensorsLevelOrElseItsValues(t *testing.T) {
	manifest, global := inferModel(buildFile(nil,
		newF32("a", 3, 4), newF32("b", 1e-6), newCounter("c", 0), newF32("d", 0), newF32("e", 100)))
	const factor = limitHeadroom * 2
	for _, test := range []struct {
		levels   NormLevels
		expected map[string]float64
	}{
		{nil, map[string]float64{"a": 8 * factor, "b": 0x1p-19 * factor, "d": factor, "e": 128 * factor}},
		{
			NormLevels{ComputeNormLevel(0.25), 0, 0, ComputeNormLevel(4)},
			map[string]float64{"a": 0.25 * factor, "b": 0x1p-19 * factor, "d": 4 * factor, "e": 4 * factor},
		},
	} {
		actual := requireValue(manifest.ListNormLimits(global, Encoding{NormLevels: test.levels}))
		if !maps.Equal(actual, test.expected) {
			t.Errorf("levels %d give the limits %v, expected %v", test.levels, actual, test.expected)
		}
	}
}

func TestOnlyTheLargestTensorIsClippedUnlessTheLimitIsFixed(t *testing.T) {
	buildModel := func(a, b float64) []byte {
		return buildFile(nil, newF32("a", a), newF32("b", b), newF32("c", 0), newF32("d", 0), newCounter("kept", 0))
	}
	manifest, global := inferModel(buildModel(0, 0))
	const limit = limitHeadroom * 2
	for normLimit, expected := range map[float64][]float64{0: {-0.6, 0.8}, limit: {-0.28, 0.96}} {
		trained := buildModel(-0.6*limit, 0.6*limit*24/7)
		next, clipping := runRound(manifest, global, trained, newPlainEncoding(normLimit, 1))
		actual := []float64{readValues(next, "a")[0] / limit, readValues(next, "b")[0] / limit}
		if computeDistance(actual, expected) > 1e-6 || clipping.Factor != clipping.TensorFactors["b"] ||
			math.Abs(clipping.Factor-expected[1]*7/24/0.6) > 1e-6 {
			t.Errorf("normLimit=%g: next=%g with clipping %+v, expected %g", normLimit, actual, clipping, expected)
		}
	}
}

func TestMedianLevelIsWeightedAndIgnoresUnchangedTensors(t *testing.T) {
	manifest, _ := inferModel(buildFile(nil, newF32("a", 0), newF32("b", 0), newF32("c", 0)))
	actual := manifest.ComputeMedianLevels([]NormReport{
		{NormLevels{30, 20}, nil, 4}, {NormLevels{31, 21}, nil, 10}, {NormLevels{MaxNormLevel}, nil, 20},
		{NormLevels{36, 0}, nil, 860},
	})
	if expected := (NormLevels{36, 21, 0}); !slices.Equal(actual, expected) {
		t.Errorf("levels=%d, expected %d", actual, expected)
	}
}

// One step of SGD changes a few rows of a pretrained embedding by 10⁻⁴ of their values.
func TestFirstLimitResolvesASmallStepOfALargeTensor(t *testing.T) {
	disableF32Digits(t)
	values := slices.Repeat([]float64{-20, 20}, 2<<20)
	manifest, global := inferModel(buildFile(nil, newF32("embedding", values...)))
	for index := range 10_000 {
		values[index] += 0.002
	}
	next, _ := runRound(manifest, global, buildFile(nil, newF32("embedding", values...)), newPlainEncoding(0, 4))
	if relativeError := computeDistance(readValues(next, "embedding"), values) / 0.2; relativeError > 0.1 {
		t.Errorf("relativeError=%.2g, expected at most 0.1", relativeError)
	}
}

// The first tensor has differences of 10⁹. Up to protocol 5 it shared its level with the last one.
func TestEachOfManyTensorsHasItsOwnLevel(t *testing.T) {
	disableF32Digits(t)
	buildModel := func(variance, weight float64) []byte {
		tensors := []safetensors.Tensor{newF32("0", variance)}
		for index := 1; index < SharedLevelCount; index++ {
			tensors = append(tensors, newF32(strconv.Itoa(index), 1))
		}
		return buildFile(nil, append(tensors, newF32(strconv.Itoa(SharedLevelCount), weight, -1e3))...)
	}
	consortium := newTestConsortium(buildModel(5e9, 0))
	for _, weight := range []float64{1e-6, 2e-6, 3e-6} {
		consortium.applyRound(buildModel(4e9, weight), buildModel(6e9, weight))
	}
	if actual := readValues(consortium.global, strconv.Itoa(SharedLevelCount))[0]; math.Abs(actual-3e-6) > 1e-9 {
		t.Errorf("weight=%g, expected 3e-6", actual)
	}
}

func TestLevelsHaveOneEncodingAndBoundedSize(t *testing.T) {
	var levels, decoded NormLevels
	for level := range MaxNormLevel + 1 {
		levels = append(levels, level)
	}
	err := decoded.UnmarshalBinary(requireValue(levels.MarshalBinary()))
	if err != nil || !slices.Equal(decoded, levels) {
		t.Errorf("decoded=%d with error %v, expected each level", decoded, err)
	}
	if data := requireValue(NormLevels{0, UnitNormLevel}.MarshalBinary()); !slices.Equal(data, []byte{0, 41}) {
		t.Errorf("data=%d, expected the bytes [0 41] of protocol 5", data)
	}
	checkError(t, make(NormLevels, MaxLevelCount+1).Validate(), "25001 norm levels")
	checkError(t, make(TensorFormats, MaxLevelCount+1).Validate(), "25001 tensor formats")
	checkError(t, NormLevels{MaxNormLevel + 1}.Validate(), "up to 802")
}

func FuzzNormLevels(f *testing.F) {
	for _, data := range [][]byte{{0, 41, 169}, {170, 1}, {170, 0}, {171, 145}, {255}} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var levels NormLevels
		if levels.UnmarshalBinary(data) == nil && !slices.Equal(requireValue(levels.MarshalBinary()), data) {
			t.Errorf("%d decodes to %d, which has another encoding", data, levels)
		}
	})
}

// A small tensor without a level thaws beside a large one.
func TestMaxNormLimitCoversATensorWithoutALevel(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("head", make([]float64, 1<<20)...), newF32("scale", 1, 1)))
	encoding := Encoding{NormLevels: NormLevels{UnitNormLevel, 0}}
	limits := requireValue(manifest.ListNormLimits(global, encoding))
	if actual := manifest.GetMaxNormLimit(encoding); actual != limits["scale"] {
		t.Errorf("norm_limit=%g, expected the largest of %v", actual, limits)
	}
}

func TestEachTensorOfTheLongestManifestHasItsOwnLevel(t *testing.T) {
	// The names of a valid manifest are distinct, so nearly all have two bytes or more.
	shortest := TensorSpec{Name: "00", DType: "U8", Rule: Kept}
	if size := len(wire.Encode(slices.Repeat([]TensorSpec{shortest}, MaxLevelCount))); size <= MaxManifestSize+1<<10 {
		t.Errorf("%d tensors need only %d bytes, expected more than a manifest has", MaxLevelCount, size)
	}
	const tensorCount = 12_000
	buildModel := func(step float64) []byte {
		var tensors []safetensors.Tensor
		for index := range tensorCount {
			tensors = append(tensors, newF32(strconv.Itoa(index), math.Ldexp(step, index%2*80)))
		}
		return buildFile(nil, tensors...)
	}
	manifest, global := inferModel(buildModel(0))
	_, clipping := runRound(manifest, global, buildModel(1), newPlainEncoding(0, 1))
	levels := manifest.ComputeMedianLevels([]NormReport{{Levels: clipping.Levels, SampleCount: 1}})
	if actual := (NormLevels{levels.GetLevel(tensorCount - 2), levels.GetLevel(tensorCount - 1)}); !slices.Equal(actual,
		NormLevels{UnitNormLevel, UnitNormLevel + 80}) {
		t.Errorf("the last levels are %d, expected those of 1 and 2⁸⁰", actual)
	}
}

func TestLargeStepAfterTenThousandTensorsIsNotClipped(t *testing.T) {
	const counterIndex = 9_999
	buildModel := func(last float64) []byte {
		var tensors []safetensors.Tensor
		for index := range counterIndex {
			tensors = append(tensors, newF32(strconv.Itoa(index), last/1e4))
		}
		tensors = append(tensors, newCounter(strconv.Itoa(counterIndex), 0))
		return buildFile(nil, append(tensors, newF32(strconv.Itoa(counterIndex+1), last))...)
	}
	manifest, global := inferModel(buildModel(0))
	encoding := newPlainEncoding(0, 1)
	_, clipping := runRound(manifest, global, buildModel(1e4), encoding)
	encoding.NormLevels = manifest.ComputeMedianLevels([]NormReport{{Levels: clipping.Levels, SampleCount: 1}})
	if _, clipping := runRound(manifest, global, buildModel(1e4), encoding); clipping.IsClipped() {
		t.Errorf("the clipping factors are %v, expected none", clipping.TensorFactors)
	}
}

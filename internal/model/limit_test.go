package model

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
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

func TestTensorsBeyondTheLevelCountShareLevels(t *testing.T) {
	buildModel := func(last float64) []byte {
		var tensors []safetensors.Tensor
		for index := range maxLevelCount {
			tensors = append(tensors, newF32(strconv.Itoa(index), last/1e4))
		}
		return buildFile(nil, append(tensors, newF32(strconv.Itoa(maxLevelCount), last))...)
	}
	manifest, global := inferModel(buildModel(0))
	encoding := newPlainEncoding(0, 1)
	_, clipping := runRound(manifest, global, buildModel(1e4), encoding)
	encoding.NormLevels = requireValue(clipping.Levels, clipping.Levels.Validate())
	if _, clipping := runRound(manifest, global, buildModel(1e4), encoding); clipping.Factor != 1 {
		t.Errorf("the clipping factors are %v, expected none", clipping.TensorFactors)
	}
	checkError(t, append(clipping.Levels, 1).Validate(), "2049 norm levels")
	checkError(t, NormLevels{MaxNormLevel + 1}.Validate(), "up to 170")
}

func TestMedianLevelIsWeightedAndIgnoresUnchangedTensors(t *testing.T) {
	manifest, _ := inferModel(buildFile(nil, newF32("a", 0), newF32("b", 0), newF32("c", 0)))
	actual := manifest.ComputeMedianLevels([]NormReport{
		{NormLevels{30, 20}, 4}, {NormLevels{31, 21}, 10}, {NormLevels{MaxNormLevel}, 20}, {NormLevels{36, 0}, 860},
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

// The first tensor has differences of 10⁹, and shares its level with the last one.
func TestTensorThatSharesAHugeLevelKeepsItsResolution(t *testing.T) {
	disableF32Digits(t)
	buildModel := func(variance, weight float64) []byte {
		tensors := []safetensors.Tensor{newF32("0", variance)}
		for index := 1; index < maxLevelCount; index++ {
			tensors = append(tensors, newF32(strconv.Itoa(index), 1))
		}
		return buildFile(nil, append(tensors, newF32(strconv.Itoa(maxLevelCount), weight))...)
	}
	consortium := newTestConsortium(buildModel(5e9, 0.3))
	for _, weight := range []float64{0.5, 1, 1.9} {
		consortium.applyRound(buildModel(4e9, weight), buildModel(6e9, weight))
	}
	if actual := readValues(consortium.global, strconv.Itoa(maxLevelCount))[0]; math.Abs(actual-1.9) > 0.001 {
		t.Errorf("weight=%g, expected 1.9", actual)
	}
}

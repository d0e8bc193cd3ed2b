package model

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/field"
)

func TestBudgetFollowsTheModelAndTheRoster(t *testing.T) {
	for _, test := range []struct {
		memberCount int
		expected    uint64
	}{{4, 1<<24 + 1119}, {2400, 53_666 + 1119}, {24_000, 53_666 + 1119}} { // ⌈24·√d⌉ + ⌈√d/2⌉
		budgets := NewFlatManifest(5e6).NewBudgets(Encoding{MemberCount: test.memberCount})
		if actual := budgets.ComputeBudget(Weight{1, uint64(test.memberCount), 0}); actual != test.expected {
			t.Errorf("memberCount=%d: budget=%d, expected %d", test.memberCount, actual, test.expected)
		}
	}
}

func TestNoHonestSumOverflowsAndGarbageExceedsEveryBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(1, 65_000).Draw(t, "memberCount")
		manifest := newSizedManifest(rapid.SliceOfN(rapid.IntRange(1, MaxParameterCount/40), 1, 40).Draw(t, "sizes"))
		manifest.Tensors[0].DType = rapid.SampledFrom(floatTypes).Draw(t, "dtype")
		budgets := manifest.NewBudgets(Encoding{MemberCount: memberCount})
		first := rapid.Uint64Range(1, 1<<32).Draw(t, "firstWeight")
		other := rapid.Uint64Range(1, 1<<32).Draw(t, "otherWeight")
		sumOverRoster := func(compute func(Weight) uint64) uint64 {
			total := first + other*uint64(memberCount-1)
			return compute(Weight{first, total, 0}) + uint64(memberCount-1)*compute(Weight{min(other, total), total, 0})
		}
		if sum := sumOverRoster(budgets.computeMaxCoordinate); sum > field.Modulus/2 {
			t.Fatalf("the largest coordinates add up to %d, expected at most %d", sum, field.Modulus/2)
		}
		// The norm of 30-bit values is this at any length that is not tiny.
		garbageNorm := uint64(0x1p29 * math.Sqrt(float64(manifest.CountParameters()+4)/3))
		if test := NewNormTest(garbageNorm, sumOverRoster(budgets.ComputeBudget), 2); test.IsPassed {
			t.Fatalf("garbage gives %+v, expected a failure", test)
		}
	})
}

// The whole update is in one element, and a roster that sends it would add up to 1.2·2³¹.
func TestConcentratedUpdateIsClippedBeforeItCanOverflow(t *testing.T) {
	const length, memberCount = 3_000_000, 60_000
	manifest, global := NewFlatModel(length)
	values := make([]float64, length)
	values[7] = -1
	encoding, weight := newPlainEncoding(1, memberCount), Weight{1, memberCount, 0}
	update := make([]int32, length)
	clipping := requireValue(manifest.EncodeUpdate(update, global, buildFile(nil, newF32("parameters", values...)),
		encoding, weight, rand.NewChaCha8([32]byte{})))
	sum := -memberCount * int64(update[7])
	if sum > field.Modulus/2 || sum < field.Modulus/2*99/100 || math.Abs(clipping.Factor-0.43) > 0.01 {
		t.Errorf("sum=%d and factor=%g, expected just below 2³⁰ and 0.43", sum, clipping.Factor)
	}
	budgets := manifest.NewBudgets(encoding)
	requireValue(0, budgets.CheckEncoded(update, weight))
	update[7] -= 100
	checkError(t, budgets.CheckEncoded(update, weight), "has a coordinate of magnitude")
}

func TestComputeNormRoundsUpAndDoesNotOverflow(t *testing.T) {
	for expected, vector := range map[uint64][]int32{
		0: {0}, 5: {3, -4}, 6: {3, -4, 1}, 1 << 32: slices.Repeat([]int32{1 << 30}, 16),
		1 << 41: slices.Repeat([]int32{math.MinInt32}, 1<<20),
	} {
		if actual := ComputeNorm(vector); actual != expected {
			t.Errorf("norm=%d, expected %d", actual, expected)
		}
	}
	budgets := Budgets{scale: 5, coordinateScale: 5}
	requireValue(0, budgets.CheckEncoded([]int32{3, -4}, Weight{1, 1, 0}))
	checkError(t, budgets.CheckEncoded([]int32{3, -4, 1}, Weight{1, 1, 0}),
		"has norm 6, expected at most its budget of 5")
}

func TestAggregateIsAppliedScaledOrSkipped(t *testing.T) {
	const length = 10_000
	manifest, global := NewFlatModel(length)
	encoding := newPlainEncoding(100, 1)
	for name, test := range map[string]struct {
		aggregate []int32
		// expected is each coordinate of the next model, or 0 if the aggregate is skipped.
		expected float64
	}{
		"half the budget":  {slices.Repeat([]int32{minScale / 200}, length), 0.5},
		"above the budget": {slices.Repeat([]int32{minScale / 80}, length), 1},
		"five times":       {slices.Repeat([]int32{minScale / 20}, length), 1},
		"seven times":      {slices.Repeat([]int32{minScale / 14}, length), 0},
		"one coordinate":   {append(make([]int32, length-1), 1<<30-1), 0},
		"two coordinates":  {append(make([]int32, length-2), 1<<30-1, 1<<30-1), 0},
		"64-bit overflow":  {append(make([]int32, length-16), slices.Repeat([]int32{1 << 30}, 16)...), 0},
	} {
		result := NewNormTest(ComputeNorm(test.aggregate), minScale, 2)
		next, isApplied := manifest.ApplyAggregate(global, test.aggregate, encoding, Weight{1, 1, 0}, result)
		actual := readValues(next, "parameters")[length-1]
		isWrong := isApplied != (test.expected != 0) || isApplied == bytes.Equal(next, global)
		if isWrong || math.Abs(actual-test.expected) > 1e-5 {
			t.Errorf("%s: isApplied=%t, value=%g, expected %g", name, isApplied, actual, test.expected)
		}
	}
}

func TestNormTestIsExactAtTheLimitOfEachLayerCount(t *testing.T) {
	for maskLayerCount, maxNorm := range map[int]uint64{1: 1000, 2: 6000} {
		if !NewNormTest(maxNorm, 1000, maskLayerCount).IsPassed ||
			NewNormTest(maxNorm+1, 1000, maskLayerCount).IsPassed {
			t.Errorf("maskLayerCount=%d: expected %d as the largest norm that passes", maskLayerCount, maxNorm)
		}
	}
}

func TestNormLevelRoundsUpToAPowerOfTwo(t *testing.T) {
	for norm, expected := range map[float64]float64{
		1: 1, 1.01: 2, 0.3: 0.5, 4: 4, 1e-300: 1 / MaxLevelNorm, 1e300: MaxLevelNorm,
	} {
		level := ComputeNormLevel(norm)
		if level == 0 || level > MaxNormLevel || level.getNorm() != expected {
			t.Errorf("norm=%g: level=%d, limit=%g, expected %g", norm, level, level.getNorm(), expected)
		}
	}
	if level := ComputeNormLevel(0); level != 0 || level.getNorm() != 0 {
		t.Errorf("norm=0: level=%d, expected no value", level)
	}
}

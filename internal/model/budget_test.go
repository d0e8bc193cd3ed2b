package model

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/secagg/sketch"
)

func TestBudgetsOfAnyRosterFitTheNormTest(t *testing.T) {
	// ⌈2²⁶/2400⌉ + ⌈√5,000,000/2⌉
	if budget := (Encoding{MemberCount: 2400}).ComputeBudget(Weight{1, 2400}, 5e6); budget != 27963+1119 {
		t.Errorf("budget=%d, expected %d", budget, 27963+1119)
	}
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(1, 100_000).Draw(t, "memberCount")
		parameterCount := rapid.IntRange(1, MaxParameterCount).Draw(t, "parameterCount")
		first := rapid.Uint64Range(1, 1<<32).Draw(t, "firstWeight")
		other := rapid.Uint64Range(1, 1<<32).Draw(t, "otherWeight")
		total := first + other*uint64(memberCount-1)
		sum := Encoding{MemberCount: memberCount}.ComputeBudget(Weight{first, total}, parameterCount) +
			uint64(memberCount-1)*Encoding{MemberCount: memberCount}.ComputeBudget(Weight{other, total}, parameterCount)
		if sum > sketch.MaxBudget || sum < maxScale {
			t.Fatalf("sum=%d, expected %d to %d", sum, maxScale, sketch.MaxBudget)
		}
	})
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
	requireValue(0, CheckEncoded([]int32{3, -4}, 5))
	checkError(t, CheckEncoded([]int32{3, -4, 1}, 5), "has norm 6, expected at most its budget of 5")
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
		"half the budget":  {slices.Repeat([]int32{maxScale / 200}, length), 0.5},
		"above the budget": {slices.Repeat([]int32{maxScale / 80}, length), 1},
		"five times":       {slices.Repeat([]int32{maxScale / 20}, length), 1},
		"seven times":      {slices.Repeat([]int32{maxScale / 14}, length), 0},
		"one coordinate":   {append(make([]int32, length-1), 1<<30-1), 0},
		"two coordinates":  {append(make([]int32, length-2), 1<<30-1, 1<<30-1), 0},
		"64-bit overflow":  {append(make([]int32, length-16), slices.Repeat([]int32{1 << 30}, 16)...), 0},
	} {
		result := NewNormTest(ComputeNorm(test.aggregate), maxScale, 2)
		next, isApplied := manifest.ApplyAggregate(global, test.aggregate, encoding, Weight{1, 1}, result)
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
		1: 1, 1.01: 2, 0.3: 0.5, 4: 4, 1e-300: MinNormLimit, 1e300: MaxNormLimit,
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

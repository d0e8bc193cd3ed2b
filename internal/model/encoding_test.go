package model

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func computeDistance(left, right []float64) float64 {
	sum := 0.0
	for index, value := range left {
		sum += (value - right[index]) * (value - right[index])
	}
	return math.Sqrt(sum)
}

func TestUpdateIsClippedToTheLimit(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("a", 1, 1)))
	next, clipping := runRound(manifest, global, buildFile(nil, newF32("a", 31, -39)), newPlainEncoding(5, 1))
	if actual := readValues(next, "a"); computeDistance(actual, []float64{4, -3}) > 1e-6 {
		t.Errorf("next=%g, expected [4 -3]", actual)
	}
	if clipping.Norm != 50 || clipping.Factor != 0.1 {
		t.Errorf("clipping=%+v, expected norm 50 and factor 0.1", clipping)
	}
}

// The values are of the size that fine-tuning a pretrained ResNet gives.
func TestStatisticsAreClippedApartFromTheWeights(t *testing.T) {
	newFile := func(weight, mean, variance float64) []byte {
		return buildFile(nil, newF32("a", weight), newF32("bn.running_mean", mean), newF32("bn.running_var", variance))
	}
	manifest, global := inferModel(newFile(0, 60, 800))
	encoding := Encoding{NormLimit: 1, StatisticsLimit: 0.25, MemberCount: 1}
	// The reference variance is 1,600, so both relative differences are 1. The weight leaves 0.8 of the limit to them.
	next, clipping := runRound(manifest, global, newFile(0.6, 100, 2400), encoding)
	actual := slices.Concat(readValues(next, "a"), readValues(next, "bn.running_mean"),
		readValues(next, "bn.running_var"))
	if computeDistance(actual, []float64{0.6, 76, 1440}) > 1e-3 {
		t.Errorf("next=%g, expected [0.6 76 1440]", actual)
	}
	if float32(clipping.Norm) != 0.6 || clipping.Factor != 1 || math.Abs(clipping.StatisticsFactor-0.4) > 1e-7 {
		t.Errorf("clipping=%+v, expected norm 0.6 and factors 1 and 0.4", clipping)
	}
}

// A new network's variances start at 1 and fall to a quarter in each of the first rounds, while the weights are
// clipped.
func TestStatisticsDoNotLagBehindClippedWeights(t *testing.T) {
	newFile := func(weight, variance float64) []byte {
		return buildFile(nil, newF32("a", weight), newF32("bn.running_mean", 0), newF32("bn.running_var", variance))
	}
	manifest, global := inferModel(newFile(0, 1))
	next, _ := runRound(manifest, global, newFile(3, 0.3),
		Encoding{NormLimit: 1, StatisticsLimit: 0.25, MemberCount: 1})
	if actual := readValues(next, "bn.running_var")[0]; math.Abs(actual-0.3) > 1e-6 {
		t.Errorf("variance=%g, expected 0.3", actual)
	}
}

// Each workstation adds its own sparse counts, and the tensor "frozen" is not trained.
func TestCountsAreAveragedAndUnchangedElementsStayBitIdentical(t *testing.T) {
	buildCounts := func(counts ...float64) []byte {
		return buildFile(nil, newF32("counts", counts...), newF32("frozen", 0.1, -7))
	}
	consortium := newTestConsortium(buildCounts(100, 0, 300, 0))
	consortium.applyRound(buildCounts(160, 0, 300, 8), buildCounts(120, 0, 300, 0))
	actual := slices.Concat(readValues(consortium.global, "counts"), readValues(consortium.global, "frozen"))
	for index, expected := range []float64{140, 0, 300, 4, float64(float32(0.1)), -7} {
		tolerance := map[int]float64{0: 1e-4, 3: 1e-4}[index]
		if math.Abs(actual[index]-expected) > tolerance {
			t.Errorf("values[%d]=%g, expected %g within %g", index, actual[index], expected, tolerance)
		}
	}
}

func TestEncodingFailsWithoutRandomness(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("a", 0)))
	_, err := manifest.EncodeUpdate([]int32{0}, global, global, newDefaultEncoding(), Weight{1, 4, 0}, &bytes.Buffer{})
	checkError(t, err, "read a seed for the rounding")
}

// Each difference is a tenth of an integer unit, which rounding to nearest would turn into 0.
func TestSmallStepsOfManyMembersAddUp(t *testing.T) {
	disableF32Digits(t)
	const memberCount = 2400
	steps := slices.Repeat([]float64{0.1 * memberCount / minScale, -0.1 * memberCount / minScale}, 50)
	zeros := make([]float64, len(steps))
	manifest, global := inferModel(buildFile(nil, newF32("a", zeros...)))
	next, _ := runRound(manifest, global, buildFile(nil, newF32("a", steps...)), newPlainEncoding(1, memberCount))
	if loss := computeDistance(readValues(next, "a"), steps) / computeDistance(steps, zeros); loss > 0.08 {
		t.Errorf("relative error is %g, expected about 0.06", loss)
	}
}

func TestEncodedUpdateFitsItsBudget(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, test := range []struct{ parameterCount, memberCount, drawCount int }{
		{1, 4, 100}, {31, 2400, 100}, {3505, 65_000, 20},
		{8_000_000, 65_000, 1},
	} {
		manifest, global := NewFlatModel(test.parameterCount)
		trained := buildFile(nil, newF32("parameters", slices.Repeat([]float64{9}, test.parameterCount)...))
		weight := Weight{1, uint64(test.memberCount), 0}
		update := make([]int32, test.parameterCount)
		encoding := Encoding{NormLimit: 1, StatisticsLimit: 1, MemberCount: test.memberCount}
		for range test.drawCount {
			requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
			if err := manifest.NewBudgets(encoding).CheckEncoded(update, weight); err != nil {
				t.Fatalf("%+v: %v", test, err)
			}
		}
	}
}

func TestVariancesOfZeroCanGrow(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("bn.running_var", 0)))
	next := applyTrained(manifest, global, buildFile(nil, newF32("bn.running_var", 1)))
	if actual := readValues(next, "bn.running_var"); actual[0] < 1e-6 {
		t.Errorf("variance=%g, expected at least 1e-6", actual[0])
	}
}

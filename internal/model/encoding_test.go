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

func TestNoiseIsGaussianFreshAndAbsentFromKeptTensors(t *testing.T) {
	zeros := make([]float64, 2*chunkLength)
	manifest, global := inferModel(buildFile(nil, newF32("a", zeros...), newF32("frozen", 7)),
		Override{Pattern: "frozen", Rule: Kept})
	encoding := Encoding{NormLimit: 8, StatisticsLimit: 1, NoiseRatio: 0.5, MemberCount: 1}
	steps := slices.Repeat([]float64{-math.Sqrt(32 / float64(len(zeros)))}, len(zeros))
	trained := buildFile(nil, newF32("a", steps...), newF32("frozen", 8))
	next, _ := runRound(manifest, global, trained, encoding)
	noise := readValues(next, "a")
	norm := computeDistance(noise, steps)
	kurtosis := 0.0
	for _, value := range noise {
		kurtosis += math.Pow((value-steps[0])/norm, 4) * float64(len(noise))
	}
	if math.Abs(norm-4) > 0.04 || math.Abs(kurtosis-3) > 0.1 || readValues(next, "frozen")[0] != 7 {
		t.Errorf("norm=%g, kurtosis=%g, frozen=%g, expected 4, 3 and 7", norm, kurtosis, readValues(next, "frozen"))
	}
	if distance := computeDistance(noise[:chunkLength], noise[chunkLength:]); distance < 3.9 {
		t.Errorf("the noise of two chunks has distance %g, expected 4", distance)
	}
	// The mean of four independent draws has half the norm.
	encoding.MemberCount = 4
	next, _ = runRound(manifest, global, trained, encoding)
	if norm := computeDistance(readValues(next, "a"), steps); math.Abs(norm-2) > 0.02 {
		t.Errorf("norm=%g with 4 members, expected 2", norm)
	}
	_, err := manifest.EncodeUpdate(make([]int32, len(zeros)), global, global, encoding, Weight{1, 4}, &bytes.Buffer{})
	checkError(t, err, "read a seed for the noise")
}

// Each difference is a tenth of an integer unit, which rounding to nearest would turn into 0.
func TestSmallStepsOfManyMembersAddUp(t *testing.T) {
	const memberCount = 2400
	steps := slices.Repeat([]float64{0.1 * memberCount / maxScale, -0.1 * memberCount / maxScale}, 50)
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
		{1, 4, 100}, {31, 2400, 100}, {3505, 100_000, 20},
		{8_000_000, 100_000, 1}, // The allowance for rounding is cut.
	} {
		manifest, global := NewFlatModel(test.parameterCount)
		trained := buildFile(nil, newF32("parameters", slices.Repeat([]float64{9}, test.parameterCount)...))
		weight := Weight{1, uint64(test.memberCount)}
		budget := Encoding{MemberCount: test.memberCount}.ComputeBudget(weight, test.parameterCount)
		update := make([]int32, test.parameterCount)
		for _, noiseRatio := range slices.Repeat([]float64{0, 0.5, 16}, test.drawCount) {
			encoding := Encoding{
				NormLimit: 1, StatisticsLimit: 1, NoiseRatio: noiseRatio, MemberCount: test.memberCount,
			}
			requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
			if err := CheckEncoded(update, budget); err != nil {
				t.Fatalf("%+v, noiseRatio=%g: %v", test, noiseRatio, err)
			}
		}
	}
}

// The update is at the limit, so it exceeds its budget whenever the noise enlarges the scalar.
func TestFittingTheBudgetDoesNotSelectTheNoise(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("a", make([]float64, 1000)...), newF32("scalar", 0)))
	trained := buildFile(nil, newF32("a", slices.Repeat([]float64{0.03}, 1000)...), newF32("scalar", 0.316))
	encoding := newDefaultEncoding()
	encoding.NormLimit = 1
	encoding.MemberCount = 2400
	next, _ := runRound(manifest, global, trained, encoding)
	if actual := readValues(next, "scalar")[0]; math.Abs(actual-0.316) > 0.02 {
		t.Errorf("scalar=%g, expected 0.316 within 0.02", actual)
	}
}

func TestInterpolatedQuantilesAreAccurate(t *testing.T) {
	table := getQuantileTable()
	for cell := uint32(tailCellCount); cell < cellCount-tailCellCount; cell++ {
		actual := float64(table[cell].start + table[cell].slope*cellWidth/2)
		if expected := computeNormalQuantile(cell*cellWidth + cellWidth/2); math.Abs(actual-expected) > 1e-3 {
			t.Fatalf("cell %d: quantile=%g, expected %g", cell, actual, expected)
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

package model

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/secagg/field"
)

// The variances start at 1, and are those of pH, lactate, glucose and platelets per microliter.
// The rosters have digits of 9, 6 and 4 bits, and none.
func TestSmallVarianceIsResolvedBesideAHugeOne(t *testing.T) {
	const roundCount = 4
	variances := []float64{0.005, 1.4, 2500, 9e9}
	for _, name := range []string{"bn.running_var", "3"} {
		for _, memberCount := range []int{4, 600, 2400, 5200} {
			random := rand.New(rand.NewPCG(1, 1))
			consortium := newTestConsortium(buildFile(nil, newF32(name, 1, 1, 1, 1)))
			consortium.encoding.HasErrorTallies = true
			for range roundCount {
				var files [][]byte
				for range memberCount {
					trained := slices.Clone(variances)
					for index := range trained {
						trained[index] *= 1 + 0.05*random.NormFloat64()
					}
					files = append(files, buildFile(nil, newF32(name, trained...)))
				}
				consortium.applyRound(files...)
			}
			for index, actual := range readValues(consortium.global, name) {
				if math.Abs(actual/variances[index]-1) > 0.1 {
					t.Errorf("%s, memberCount=%d: value=%g, expected %g", name, memberCount, actual, variances[index])
				}
			}
		}
	}
}

func TestServerOptimizerUsesTheRequestedDigits(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("a", -0.01, 1e9)))
	encoding := newPlainEncoding(0, 1)
	encoding.Formats = TensorFormats{3}
	update := requireValue(encodeUpdate(manifest, global, buildFile(nil, newF32("a", -0.02, 1.1e9)), encoding,
		Weight{1, 1, 0}))
	next, _ := manifest.ApplyOptimizer(Optimizer{Algorithm: FedAvgM, LearningRate: 2}, TrainingState{Model: global},
		update, encoding, Weight{1, 1, 0}, passedTest)
	if actual := readValues(next.Model, "a"); math.Abs(actual[0]+0.03) > 1e-4 || math.Abs(actual[1]-1.2e9) > 1e3 {
		t.Errorf("next=%g, expected [-0.03 1.2e9]", actual)
	}
}

// The variance of creatinine falls from 1 to 0.09 beside that of platelets per microliter.
func TestSmallVarianceIsResolvedUnderFixedAndAdaptiveLimits(t *testing.T) {
	disableF32Digits(t)
	buildLayer := func(variance, plateletVariance float64) []byte {
		return buildFile(nil, newF32("running_mean", 1, 250e3), newF32("running_var", variance, plateletVariance))
	}
	for _, normLimit := range []float64{0, 64} {
		consortium := newTestConsortium(buildLayer(1, 5e9))
		consortium.encoding = Encoding{NormLimit: normLimit, StatisticsLimit: 16, HasErrorTallies: true}
		for range 4 {
			consortium.applyRound(buildLayer(0.09, 4e9), buildLayer(0.09, 6e9))
		}
		if actual := readValues(consortium.global, "running_var")[0]; math.Abs(actual-0.09) > 0.001 {
			t.Errorf("normLimit=%g: variance=%g, expected 0.09", normLimit, actual)
		}
	}
}

func TestZeroHasTheWholeLimitOfItsTensor(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("costs", 20_000, 0)))
	next, _ := runRound(manifest, global, buildFile(nil, newF32("costs", 20_000, 14_000)), newDefaultEncoding())
	if actual := readValues(next, "costs")[1]; math.Abs(actual-14_000) > 0.01 {
		t.Errorf("cost=%g, expected 14000", actual)
	}
}

// Half of the cells are nearly 0, in a table whose other cells give it a limit far above 512.
func TestTinyValueGetsItsWholeStep(t *testing.T) {
	disableF32Digits(t)
	for _, name := range []string{"costs", "running_var"} {
		for _, tiny := range []float64{1e-30, 1e-3} {
			manifest, global := inferModel(buildFile(nil, newF32(name, 2000, tiny)))
			next, clipping := runRound(manifest, global, buildFile(nil, newF32(name, 3000, 1000)), newDefaultEncoding())
			if actual := readValues(next, name)[1]; math.Abs(actual-1000) > 0.01 || clipping.IsClipped() {
				t.Errorf("%s: %g became %g with %+v, expected 1000 without clipping", name, tiny, actual, clipping)
			}
		}
	}
}

// The first round lacks the digits or the sign, which its report requests for the second.
func TestRoundIsFlaggedIfItLosesASmallValue(t *testing.T) {
	disableF32Digits(t)
	covariance := func(values ...float64) safetensors.Tensor {
		tensor := newF32("a", values...)
		tensor.Shape = []int{2, 2}
		return tensor
	}
	for name, test := range map[string]struct{ global, trained safetensors.Tensor }{
		"moments":         {newF32("a", 0, 0), newF32("a", 1, 1e-20)},
		"negative values": {newF32("a", 0, 0), newF32("a", -1, -1e-20)},
		"covariance":      {covariance(0, 0, 0, 0), covariance(1, -1e-11, -1e-11, 1e-20)},
		"signed variance": {newF32("running_var", 0, 0), newF32("running_var", 0.5, -0.5)},
	} {
		consortium := newTestConsortium(buildFile(nil, test.global))
		consortium.encoding.HasErrorTallies = true
		global, trained := consortium.global, buildFile(nil, test.trained)
		for _, isExpected := range []bool{true, false} {
			consortium.global = global
			consortium.applyRound(trained, trained, trained, trained)
			actual, expected := readValues(consortium.global, test.trained.Name), readValues(trained, test.trained.Name)
			isRight := slices.EqualFunc(actual, expected, func(actual, expected float64) bool {
				return math.Abs(actual/expected-1) < 1e-4
			})
			if consortium.isInexact != isExpected || isRight == isExpected {
				t.Errorf("%s: next=%g with inexact=%t, expected inexact=%t for %g", name, actual, consortium.isInexact,
					isExpected, expected)
			}
		}
	}
}

// The difference from 1 holds no trace of 10⁻²⁰, and squares below 2⁻¹⁰⁷⁴ underflow.
func TestRoundIsFlaggedIfFloat64LosesAValue(t *testing.T) {
	for _, values := range [][2]float64{{1, 1e-20}, {0, 1e-200}} {
		consortium := newTestConsortium(buildFile(nil, newTensor("a", safetensors.F64, values[0])))
		consortium.encoding.HasErrorTallies = true
		consortium.applyRound(buildFile(nil, newTensor("a", safetensors.F64, values[1])))
		if !consortium.isInexact {
			t.Errorf("%g gives %g without a flag", values, readValues(consortium.global, "a"))
		}
	}
}

// A running minimum and maximum start at the ends of the range of F32. One cell becomes 0, and one stays.
func TestValueThatFollowsASentinelIsExact(t *testing.T) {
	for _, hasF32Digits := range []bool{true, false} {
		if !hasF32Digits {
			disableF32Digits(t)
		}
		for _, sentinel := range []float64{math.MaxFloat32, -math.MaxFloat32, float64(float32(1e20))} {
			for _, memberCount := range []int{3, 201} {
				var files [][]byte
				for member := range memberCount {
					files = append(files, buildTable([]float64{float64(69 + member%3), -0.25, 0, sentinel}))
				}
				consortium := newTestConsortium(buildTable(slices.Repeat([]float64{sentinel}, 4)))
				consortium.encoding.HasErrorTallies = true
				global := consortium.global
				for range 2 {
					consortium.global = global
					consortium.applyRound(files...)
				}
				actual, expected := readValues(consortium.global, "table"), []float64{70, -0.25, 0, sentinel}
				if computeDistance(actual, expected) > 1e-5 || actual[2] != 0 || consortium.isInexact {
					t.Errorf("memberCount=%d: next=%g with inexact=%t, expected %g", memberCount, actual,
						consortium.isInexact, expected)
				}
			}
		}
	}
}

func TestBenchmarkModelWithoutTalliesStatesItsErrorOtherwise(t *testing.T) {
	manifest, global := NewFlatModel(2)
	encoding := Encoding{NormLimit: 1, MemberCount: 4, HasErrorTallies: true}
	for step, isExpected := range map[float64]bool{0.1: false, 1e-12: true} {
		_, clipping := runRound(manifest, global, buildFile(nil, newF32(flatTensorName, step, -step)), encoding)
		if clipping.IsUntallied != isExpected {
			t.Errorf("step=%g: clipping=%+v, expected IsUntallied=%t", step, clipping, isExpected)
		}
	}
}

// One site's step is far below its unit, which matters only if no other site has a larger one.
func TestLargeStepsOutweighTheRoundingOfASmallOne(t *testing.T) {
	disableF32Digits(t)
	buildStep := func(size float64) []byte { return buildTable(slices.Repeat([]float64{size, -size}, 500)) }
	for otherSize, isExpected := range map[float64]bool{0.01: false, 1e-7: true} {
		consortium := newTestConsortium(buildStep(0))
		consortium.encoding.HasErrorTallies = true
		consortium.applyRound(buildStep(otherSize), buildStep(otherSize), buildStep(otherSize), buildStep(1e-7))
		if consortium.isInexact != isExpected {
			t.Errorf("otherSize=%g: inexact=%t, expected %t", otherSize, consortium.isInexact, isExpected)
		}
	}
}

func TestZerosOfAllSitesAndUnchangedNegativeZerosAreExact(t *testing.T) {
	negativeZero := math.Copysign(0, -1)
	for _, hasF32Digits := range []bool{true, false} {
		if !hasF32Digits {
			disableF32Digits(t)
		}
		for _, dtype := range floatTypes {
			for _, name := range []string{"weights", "running_var"} {
				for _, memberCount := range []int{4, 100, 200} {
					random := rand.New(rand.NewPCG(1, 1))
					initial, expected := make([]float64, 42), make([]float64, 42)
					for index := range initial {
						initial[index] = math.Pow(10, -4*random.Float64())
						if index%3 == 0 {
							initial[index], expected[index] = negativeZero, negativeZero
						}
					}
					manifest, global := inferModel(buildFile(nil, newTensor(name, dtype, initial...)))
					trained := buildFile(nil, newTensor(name, dtype, expected...))
					next, _ := runRound(manifest, global, trained, Encoding{MemberCount: memberCount})
					if !bytes.Equal(next, requireValue(manifest.Canonicalize(trained))) {
						t.Errorf("%s %s, memberCount=%d: next=%g, expected %g", dtype, name, memberCount,
							readValues(next, name), expected)
					}
				}
			}
		}
	}
}

// With 21 studies, the golden ratio times the ledger's round barely moves a threshold.
func TestSmall16BitStepsAddUpInEvery21stRound(t *testing.T) {
	const length, spacing = 1000, 0x1p-7
	ones := slices.Repeat([]float64{1}, length)
	manifest, global := inferModel(buildFile(nil, newTensor("a", safetensors.BF16, ones...)))
	aggregate := slices.Repeat([]int32{minScale * spacing / 4}, length)
	for round := range uint64(12) {
		encoding := Encoding{NormLimit: 1, MemberCount: 4, Round: 21 * (round + 1), AppliedRound: round + 1}
		global, _ = manifest.ApplyAggregate(global, aggregate, encoding, Weight{1, 1, 0}, passedTest)
	}
	if values := readValues(global, "a"); slices.Min(values) < 1+2*spacing || slices.Max(values) > 1+4*spacing {
		t.Errorf("the values are from %g to %g, expected about %g", slices.Min(values), slices.Max(values), 1+3*spacing)
	}
}

func TestGarbageFailsTheNormTestWithRequestedDigits(t *testing.T) {
	manifest, _ := inferModel(buildTable(make([]float64, 20_000)))
	for _, memberCount := range []int{4, 2400, 24_000} {
		for _, digitCount := range []TensorFormat{1, MaxRequestedDigitCount} {
			encoding := Encoding{MemberCount: memberCount, HasErrorTallies: true, Formats: TensorFormats{digitCount}}
			budgets, weight := manifest.NewBudgets(encoding), Weight{1, uint64(memberCount), 0}
			budget := float64(memberCount) * float64(budgets.ComputeBudget(weight))
			// Garbage in the model's coordinates alone has this norm.
			garbageNorm := field.Modulus / math.Sqrt(12) * math.Sqrt(20_000)
			if 10*budget > garbageNorm || uint64(memberCount)*budgets.computeMaxCoordinate(weight) > field.Modulus/2 {
				t.Errorf("%+v: the budgets are %g beside garbage of %g, with coordinates up to %d", encoding, budget,
					garbageNorm, budgets.computeMaxCoordinate(weight))
			}
		}
	}
}

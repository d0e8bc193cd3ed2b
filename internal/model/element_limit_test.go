package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The variances start at 1, and are those of pH, lactate, glucose and platelets per microliter.
// The rosters have digits of 9, 6 and 4 bits, and none.
func TestSmallVarianceIsResolvedBesideAHugeOne(t *testing.T) {
	const roundCount = 16
	variances := []float64{0.005, 1.4, 2500, 9e9}
	for _, name := range []string{"bn.running_var", "3"} {
		for _, memberCount := range []int{4, 600, 2400, 5200} {
			random := rand.New(rand.NewPCG(1, 1))
			consortium := newTestConsortium(buildFile(nil, newF32(name, 1, 1, 1, 1)))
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

func TestServerOptimizerUsesTheLimitOfEachElement(t *testing.T) {
	disableF32Digits(t)
	manifest, global := inferModel(buildFile(nil, newF32("a", -0.01, 1e9)))
	encoding := newPlainEncoding(0, 1)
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
		consortium.encoding = Encoding{NormLimit: normLimit, StatisticsLimit: 16}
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

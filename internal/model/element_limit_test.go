package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The variances start at 1, and are those of pH, lactate, glucose and platelets per microliter.
func TestSmallVarianceIsResolvedBesideAHugeOne(t *testing.T) {
	const roundCount = 16
	variances := []float64{0.005, 1.4, 2500, 9e9}
	for _, name := range []string{"bn.running_var", "3"} {
		for _, memberCount := range []int{4, 600} {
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
	manifest, global := inferModel(buildFile(nil, newF32("a", -0.01, 1e9)))
	encoding := newPlainEncoding(0, 1)
	encoding.NoiseRatio = 1e-9
	update := requireValue(encodeUpdate(manifest, global, buildFile(nil, newF32("a", -0.02, 1.1e9)), encoding,
		Weight{1, 1}))
	next, _ := manifest.ApplyOptimizer(Optimizer{Algorithm: FedAvgM, LearningRate: 2}, TrainingState{Model: global},
		update, encoding, Weight{1, 1}, passedTest)
	if actual := readValues(next.Model, "a"); math.Abs(actual[0]+0.03) > 1e-4 || math.Abs(actual[1]-1.2e9) > 1e3 {
		t.Errorf("next=%g, expected [-0.03 1.2e9]", actual)
	}
}

package accuracy

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/fedavg"
)

var boundCaseCount = flag.Int("bound-cases", 80, "the number of seeds of TestEachRoundIsWithinItsBoundOrFlagged")

// stepKind returns a site's trained value of the element index. common is the same at all sites, and own is not.
type stepKind struct {
	name       string
	isPositive bool
	train      func(global, step float64, common, own *rand.Rand) float64
}

var stepKinds = []stepKind{
	{"dense", false, func(global, step float64, _, own *rand.Rand) float64 { return global + step*own.NormFloat64() }},
	{"common", false, func(global, step float64, common, _ *rand.Rand) float64 {
		return global + step*common.NormFloat64()
	}},
	{"sparse", false, func(global, step float64, _, own *rand.Rand) float64 {
		if own.IntN(50) > 0 {
			return global
		}
		return global + step*own.NormFloat64()
	}},
	{"heavy-tailed", false, func(global, step float64, common, own *rand.Rand) float64 {
		return global + step*own.NormFloat64()/(0.001+math.Abs(common.NormFloat64()))
	}},
	{"pruned", false, func(global, step float64, common, own *rand.Rand) float64 {
		if common.IntN(2) == 0 {
			return 0
		}
		return global + step*own.NormFloat64()
	}},
	{"second moments", true, func(global, step float64, common, own *rand.Rand) float64 {
		return 0.9*global + step*math.Pow(10, -12*common.Float64())*(0.5+own.Float64())
	}},
}

// boundCase is a study of one tensor beside a dense one, whose steps jump between its rounds.
type boundCase struct {
	seed                      uint64
	kind                      stepKind
	dtype                     safetensors.DType
	elementCount, memberCount int
	scale                     float64
	updateBits                int
	// normLimit is 0 for adaptive limits.
	normLimit float64
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newBoundCase(seed uint64) boundCase {
	random := rand.New(rand.NewPCG(seed, 0))
	test := boundCase{
		seed: seed, kind: drawElement(random, stepKinds...), memberCount: drawElement(random, 4, 4, 7, 40, 300, 2400),
		dtype:        drawElement(random, safetensors.F16, safetensors.BF16, safetensors.F32, safetensors.F64),
		elementCount: drawElement(random, 1, 30, 1100, 17_000), scale: math.Pow(10, 60*random.Float64()-30),
		updateBits: drawElement(random, 31, 31, 15),
	}
	test.elementCount = min(test.elementCount, 100_000/test.memberCount)
	if test.dtype == safetensors.F16 {
		test.scale = math.Pow(10, -2-2*random.Float64())
	}
	if random.IntN(3) == 0 {
		test.normLimit = test.scale * math.Pow(10, 2+7*random.Float64())
		test.normLimit = min(max(test.normLimit, model.MinNormLimit), model.MaxNormLimit)
	}
	return test
}

// Each round is compared with a float64 mean of the credited updates.
func TestEachRoundIsWithinItsBoundOrFlagged(t *testing.T) {
	for seed := range uint64(*boundCaseCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test := newBoundCase(seed)
			if err := test.runRounds(t); err != nil {
				t.Errorf("%s %s of %d elements near %.1g, %d members, update_bits=%d, norm_limit=%.1g: %v",
					test.kind.name, test.dtype, test.elementCount, test.scale, test.memberCount, test.updateBits,
					test.normLimit, err)
			}
		})
	}
}

func (test boundCase) runRounds(t *testing.T) error {
	random := rand.New(rand.NewPCG(test.seed, 1))
	files := modelKind{dtype: test.dtype}
	initial := []tensor{
		{"a", []int{test.elementCount}, make([]float64, test.elementCount)}, {"b", []int{32}, make([]float64, 32)},
	}
	initialScale := drawElement(random, 0.0, 1, 100) * test.scale
	for index := range initial[0].values {
		initial[0].values[index] = initialScale * random.NormFloat64()
		if test.kind.isPositive {
			initial[0].values[index] = math.Abs(initial[0].values[index])
		}
	}
	files.initial = initial
	average := newEncodedAverage(files.encodeFile(initial), test.memberCount)
	average.UpdateBits, average.NormLimit = test.updateBits, test.normLimit
	weights := make([]uint64, test.memberCount)
	var totalWeight uint64
	for index := range weights {
		weights[index] = uint64(math.Pow(10, 2*random.Float64()))
		if test.memberCount < 10 {
			weights[index] = 100 + weights[index]
		}
		totalWeight += weights[index]
	}
	for round := range 4 {
		step := test.scale * drawElement(random, 1, 1, 1e-5, 1e-2, 30)
		global := files.decodeFile(average.Model)
		var models []fedavg.TrainedModel
		for member, weight := range weights {
			if member >= 4 && random.IntN(4) == 0 {
				continue
			}
			common, trained := rand.New(rand.NewPCG(test.seed, uint64(2+round))), files.decodeFile(average.Model)
			for index, value := range trained[0].values {
				trained[0].values[index] = test.kind.train(value, step, common, random)
			}
			for index := range trained[1].values {
				trained[1].values[index] += step * random.NormFloat64()
			}
			models = append(models, fedavg.TrainedModel{
				File: files.encodeFile(trained), Hospital: member % siteCount,
				Weight: model.Weight{SampleCount: weight, TotalSampleCount: totalWeight},
			})
		}
		repeatedCount := average.RepeatedCount
		clippings := requireValue(average.ApplyRound(models))
		isClipped := slices.ContainsFunc(clippings, model.Clipping.IsClipped)
		repeatedCount = average.RepeatedCount - repeatedCount
		t.Logf("round %d: %d repetitions, clipped=%t, inexact=%t", round, repeatedCount, isClipped, average.IsInexact)
		if repeatedCount > 3 || average.IsInexact && !test.mayNeedFlag() {
			return fmt.Errorf("round %d has %d repetitions and inexact=%t", round, repeatedCount, average.IsInexact)
		}
		for index := range global {
			if err := test.checkTensor(&files, average, global, models, index); err != nil && !isClipped &&
				!average.IsInexact {
				return fmt.Errorf("round %d has no flag: %w", round, err)
			}
		}
	}
	return nil
}

// mayNeedFlag holds where no report can change the encoding, where the steps underflow, and where so few values change
// that one site can have a single sign by chance.
func (test boundCase) mayNeedFlag() bool {
	return test.normLimit != 0 || test.updateBits == 15 || test.dtype == safetensors.F16 || test.elementCount <= 30 ||
		test.kind.name == "sparse" && test.elementCount < 1000
}

func newEncodedAverage(initial []byte, memberCount int) *fedavg.EncodedAverage {
	average := &fedavg.EncodedAverage{
		Manifest:      requireValue(model.InferManifest(initial, model.InferOptions{})),
		HospitalCount: siteCount, MemberCount: memberCount,
	}
	average.Model = requireValue(average.Manifest.Canonicalize(initial))
	return average
}

// checkTensor compares one tensor of the applied model with the bounds of docs/models.md.
func (test boundCase) checkTensor(
	files *modelKind, average *fedavg.EncodedAverage, global []tensor, models []fedavg.TrainedModel, tensorIndex int,
) error {
	before := global[tensorIndex].values
	steps, zeroCounts := make([]float64, len(before)), make([]int, len(before))
	var totalWeight, meanSquaredNorm float64
	for _, trained := range models {
		totalWeight += float64(trained.Weight.SampleCount)
	}
	for _, trained := range models {
		share := float64(trained.Weight.SampleCount) / totalWeight
		for index, value := range files.decodeFile(trained.File)[tensorIndex].values {
			steps[index] += share * (value - before[index])
			meanSquaredNorm += share * (value - before[index]) * (value - before[index])
			if value == 0 {
				zeroCounts[index]++
			}
		}
	}
	maxSquaredError := 0.01
	isPacked := average.Manifest.NewPacking(average.AppliedEncoding).GetPackedCount(tensorIndex) > 0
	if isPacked {
		maxSquaredError = 0.1
	}
	isPositive := test.kind.isPositive && tensorIndex == 0 && slices.Min(before) >= 0
	squaredError := 0.0
	for index, actual := range files.decodeFile(average.Model)[tensorIndex].values {
		expected := before[index] + steps[index]
		excess := max(0, math.Abs(actual-expected)-test.dtype.GetSpacing(max(math.Abs(actual), math.Abs(expected))))
		squaredError += excess * excess
		if zeroCounts[index] == len(models) && actual != 0 && (!isPacked || isPositive) {
			return fmt.Errorf("element %d is %g, expected the 0 of all sites", index, actual)
		}
		if isPositive && zeroCounts[index] == 0 && excess > expected/2 {
			return fmt.Errorf("element %d is %g, expected about %g", index, actual, expected)
		}
	}
	if squaredError > maxSquaredError*meanSquaredNorm {
		return fmt.Errorf("tensor %d has the squared error %g, expected at most %g of %g", tensorIndex, squaredError,
			maxSquaredError, meanSquaredNorm)
	}
	return nil
}

package accuracy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/fedavg"
	"tavora.example/fedledger/internal/testing/knownissue"
)

// runSites applies one round, in which train changes the global tensors at each of four equal sites.
func (kind *modelKind) runSites(average *fedavg.EncodedAverage, train func(site int, tensors []tensor)) {
	var models []fedavg.TrainedModel
	for site := range siteCount {
		tensors := kind.decodeFile(average.Model)
		train(site, tensors)
		models = append(models, fedavg.TrainedModel{
			File: kind.encodeFile(tensors), Hospital: site,
			Weight: model.Weight{SampleCount: 1, TotalSampleCount: siteCount},
		})
	}
	requireValue(average.ApplyRound(models))
}

// The counts' digits end the packing, and at the larger scale their default digits would do.
func TestDigitsThatEndThePackingCauseNoFurtherRepetition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	files := modelKind{
		dtype: safetensors.F32, initial: []tensor{newTensor("weight", 0, 1, 40_000), newTensor("counts", 1, 0, 2000)},
	}
	average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
	average.UpdateBits = 15
	for range 6 {
		files.runSites(average, func(_ int, tensors []tensor) {
			for index := range tensors[0].values {
				tensors[0].values[index] += 0.01 * random.NormFloat64()
			}
			for index := range tensors[1].values {
				tensors[1].values[index] = math.Pow(10, -float64(index%8)) * (1 + random.Float64())
			}
		})
	}
	if average.RepeatedCount > 1 || average.IsInexact {
		t.Errorf("RepeatedCount=%d and inexact=%t, expected at most 1 and no flag", average.RepeatedCount,
			average.IsInexact)
	}
}

// All sites train a tensor, and then only one changes it, by far less, as in a rarely routed expert.
func TestTinyStepOfOneHospitalIsResolved(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	files := modelKind{dtype: safetensors.F32, initial: []tensor{newTensor("expert", 0, 1e-9, 20_000)}}
	average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
	files.runSites(average, func(_ int, tensors []tensor) { tensors[0].values[0] += random.Float64() })
	files.runSites(average, func(site int, tensors []tensor) {
		if site == 0 {
			tensors[0].values[1] += 1e-9
		}
	})
	if average.IsInexact {
		t.Errorf("the round is inexact after %d repetitions, expected no flag", average.RepeatedCount)
	}
}

// Each site trains a body and its own head, and one site in turn gives an expert a step of 2⁻⁸ to 2⁻¹⁶ of those. The
// last expert gets its first step in the last round.
func TestRareExpertsCauseNoFlagAndNoRepetition(t *testing.T) {
	const expertCount, elementCount, roundCount = 4, 17_408, 5
	for _, test := range []boundCase{
		{dtype: safetensors.F32, updateBits: 31, memberCount: 4},
		{dtype: safetensors.F32, updateBits: 15, memberCount: 4},
		{dtype: safetensors.BF16, updateBits: 31, memberCount: 4},
		{dtype: safetensors.BF16, updateBits: 15, memberCount: 4},
		{dtype: safetensors.F32, updateBits: 31, memberCount: 24},
	} {
		t.Run(fmt.Sprintf("%s %d bits %d members", test.dtype, test.updateBits, test.memberCount), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			files := modelKind{dtype: test.dtype}
			for index := range 1 + siteCount + expertCount {
				files.initial = append(files.initial, newTensor(fmt.Sprint(index), 0, 0.05, elementCount))
			}
			average := newEncodedAverage(files.encodeFile(files.initial), test.memberCount)
			average.UpdateBits = test.updateBits
			for round := range roundCount {
				global, repeatedCount := files.decodeFile(average.Model), average.RepeatedCount
				var models []fedavg.TrainedModel
				for member := range test.memberCount {
					site, trained := member%siteCount, files.decodeFile(average.Model)
					steps := map[int]float64{0: 0.01, 1 + site: 0.01}
					if site == round%siteCount {
						steps[1+siteCount+max(0, round-1)] = math.Ldexp(0.01, -8-2*round)
					}
					for index := range trained {
						addNoise(trained[index].values, steps[index], random)
					}
					models = append(models, fedavg.TrainedModel{
						File: files.encodeFile(trained), Hospital: site,
						Weight: model.Weight{SampleCount: 1, TotalSampleCount: uint64(test.memberCount)},
					})
				}
				requireValue(average.ApplyRound(models))
				if round == 0 {
					continue
				}
				if average.IsInexact || average.RepeatedCount > repeatedCount {
					t.Errorf("round %d has inexact=%t and %d repetitions, expected neither", round, average.IsInexact,
						average.RepeatedCount-repeatedCount)
				}
				for index := range global {
					if err := test.checkTensor(&files, average, global, models, index); err != nil {
						t.Errorf("round %d: %v", round, err)
					}
				}
			}
		})
	}
}

func addNoise(values []float64, deviation float64, random *rand.Rand) {
	for index := range values {
		values[index] += deviation * random.NormFloat64()
	}
}

// One site alone trains a head. No report can tell that from an attack on a frozen tensor, so a step above those of all
// other tensors needs a vote for a fixed limit.
func TestHeadOfOneHospitalIsResolvedOrNeedsAVotedLimit(t *testing.T) {
	for _, test := range []struct {
		step, normLimit float64
		isExpectedRight bool
	}{{1e-12, 0, true}, {1e-5, 0, true}, {1e-2, 0, false}, {1e-2, 2, true}} {
		random := rand.New(rand.NewPCG(1, 1))
		files := modelKind{
			dtype: safetensors.F64, initial: []tensor{newTensor("body", 0, 1, 1000), newTensor("head", 0, 1, 1000)},
		}
		if test.step < 1e-5 { // Only a tensor beyond the default digits needs further ones.
			files.initial[1] = newTensor("head", 0, 1, 300_001)
		}
		average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
		average.NormLimit = test.normLimit
		var before, trained []float64
		for range 3 {
			before = files.decodeFile(average.Model)[1].values
			files.runSites(average, func(site int, tensors []tensor) {
				if addNoise(tensors[0].values, 1e-5, random); site == 0 {
					addNoise(tensors[1].values, test.step, random)
					trained = tensors[1].values
				}
			})
		}
		var squaredError, squaredNorm float64
		for index, value := range files.decodeFile(average.Model)[1].values {
			step := (trained[index] - before[index]) / siteCount
			squaredError += (value - before[index] - step) * (value - before[index] - step)
			squaredNorm += step * step
		}
		var err error
		if !(squaredError < 1e-4*squaredNorm) || average.IsInexact {
			err = fmt.Errorf("%+v: the squared error is %g of %g with inexact=%t", test, squaredError, squaredNorm,
				average.IsInexact)
		}
		if !test.isExpectedRight {
			knownissue.ExpectFailure(t, "a large step of f hospitals stays clipped", func() error { return err })
		} else if err != nil {
			t.Error(err)
		}
	}
}

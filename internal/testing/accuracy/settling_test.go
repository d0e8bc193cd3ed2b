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
	knownissue.ExpectFailure(t, "at most f hospitals cannot have a round repeated", func() error {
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
			return fmt.Errorf("the round is inexact after %d repetitions, expected no flag", average.RepeatedCount)
		}
		return nil
	})
}

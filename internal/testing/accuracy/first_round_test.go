package accuracy

import (
	"fmt"
	"math"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/testing/fedavg"
	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestFaultyWorkstationCannotOverwriteASmallTensorInTheFirstRound(t *testing.T) {
	knownissue.ExpectFailure(t, "the first limits follow the model's values", func() error {
		files := modelKind{dtype: safetensors.F32, initial: []tensor{{"gain", []int{1}, []float64{1}}}}
		average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
		var models []fedavg.TrainedModel
		for site, value := range []float64{1.001, 1.001, 1.001, -3} {
			models = append(models, fedavg.TrainedModel{
				File: files.encodeFile([]tensor{{"gain", []int{1}, []float64{value}}}), Hospital: site,
				Weight: model.Weight{SampleCount: 1, TotalSampleCount: siteCount},
			})
		}
		requireValue(average.ApplyRound(models))
		if gain := files.decodeFile(average.Model)[0].values[0]; math.Abs(gain-1) > 0.01 {
			return fmt.Errorf("gain=%g, expected about 1.001", gain)
		}
		return nil
	})
}

// One local epoch makes a large hospital's step as many times larger as its table.
func TestFirstStepOfUnequalHospitalsIsExact(t *testing.T) {
	for _, largeStep := range []float64{0.05, 0.3} {
		files := modelKind{dtype: safetensors.F32, initial: []tensor{{"gain", []int{1}, []float64{1}}}}
		average := newEncodedAverage(files.encodeFile(files.initial), siteCount)
		steps := []float64{0.001, 0.001, 0.001, largeStep}
		files.runSites(average, func(site int, tensors []tensor) { tensors[0].values[0] += steps[site] })
		step, expected := files.decodeFile(average.Model)[0].values[0]-1, (0.003+largeStep)/siteCount
		if math.Abs(step/expected-1) > 0.001 || average.IsInexact {
			t.Errorf("step=%g with inexact=%t, expected %g and no flag", step, average.IsInexact, expected)
		}
	}
}

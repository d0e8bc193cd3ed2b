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

package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Faulty workstations have spent their budgets on one channel, so that the noise that follows the values goes there.
func TestInflatedChannelDoesNotTakeTheNoiseOfOthers(t *testing.T) {
	const channelCount = 64
	for _, inflated := range []struct{ mean, variance float64 }{{1, 1e7}, {1e7, 1}} {
		buildLayer := func(meanPair ...float64) []byte {
			means := slices.Repeat(meanPair, channelCount/2)
			variances := slices.Repeat([]float64{1}, channelCount)
			means[0] = inflated.mean
			variances[0] = inflated.variance
			return buildFile(nil, newF32("a.running_mean", means...), newF32("a.running_var", variances...))
		}
		source := rand.NewChaCha8([32]byte{})
		manifest, global := inferModel(buildLayer(1, 1))
		victim := buildLayer(0.7, 1.3)
		update := make([]int32, manifest.CountParameters())
		encoding := newDefaultEncoding()
		encoding.NormLevels = NormLevels{ComputeNormLevel(2.4)}
		var estimates []int32
		var means []float64
		for range 100 {
			requireValue(manifest.EncodeUpdate(update, global, victim, encoding, Weight{1, 4}, source))
			estimates = append(estimates, update[1:channelCount]...)
			means = append(means, readValues(victim, "a.running_mean")[1:]...)
		}
		if relativeError := computeRelativeError(estimates, means); relativeError < 0.43 {
			t.Errorf("%+v: relativeError=%.2g, expected 0.45 from the victim's own noise", inflated, relativeError)
		}
	}
}

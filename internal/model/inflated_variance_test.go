package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A faulty workstation spends its budget on the variance of one channel, which then grows sevenfold in each round.
func TestInflatedVarianceDoesNotTakeTheNoiseOfOtherChannels(t *testing.T) {
	const channelCount = 64
	source := rand.NewChaCha8([32]byte{})
	ones := slices.Repeat([]float64{1}, 2000)
	buildLayers := func(means []float64) []byte {
		return buildFile(nil, newF32("a.running_mean", means...), newF32("a.running_var", ones[:channelCount]...),
			newF32("b.running_var", ones...))
	}
	manifest, global := inferModel(buildLayers(ones[:channelCount]))
	honest := global
	encoding := newDefaultEncoding()
	update := make([]int32, manifest.CountParameters())
	for range 8 {
		requireValue(manifest.EncodeUpdate(update, global, honest, encoding, Weight{3, 4}, source))
		update[channelCount] += int32(Encoding{MemberCount: 4}.ComputeBudget(Weight{1, 4}, len(update)))
		global, _ = manifest.ApplyAggregate(global, update, encoding, Weight{4, 4}, NormTest{IsPassed: true})
	}
	victim := buildLayers(slices.Repeat([]float64{0.7, 1.3}, channelCount/2))
	var estimates []int32
	var means []float64
	for range 100 {
		requireValue(manifest.EncodeUpdate(update, global, victim, encoding, Weight{1, 4}, source))
		estimates = append(estimates, update[1:channelCount]...)
		means = append(means, readValues(victim, "a.running_mean")[1:]...)
	}
	variance := readValues(global, "a.running_var")[0]
	relativeError := computeRelativeError(estimates, means)
	t.Logf("variance=%.2g, relativeError=%.2g", variance, relativeError)
	if variance < 1e6 || relativeError < 0.38 {
		t.Error("expected a variance above 1e6, and a relative error of 0.4 from the victim's own noise")
	}
}

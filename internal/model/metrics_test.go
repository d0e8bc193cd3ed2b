package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var testMetrics = []Metric{{Name: "accuracy", Worst: 0, Best: 1}, {Name: "loss", Worst: 4, Best: 0}}

func TestMetricsAreClampedToTheirRange(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	encoding := newPlainEncoding(1, 1)
	encoding.Metrics = testMetrics[1:]
	encodeLoss := func(text string) (sums MetricSums, err error) {
		trained := buildFile(map[string]string{MetricKeyPrefix + "loss": text}, newF32("weight", 5))
		update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
		_, err = manifest.EncodeUpdate(update, global, trained, encoding, Weight{1, 1}, rand.NewChaCha8([32]byte{}))
		copy(sums[:], update[1:])
		return sums, err
	}
	for text, expected := range map[string]float64{"1.25": 1.25, "-3": 0, "9": 4, "1e999": 4, "inf": 4, "nan": 4} {
		mean := encoding.DecodeMetrics(requireValue(encodeLoss(text)), Weight{1, 1}, 3)[0]
		actual := encoding.Metrics[0].ComputeValue(mean.Score)
		if math.Abs(actual-expected) > 1e-6 || mean.Coverage < 1-1e-6 {
			t.Errorf("loss %s gives %g with coverage %g, expected %g and 1", text, actual, mean.Coverage, expected)
		}
	}
	_, err := encodeLoss("low")
	checkError(t, err, `"fedledger.metric.loss" is "low", expected a number`)
}

// The update is at its limit and both scores are 1, which is the largest norm that a workstation can need.
func TestMetricsHaveNoiseAndFitTheBudgetBesideAClippedUpdate(t *testing.T) {
	const parameterCount, drawCount = 4000, 400
	manifest, global := inferModel(buildFile(nil, newF32("weight", make([]float64, parameterCount)...)))
	metadata := map[string]string{MetricKeyPrefix + "accuracy": "1", MetricKeyPrefix + "loss": "0"}
	trained := buildFile(metadata, newF32("weight", slices.Repeat([]float64{1}, parameterCount)...))
	encoding := Encoding{NormLimit: 1, StatisticsLimit: 1, NoiseRatio: 0.5, MemberCount: 1, Metrics: testMetrics}
	update := requireValue(manifest.parseUpdate(global, trained, encoding, Weight{1, 1}))
	clipping := requireValue(update.computeClipping())
	integers := make([]int32, manifest.GetUpdateLength(testMetrics))
	unit := encoding.getScale(Weight{1, 1}, len(integers)) * encoding.getMetricUnit()
	random := rand.NewChaCha8([32]byte{})
	fitCount := 0
	squaredNoise := 0.0
	for range drawCount {
		if err := update.drawIntegers(integers, clipping, random); err != nil {
			t.Fatal(err)
		}
		if ComputeNorm(integers) <= ComputeBudget(Weight{1, 1}, 1, len(integers)) {
			fitCount++
		}
		noise := float64(integers[parameterCount])/unit - 1
		squaredNoise += noise * noise
	}
	deviation := math.Sqrt(squaredNoise / drawCount)
	if fitCount < drawCount/3 || math.Abs(deviation-0.02) > 0.003 {
		t.Errorf("%d of %d draws fit, with deviation %g; expected at least a third, and 0.02",
			fitCount, drawCount, deviation)
	}
}

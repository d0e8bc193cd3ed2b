package model

import (
	"math"
	"math/rand/v2"
	"testing"
)

// A hospital reads the raw aggregate, and takes the workstation whose public weight is nearest to the missing coverage.
func TestAggregateDoesNotNameTheWorkstationWithoutAReport(t *testing.T) {
	const drawCount, totalSampleCount = 200, 7320
	sampleCounts := []float64{410, 1250, 730, 980, 560, 1420, 860, 1110}
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	encoding := newDefaultEncoding()
	encoding.MemberCount = len(sampleCounts)
	encoding.Metrics = testMetrics[:1]
	source := rand.NewChaCha8([32]byte{})
	update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
	namedCount := 0
	for draw := range drawCount {
		victimIndex := draw % len(sampleCounts)
		missingCount := float64(totalSampleCount)
		for index, count := range sampleCounts {
			report := map[bool]string{false: "0.9", true: "nan"}[index == victimIndex]
			trained := buildFile(map[string]string{MetricKeyPrefix + "accuracy": report}, newF32("weight", 0))
			weight := Weight{uint64(count), totalSampleCount}
			requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, source))
			missingCount -= float64(SumMetrics(update[1:])[0].Coverage.For) * totalSampleCount / rosterVoteCount
		}
		nearestIndex := 0
		for index, count := range sampleCounts {
			if math.Abs(count-missingCount) < math.Abs(sampleCounts[nearestIndex]-missingCount) {
				nearestIndex = index
			}
		}
		if nearestIndex == victimIndex {
			namedCount++
		}
	}
	t.Logf("namedCount=%d of %d", namedCount, drawCount)
	if namedCount > drawCount/3 {
		t.Error("expected at most a third, where a blind guess gives an eighth")
	}
}

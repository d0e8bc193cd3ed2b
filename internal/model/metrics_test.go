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
		_, err = manifest.EncodeUpdate(update, global, trained, encoding, Weight{1, 1, 0}, rand.NewChaCha8([32]byte{}))
		return SumMetrics(update[manifest.GetUpdateLength(nil):]), err
	}
	for text, expected := range map[string]float64{"1.25": 1.25, "-3": 0, "9": 4, "1e999": 4, "inf": 4} {
		mean := encoding.DecodeMetrics(requireValue(encodeLoss(text)), Weight{1, 1, 0})[0]
		actual := encoding.Metrics[0].ComputeValue(mean.Score)
		if math.Abs(actual-expected) > 4.0/rosterVoteCount || mean.Coverage < 1-1e-6 {
			t.Errorf("loss %s gives %g with coverage %g, expected %g and 1", text, actual, mean.Coverage, expected)
		}
	}
	if mean := encoding.DecodeMetrics(requireValue(encodeLoss("nan")), Weight{1, 1, 0})[0]; mean.Coverage != 0 {
		t.Errorf("loss nan gives %+v, expected no report", mean)
	}
	_, err := encodeLoss("low")
	checkError(t, err, `"fedledger.metric.loss" is "low", expected a number`)
}

// sumReports returns the aggregate of equal members, of which the first reportCount report an accuracy of 0.95.
func sumReports(encoding Encoding, reportCount int, random *rand.ChaCha8) []int32 {
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
	aggregate := make([]int32, len(update))
	for member := range encoding.MemberCount {
		metadata := map[string]string{}
		if member < reportCount {
			metadata[MetricKeyPrefix+"accuracy"] = "0.95"
		}
		trained := buildFile(metadata, newF32("weight", 5))
		weight := Weight{1, uint64(encoding.MemberCount), 0}
		requireValue(random.Read(encoding.MetricSecret[:]))
		requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
		for index, value := range update {
			aggregate[index] += value
		}
	}
	return aggregate[manifest.GetUpdateLength(nil):]
}

// The reports are equal, so the factors on their weights cancel, and only the rounding to votes remains.
func TestMeanOfAMetricIsUnbiasedAndWithinTheStatedDeviation(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, test := range []struct {
		memberCount, reportCount, drawCount int
		deviation                           float64
	}{{4, 4, 300, 8.5e-5}, {2400, 2400, 3, 0.0021}, {4, 3, 300, 1.14e-4}} {
		encoding := newDefaultEncoding()
		encoding.MemberCount = test.memberCount
		encoding.Metrics = testMetrics[:1]
		weights := slices.Repeat([]Weight{{1, uint64(test.memberCount), 0}}, test.memberCount)
		coverage := float64(test.reportCount) / float64(test.memberCount)
		deviation := encoding.GetMeanDeviation(weights, coverage)
		var errorSum, squaredErrorSum, meanCoverage float64
		for range test.drawCount {
			sums := SumMetrics(sumReports(encoding, test.reportCount, random))
			meanCoverage += float64(sums[0].Coverage.For) / rosterVoteCount / float64(test.drawCount)
			offset := encoding.sumScoreOffsets(sums[0].Score)/float64(sums[0].Coverage.For) - 0.45
			errorSum += offset / deviation
			squaredErrorSum += offset * offset / deviation / deviation
		}
		if math.Abs(meanCoverage-coverage) > 0.01 {
			t.Errorf("%+v: meanCoverage=%g, expected %g", test, meanCoverage, coverage)
		}
		drawCount := float64(test.drawCount)
		if math.Abs(deviation/test.deviation-1) > 0.02 || math.Abs(errorSum) > 4*math.Sqrt(drawCount) ||
			squaredErrorSum-drawCount > 4*math.Sqrt(2*drawCount) {
			t.Errorf("%+v: deviation=%g, and in that unit errorSum=%g and squaredErrorSum=%g",
				test, deviation, errorSum, squaredErrorSum)
		}
	}
}

// Each forgery adds 1% of the roster's votes to an honest aggregate, or moves as many between two counters.
func TestForgedVotesDiscardAMetric(t *testing.T) {
	const forgedCount = rosterVoteCount / 100
	encoding := newDefaultEncoding()
	encoding.Metrics = testMetrics[:1]
	honest := sumReports(encoding, 3, rand.NewChaCha8([32]byte{}))
	if count := SumMetrics(honest)[0].Coverage.For; math.Abs(float64(count)/rosterVoteCount-0.75) > 0.15 {
		t.Fatalf("three reports of four have %d votes, expected about %d", count, rosterVoteCount*3/4)
	}
	for _, counterChanges := range [][4]int32{{}, {1}, {1: 1}, {2: 1}, {-1, 1}, {1, -1}, {2: 1, 3: -1}, {1 << 30}} {
		aggregate := slices.Clone(honest)
		for counter, change := range counterChanges {
			for slot := range forgedCount + 1 {
				aggregate[counter*slotCount+slot] += change
			}
		}
		expected := 0.0
		if counterChanges == [4]int32{} {
			expected = float64(SumMetrics(honest)[0].Coverage.For) / rosterVoteCount
		}
		if actual := encoding.DecodeMetrics(SumMetrics(aggregate), Weight{4, 4, 0})[0].Coverage; actual != expected {
			t.Errorf("counterChanges=%d: coverage=%g, expected %g", counterChanges, actual, expected)
		}
	}
}

func TestMeanIsExactIfAllReportAndTheExactTallyIsInvalidOtherwise(t *testing.T) {
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	encoding := newDefaultEncoding()
	encoding.Metrics = testMetrics[:1]
	random := rand.NewChaCha8([32]byte{})
	update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
	sumMetrics := func(reports ...string) MetricSums {
		aggregate := make([]int32, len(update))
		for member, report := range reports {
			trained := buildFile(map[string]string{MetricKeyPrefix + "accuracy": report}, newF32("weight", 0))
			weight := Weight{uint64(member + 1), 10, 0}
			requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, random))
			for index, value := range update {
				aggregate[index] += value
			}
		}
		return SumMetrics(aggregate[manifest.GetUpdateLength(nil):])
	}
	for range 20 {
		mean := encoding.DecodeMetrics(sumMetrics("0.1", "0.9", "0.5", "1"), Weight{10, 10, 0})[0]
		if math.Abs(mean.Score-0.74) > 3e-4 || mean.Coverage < 0.999 {
			t.Fatalf("mean=%+v, expected the score 0.74 with coverage 1", mean)
		}
		if sums := sumMetrics("nan", "0.9", "0.5", "1")[0]; sums.Exact != (Tally{}) || sums.Score == (Tally{}) {
			t.Fatalf("sums=%+v with a missing report, expected only the tallies with noise", sums)
		}
	}
}

func TestForgedExactTallyIsIgnored(t *testing.T) {
	encoding := newDefaultEncoding()
	encoding.Metrics = testMetrics[:1]
	aggregate := sumReports(encoding, 4, rand.NewChaCha8([32]byte{}))
	for slot := range slotCount {
		aggregate[2*tallyLength+slotCount+slot]++
	}
	if mean := encoding.DecodeMetrics(SumMetrics(aggregate), Weight{4, 4, 0})[0]; math.Abs(mean.Score-0.95) > 1e-3 {
		t.Errorf("mean=%+v, expected the score 0.95", mean)
	}
}

package model

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

func TestAggregateDoesNotNameTheWorkstationWithoutAReport(t *testing.T) {
	for name, countVotes := range map[string]voteCounter{"coverage": countCoverageVotes, "exact": countExactVotes} {
		if err := checkMissingReportIsHidden(200, 1, countVotes); err != nil {
			t.Errorf("tally %s: %v", name, err)
		}
	}
}

func TestAveragedAggregatesDoNotNameTheWorkstationWithoutAReport(t *testing.T) {
	if err := checkMissingReportIsHidden(24, 50, countCoverageVotes); err != nil {
		t.Error(err)
	}
}

// A round shows whether all its workstations have reported, and its log entries name the absent ones.
func TestAbsenceDoesNotNameTheWorkstationWithoutAReport(t *testing.T) {
	reports := []string{"0.9", "nan", "0.9", "0.9", "0.9"}
	manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
	encoding := newDefaultEncoding()
	encoding.MemberCount = len(reports)
	encoding.Metrics = testMetrics[:1]
	isExactWithout := func(absentIndex int) bool {
		present := slices.Delete(slices.Clone(reports), absentIndex, absentIndex+1)
		return aggregateReports(manifest, global, encoding, present, rand.NewChaCha8([32]byte{}))[0].Exact != Tally{}
	}
	knownissue.ExpectFailure(t, "one round without the workstation names it", func() error {
		if isExactWithout(1) != isExactWithout(0) {
			return errors.New("the exact tally is valid only if the workstation without a report is absent")
		}
		return nil
	})
}

func TestStatedErrorCoversTheMeanWithoutAReport(t *testing.T) {
	const trialCount = 40
	for expected, reports := range map[float64][]string{
		0.8:     {"0.7", "0.8", "0.9", "nan"},
		2.0 / 3: {"0", "1", "1", "nan"},
		0.5:     append(slices.Repeat([]string{"0", "1"}, 10), "nan"),
	} {
		manifest, global := inferModel(buildFile(nil, newF32("weight", 0)))
		encoding := newDefaultEncoding()
		encoding.MemberCount = len(reports)
		encoding.Metrics = []Metric{{"accuracy", 0, 1}}
		count := uint64(len(reports))
		weights := slices.Repeat([]Weight{{1, count, 0}}, len(reports))
		source := rand.NewChaCha8([32]byte{})
		coveredCount := 0
		for range trialCount {
			sums := aggregateReports(manifest, global, encoding, reports, source)
			mean := encoding.DecodeMetrics(sums, Weight{count, count, 0})[0]
			deviation := encoding.GetMeanDeviation(weights, mean.Coverage) +
				encoding.BoundWeightDeviation(weights, mean.Score, mean.Coverage)
			if math.Abs(mean.Score-expected) <= 2*deviation {
				coveredCount++
			}
		}
		if coveredCount < trialCount*9/10 {
			t.Errorf("reports %q: coveredCount=%d of %d, expected 95%%", reports, coveredCount, trialCount)
		}
	}
}

// aggregateReports sums one update for each of reports, with equal weights.
func aggregateReports(
	manifest *Manifest, global []byte, encoding Encoding, reports []string, source io.Reader,
) MetricSums {
	update := make([]int32, manifest.GetUpdateLength(encoding.Metrics))
	aggregate := make([]int32, len(update))
	weight := Weight{1, uint64(encoding.MemberCount), 0}
	for _, report := range reports {
		trained := buildFile(map[string]string{MetricKeyPrefix + "accuracy": report}, newF32("weight", 0))
		requireValue(source.Read(encoding.MetricSecret[:]))
		requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, source))
		for position, value := range update {
			aggregate[position] += value
		}
	}
	return SumMetrics(aggregate[manifest.GetUpdateLength(nil):])
}

// voteCounter reads the weight of the reports from the coordinates of one metric.
type voteCounter func(coordinates []int32) int32

func countCoverageVotes(coordinates []int32) int32 { return SumMetrics(coordinates)[0].Coverage.For }

func countExactVotes(coordinates []int32) (count int32) {
	for _, votes := range coordinates[2*tallyLength:] {
		count += max(0, votes)
	}
	return count
}

// checkMissingReportIsHidden acts drawCount times as a hospital that averages the raw aggregates of roundCount rounds,
// and takes the workstation whose public weight is nearest to the missing coverage.
func checkMissingReportIsHidden(drawCount, roundCount int, countVotes voteCounter) error {
	const totalSampleCount = 7320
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
			weight := Weight{uint64(count), totalSampleCount, 0}
			requireValue(source.Read(encoding.MetricSecret[:]))
			for range roundCount {
				requireValue(manifest.EncodeUpdate(update, global, trained, encoding, weight, source))
				coverage := float64(countVotes(update[manifest.GetUpdateLength(nil):])) / rosterVoteCount
				missingCount -= coverage * totalSampleCount / float64(roundCount)
			}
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
	if namedCount > drawCount/3 {
		return fmt.Errorf("namedCount=%d of %d, expected at most a third, where a blind guess gives an eighth",
			namedCount, drawCount)
	}
	return nil
}

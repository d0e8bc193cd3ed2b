package model

import (
	"fmt"
	"math"
	"math/rand/v2"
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
	knownissue.ExpectFailure(t, "the mean coverage of many rounds names the workstation", func() error {
		return checkMissingReportIsHidden(24, 50, countCoverageVotes)
	})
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

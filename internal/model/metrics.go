package model

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strconv"

	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/wire"
)

const (
	// MaxMetricCount limits the metrics of a round.
	MaxMetricCount = 16
	// MetricKeyPrefix and a metric's name form the metadata key under which a trained file reports its value.
	MetricKeyPrefix = "fedledger.metric."
	// MaxUpdateLength is the largest result of GetUpdateLength.
	MaxUpdateLength = MaxParameterCount + maxF64DigitLength + maxF32DigitLength +
		MaxMetricCount*coordinatesPerMetric

	coordinatesPerMetric = 3 * tallyLength

	// maxWeightNoise is the largest relative change of a report's weight. Weights are public, so their exact sum would
	// name the workstations without a report (journal/bug-coverage-named-a-workstation.md).
	maxWeightNoise = 0.25
)

// Metric is a named measure of the global model's quality. Worst exceeds Best for a loss.
type Metric struct {
	Name        string
	Worst, Best float64
}

// computeScore maps value to [0, 1], where 1 is best.
func (metric Metric) computeScore(value float64) float64 {
	return clampValue((value-metric.Worst)/(metric.Best-metric.Worst), 0, 1)
}

// ComputeValue maps a score in [0, 1] to the metric's range.
func (metric Metric) ComputeValue(score float64) float64 {
	return metric.Worst + float64(score*(metric.Best-metric.Worst))
}

// MetricTallies is the aggregate of one metric.
type MetricTallies struct {
	// Score has the score of each workstation, with the factor on its weight, and 1/2 in place of a missing report.
	Score Tally `cbor:",omitzero"`
	// Coverage has the secret factor on the weight of each report, whose mean is 1, and 0 for each missing one.
	Coverage Tally `cbor:",omitzero"`
	// Exact has the scores at their exact weights. It is zero unless all have reported, because it would name the rest.
	Exact Tally `cbor:",omitzero"`
}

// MetricSums holds the tallies of each metric of an aggregate, and then zeros.
type MetricSums [MaxMetricCount]MetricTallies

// MetricMean is the weighted mean of the reports of one metric.
type MetricMean struct {
	// Score is from 0 for Metric.Worst to 1 for Metric.Best.
	Score float64
	// Coverage is the share of the credited weight that has reported the metric, with noise unless IsExact.
	Coverage float64
	// IsExact is set if all credited workstations have reported, so that no weight has changed.
	IsExact bool
}

// GetUpdateLength returns the number of integers in an update or an aggregate with metrics.
func (manifest *Manifest) GetUpdateLength(metrics []Metric) int {
	return manifest.CountParameters() + manifest.countLowDigits() + coordinatesPerMetric*len(metrics)
}

// getWeightNoise returns the largest relative change of a report's weight.
func (encoding Encoding) getWeightNoise() float64 {
	if encoding.LegacyMetricNoise != nil {
		return encoding.LegacyMetricNoise.getWeightNoise()
	}
	return maxWeightNoise
}

// ComputeMaxWeightChange returns that change for a workstation with rosterShare of the roster's weight. A heavy one
// varies less, so that the reports of a whole roster always reach the coverage at which a metric is published.
func (encoding Encoding) ComputeMaxWeightChange(rosterShare float64) float64 {
	return float64(encoding.getWeightNoise() * (1 - rosterShare))
}

// getScoreSpan returns the width of the interval around 1/2 that holds every score with the factor on its weight.
func (encoding Encoding) getScoreSpan() float64 {
	if encoding.LegacyMetricNoise != nil {
		return encoding.LegacyMetricNoise.getScoreSpan()
	}
	return 1 + maxWeightNoise
}

// GetMeanDeviation returns the standard deviation that the rounding to votes gives a MetricMean.Score with coverage,
// among the credited weights.
func (encoding Encoding) GetMeanDeviation(weights []Weight, coverage float64) float64 {
	// The roundings of a workstation's two counts add at most 1/4 + 1/16 to the variance, in votes.
	roundingDeviation := encoding.getScoreSpan() * getVoteDeviation(len(weights))
	variance := float64(1.25 * roundingDeviation * roundingDeviation)
	voteCount := 0.0
	for _, weight := range weights {
		if encoding.LegacyMetricNoise != nil {
			variance += encoding.LegacyMetricNoise.getScoreVariance(weight, encoding.MemberCount, coverage)
		}
		voteCount += weight.getVoteCount()
	}
	return math.Sqrt(variance) / (voteCount * coverage)
}

// BoundWeightDeviation bounds the standard deviation that the factors on the weights give score, whichever of the
// credited weights have reported at least minCoverage. Values in [0, 1] with the mean m vary by at most m(1 - m).
func (encoding Encoding) BoundWeightDeviation(weights []Weight, score, minCoverage float64) float64 {
	var creditedFraction, maxVariance float64
	for _, weight := range weights {
		fraction := weight.getFraction()
		change := encoding.ComputeMaxWeightChange(fraction)
		creditedFraction += fraction
		maxVariance = max(maxVariance, fraction*change*change/3)
	}
	return math.Sqrt(maxVariance/creditedFraction*score*(1-score)) / minCoverage
}

// DrawWeightFactor returns a uniform value in [0, 1) that a workstation keeps for metric. With a new one in each round,
// the mean coverage of many rounds would give the exact weight of the missing reports.
func (encoding Encoding) DrawWeightFactor(metric Metric) float64 {
	seed := wire.Domain{}.Hash("metric-weight", encoding.MetricSecret, metric.Name)
	return rand.New(rand.NewChaCha8(seed)).Float64()
}

// SumMetrics returns the tallies in the coordinates of an aggregate from GetUpdateLength(nil) on. A tally with an
// impossible slot is zero, and so are Score and Coverage if the other one has such a slot.
func SumMetrics(coordinates []int32) (sums MetricSums) {
	for index := range len(coordinates) / coordinatesPerMetric {
		slots := coordinates[index*coordinatesPerMetric:][:coordinatesPerMetric]
		score, isScoreValid := sumVotes(slots[:tallyLength])
		coverage, isCoverageValid := sumVotes(slots[tallyLength:][:tallyLength])
		if isScoreValid && isCoverageValid {
			sums[index] = MetricTallies{Score: score, Coverage: coverage}
		}
		sums[index].Exact, _ = sumVotes(slots[2*tallyLength:])
	}
	return sums
}

// DecodeMetrics returns the mean of each of encoding.Metrics, from the sums of the updates of weight credited. A metric
// with more votes than that weight has the zero mean.
func (encoding Encoding) DecodeMetrics(sums MetricSums, credited Weight) []MetricMean {
	means := make([]MetricMean, len(encoding.Metrics))
	for index := range means {
		if exact := sums[index].Exact; exact != (Tally{}) && exact.isWithin(credited, encoding.MemberCount, 1) {
			voteCount := float64(exact.For) + float64(exact.Against)
			means[index] = MetricMean{
				Score: float64(exact.For) / voteCount, Coverage: min(1, voteCount/credited.getVoteCount()),
				IsExact: true,
			}
			continue
		}
		score, coverage := sums[index].Score, sums[index].Coverage
		if !score.isWithin(credited, encoding.MemberCount, 1) ||
			!coverage.isWithin(credited, encoding.MemberCount, 1+encoding.getWeightNoise()) {
			continue
		}
		means[index] = MetricMean{
			Score:    clampValue(0.5+encoding.sumScoreOffsets(score)/float64(coverage.For), 0, 1),
			Coverage: clampValue(float64(coverage.For)/credited.getVoteCount(), 0, 1),
		}
	}
	return means
}

// sumScoreOffsets returns the sum of the scores less 1/2, each weighted by its number of votes.
func (encoding Encoding) sumScoreOffsets(score Tally) float64 {
	return encoding.getScoreSpan() * (float64(score.For) - float64(score.Against)) / 2
}

// metricReport is one workstation's score, which is 1/2 unless isReported.
type metricReport struct {
	score      float64
	isReported bool
}

// readMetricReports returns a report for each of metrics, from the metadata of trained.
func readMetricReports(trained []byte, metrics []Metric) (reports []metricReport, err error) {
	if len(metrics) == 0 {
		return nil, nil
	}
	file, err := safetensors.Parse(trained)
	if err != nil {
		return nil, err
	}
	for _, metric := range metrics {
		text, isPresent := file.Metadata[MetricKeyPrefix+metric.Name]
		value, err := strconv.ParseFloat(text, 64)
		// NaN is a metric that is undefined at this site, such as the AUROC of a validation set with one class.
		if !isPresent || math.IsNaN(value) {
			reports = append(reports, metricReport{score: 0.5})
			continue
		}
		if errors.Is(err, strconv.ErrSyntax) {
			return nil, fmt.Errorf("metadata %q is %.32q, expected a number", MetricKeyPrefix+metric.Name, text)
		}
		reports = append(reports, metricReport{score: metric.computeScore(value), isReported: true})
	}
	return reports, nil
}

// ListUnreportedMetrics returns the names of those of metrics that trained omits or states as NaN.
func ListUnreportedMetrics(trained []byte, metrics []Metric) (names []string, err error) {
	reports, err := readMetricReports(trained, metrics)
	for index, report := range reports {
		if !report.isReported {
			names = append(names, metrics[index].Name)
		}
	}
	return names, err
}

// drawMetricIntegers fills the end of destination.
func (update *update) drawMetricIntegers(destination []int32, random io.Reader) error {
	if len(update.metricReports) == 0 {
		return nil
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return fmt.Errorf("read a seed for the votes of the metrics: %w", err)
	}
	generator := rand.New(rand.NewChaCha8(seed))
	coordinates := destination[update.manifest.GetUpdateLength(nil):]
	// All tallies follow one number of votes, so that its rounding cancels in the quotient of two of them.
	voteCount := roundRandomly(update.weight.getVoteCount(), generator)
	weightNoise := update.encoding.getWeightNoise()
	weightWidth := 2 * update.encoding.ComputeMaxWeightChange(update.weight.getFraction())
	for index, report := range update.metricReports {
		coverage := 0.0
		if report.isReported {
			draw := update.encoding.DrawWeightFactor(update.encoding.Metrics[index])
			coverage = 1 + float64(weightWidth*(float64(draw)-0.5))
		}
		offset := float64(coverage * (report.score - 0.5))
		slots := coordinates[index*coordinatesPerMetric:][:coordinatesPerMetric]
		castVotes(slots[:tallyLength], voteCount, 0.5+offset/update.encoding.getScoreSpan(), generator)
		coverageVoteCount := roundRandomly((1+weightNoise)*float64(voteCount), generator)
		castVotes(slots[tallyLength:][:tallyLength], coverageVoteCount, coverage/(1+weightNoise), generator)
		if report.isReported {
			castVotes(slots[2*tallyLength:], voteCount, report.score, generator)
		} else {
			invalidateTally(slots[2*tallyLength:], update.encoding.MemberCount, generator)
		}
	}
	return nil
}

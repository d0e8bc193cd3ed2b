package model

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"tavora.example/fedledger/internal/model/safetensors"
)

const (
	// MaxMetricCount limits the metrics of a round.
	MaxMetricCount = 16
	// MetricKeyPrefix and a metric's name form the metadata key under which a trained file reports its value.
	MetricKeyPrefix = "fedledger.metric."
	// CoordinatesPerMetric is 2: a report is its score and the score's complement, and no report is two zeros. In an
	// aggregate, the total of the two is thus the weight of those who reported.
	CoordinatesPerMetric = 2

	// metricsShare is the largest norm of the metrics beside an update of norm 1. A larger share leaves a dishonest
	// update less influence on the metrics and more on the model (journal/federated-evaluation.md).
	metricsShare = 0.5
	// metricNoiseDeviation is the standard deviation of the noise on a score, at a noise ratio of 1. The deviation of
	// the other coordinates falls with the model's size, and would hide nothing of a score.
	metricNoiseDeviation = 0.04
)

// Metric is a named measure of the global model's quality. Worst exceeds Best for a loss.
type Metric struct {
	Name        string
	Worst, Best float64
}

// computeScore maps value to [0, 1], where 1 is best. NaN, the loss of a diverged model, is worst.
func (metric Metric) computeScore(value float64) float64 {
	return clampValue((value-metric.Worst)/(metric.Best-metric.Worst), 0, 1)
}

// ComputeValue maps a score in [0, 1] to the metric's range.
func (metric Metric) ComputeValue(score float64) float64 {
	return metric.Worst + float64(score*(metric.Best-metric.Worst))
}

// MetricSums holds the coordinates of an aggregate that follow those of the model, and then zeros.
type MetricSums [CoordinatesPerMetric * MaxMetricCount]int32

// MetricMean is the weighted mean of the reports of one metric.
type MetricMean struct {
	// Score is from 0 for Metric.Worst to 1 for Metric.Best.
	Score float64
	// Coverage is the share of the credited weight that has reported the metric.
	Coverage float64
}

// GetUpdateLength returns the number of integers in an update or an aggregate with metrics.
func (manifest *Manifest) GetUpdateLength(metrics []Metric) int {
	return manifest.CountParameters() + CoordinatesPerMetric*len(metrics)
}

// GetMetricDeviation returns the standard deviation of the noise that each workstation adds to a score.
func (encoding Encoding) GetMetricDeviation() float64 {
	return float64(encoding.NoiseRatio * metricNoiseDeviation)
}

// getSquaredMetricsNorm returns the squared norm that is reserved for the metrics with their noise.
func (encoding Encoding) getSquaredMetricsNorm() float64 {
	if len(encoding.Metrics) == 0 {
		return 0
	}
	deviation := encoding.GetMetricDeviation()
	return float64(metricsShare * metricsShare * (1 + float64(CoordinatesPerMetric*deviation*deviation)))
}

// getMetricUnit returns the coordinate that stands for a score of 1, beside an update of norm 1.
func (encoding Encoding) getMetricUnit() float64 {
	return metricsShare / math.Sqrt(float64(len(encoding.Metrics)))
}

// DecodeMetrics returns the mean of each of encoding.Metrics, from the sums of the updates of weight credited.
func (encoding Encoding) DecodeMetrics(sums MetricSums, credited Weight, updateLength int) []MetricMean {
	means := make([]MetricMean, len(encoding.Metrics))
	for index := range means {
		pair := sums[CoordinatesPerMetric*index:]
		total := float64(pair[0]) + float64(pair[1])
		means[index] = MetricMean{
			Score:    clampValue(float64(pair[0])/total, 0, 1),
			Coverage: clampValue(total/encoding.getScale(credited, updateLength)/encoding.getMetricUnit(), 0, 1),
		}
	}
	return means
}

// readMetricCoordinates returns the coordinates of the values of metrics in the metadata of trained.
func readMetricCoordinates(trained []byte, metrics []Metric) (coordinates []float64, err error) {
	if len(metrics) == 0 {
		return nil, nil
	}
	file, err := safetensors.Parse(trained)
	if err != nil {
		return nil, err
	}
	for _, metric := range metrics {
		text, isReported := file.Metadata[MetricKeyPrefix+metric.Name]
		if !isReported {
			coordinates = append(coordinates, 0, 0)
			continue
		}
		value, err := strconv.ParseFloat(text, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			return nil, fmt.Errorf("metadata %q is %.32q, expected a number", MetricKeyPrefix+metric.Name, text)
		}
		score := metric.computeScore(value)
		coordinates = append(coordinates, score, 1-score)
	}
	return coordinates, nil
}

// drawMetricIntegers fills the end of destination. A workstation without a report adds noise too, which covers the
// reports of the others.
func (update *update) drawMetricIntegers(destination []int32, random io.Reader) error {
	if len(update.metricCoordinates) == 0 {
		return nil
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return fmt.Errorf("read a seed for the noise of the metrics: %w", err)
	}
	encoding := update.encoding
	factor := encoding.getScale(update.weight, len(destination)) * encoding.getMetricUnit() *
		encoding.getMaxRelativeNorm(update.weight, len(destination))
	integers := destination[len(destination)-len(update.metricCoordinates):]
	deviation := factor * encoding.GetMetricDeviation()
	newNoiseSource(seed).roundWithNoise(integers, update.metricCoordinates, factor, deviation)
	return nil
}

package membership

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/model"
)

// maxMetricMagnitude keeps the width of a metric's range finite.
const maxMetricMagnitude = 1e15

// ListMetrics returns the metrics of validated settings. The first one selects the best model.
func (settings *Settings) ListMetrics() []model.Metric {
	metrics, _ := parseMetrics(settings.Metrics)
	return metrics
}

// GetUpdateLength returns the number of integers in an update or an aggregate of manifest.
func (settings *Settings) GetUpdateLength(manifest *model.Manifest) int {
	if settings.isBeforePrivacyPolicies() {
		return manifest.GetLegacyUpdateLength(settings.ListMetrics())
	}
	return manifest.GetUpdateLength(settings.ListMetrics())
}

func (settings *Settings) validateMetrics() error {
	_, err := parseMetrics(settings.Metrics)
	return err
}

func parseMetrics(text string) (metrics []model.Metric, err error) {
	if text == "" {
		return nil, nil
	}
	declarations := strings.Split(text, ",")
	if err := checkRange("the number of metrics", len(declarations), 0, model.MaxMetricCount); err != nil {
		return nil, err
	}
	for _, declaration := range declarations {
		fields := strings.Split(declaration, ":")
		metric := model.Metric{Name: fields[0]}
		if len(fields) != 3 || !parseSetting(&metric.Worst, fields[1]) || !parseSetting(&metric.Best, fields[2]) {
			return nil, fmt.Errorf("metrics has %q, expected NAME:WORST:BEST, like accuracy:0:1,loss:5:0", declaration)
		}
		if err := validateIdentifier("metric name", metric.Name); err != nil {
			return nil, err
		}
		if metric.Worst == metric.Best || max(math.Abs(metric.Worst), math.Abs(metric.Best)) > maxMetricMagnitude {
			return nil, fmt.Errorf("metrics has %q, expected two different values from -1e15 to 1e15", declaration)
		}
		if slices.ContainsFunc(metrics, func(other model.Metric) bool { return other.Name == metric.Name }) {
			return nil, fmt.Errorf("metrics has the name %q twice", metric.Name)
		}
		metrics = append(metrics, metric)
	}
	return metrics, nil
}

package dashboard

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// evaluationState is what the page needs, besides the rounds' results, to plot the metrics.
type evaluationState struct {
	MetricNames []string `json:"metric_names"`
	// Summary is absent before the first evaluation.
	Summary        protocol.EvaluationSummary `json:"summary,omitzero"`
	HasLastingDrop bool                       `json:"lasting_drop"`
	// BestValue is the first metric of the summary's best model, which may be older than the plotted rounds.
	BestValue float64 `json:"best_value"`
}

func newEvaluationState(record *protocol.StudyRecord) evaluationState {
	summary := record.Evaluation
	settings := membership.Settings{Metrics: record.Metrics}
	state := evaluationState{MetricNames: []string{}, Summary: summary, HasLastingDrop: summary.HasLastingDrop()}
	for index, metric := range settings.ListMetrics() {
		if index == 0 {
			state.BestValue = metric.ComputeValue(summary.BestScore)
		}
		state.MetricNames = append(state.MetricNames, metric.Name)
	}
	return state
}

// countUnevaluatedRounds returns the number of published rounds since the first of metricNames had a value.
func countUnevaluatedRounds(metricNames []string, results []roundResult) (count int) {
	for _, result := range results {
		if len(metricNames) == 0 || isUnpublished(result) {
			continue
		}
		count++
		if result.Evaluation != nil && slices.ContainsFunc(result.Evaluation.Metrics,
			func(metric auditlog.MetricValue) bool { return metric.Name == metricNames[0] }) {
			count = 0
		}
	}
	return count
}

// addEvaluationMetrics adds nothing unless the settings declare a metric. results is oldest first.
func (sink metricSink) addEvaluationMetrics(state evaluationState, results []roundResult) {
	if len(state.MetricNames) == 0 {
		return
	}
	for name, value := range listLatestValues(results) {
		sink.addLabeledGauge("model_metric", "Latest aggregated value of a metric.", "metric", name, value)
	}
	sink.addGauge("model_lasting_drop", "1 if the first metric has stayed well short of its best value.",
		convertBool(state.HasLastingDrop))
	sink.addGauge("model_unevaluated_rounds", "Published rounds, of the last 144, since the first metric had a value.",
		float64(countUnevaluatedRounds(state.MetricNames, results)))
}

// listLatestValues returns the last value of each metric in results, by name.
func listLatestValues(results []roundResult) map[string]float64 {
	latestValues := map[string]float64{}
	for _, result := range results {
		if result.Evaluation == nil {
			continue
		}
		for _, metric := range result.Evaluation.Metrics {
			latestValues[metric.Name] = metric.Value.GetValue()
		}
	}
	return latestValues
}

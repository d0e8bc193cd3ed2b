package workstation

import (
	"maps"

	"tavora.example/fedledger/internal/auditlog"
)

// Evaluation holds the aggregated metrics of the model with which a round opened.
type Evaluation struct {
	ModelDigest string             `json:"model_digest"`
	Metrics     map[string]float64 `json:"metrics"`
	// HasAdjustedWeights is set if the means are not weighted by the sample counts.
	HasAdjustedWeights bool `json:"adjusted_weights,omitempty"`
}

func convertEvaluation(result *auditlog.RoundResult) *Evaluation {
	entry := result.Evaluation
	if entry == nil {
		return nil
	}
	evaluation := &Evaluation{
		ModelDigest: entry.ModelDigest.String(), Metrics: map[string]float64{},
		HasAdjustedWeights: result.HasAdjustedWeights(),
	}
	for _, metric := range entry.Metrics {
		evaluation.Metrics[metric.Name] = metric.Value.GetValue()
	}
	return evaluation
}

// GetConfiguration returns the training configuration that a quorum of hospitals has approved.
func (task *Task) GetConfiguration() map[string]string {
	return maps.Clone(task.opening.Configuration)
}

// GetAppliedRoundCount returns the number of rounds that have trained the global model. Unlike the round's number, it
// skips aborted rounds and follows a rollback, so it suits a learning rate schedule.
func (task *Task) GetAppliedRoundCount() uint64 { return task.opening.AppliedRoundCount }

// ListMetricNames returns the metrics that the round aggregates. A trained file reports the value of one, for the
// global model, in the metadata key "fedledger.metric.NAME". Mask ignores all other metrics.
func (task *Task) ListMetricNames() (names []string) {
	for _, metric := range task.opening.Settings.ListMetrics() {
		names = append(names, metric.Name)
	}
	return names
}

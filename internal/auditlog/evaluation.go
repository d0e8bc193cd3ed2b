package auditlog

import "tavora.example/fedledger/internal/wire"

// LastingDropRoundCount is the value of Evaluation.DropRoundCount that raises the alert.
const LastingDropRoundCount = 3

// Evaluation holds the aggregated metrics of the model with which a round opened.
type Evaluation struct {
	ModelDigest wire.Digest `json:"model_digest"`
	// ModelRound is the round at whose end that model became the global one.
	ModelRound uint64 `json:"model_round"`
	// Metrics holds those that enough workstations have reported, in the order of the setting.
	Metrics []MetricValue `json:"metrics"`
	// IsBest reports that the setting's first metric has exceeded its best value by more than its Noise.
	IsBest bool `json:"best,omitempty"`
	// DropRoundCount counts the evaluations with that metric well below its best value, since it was last near it.
	DropRoundCount uint64 `json:"drop_round_count,omitempty"`
}

// HasAdjustedWeights reports that the round's means, those of its metrics too, are not weighted by the sample counts.
func (result *RoundResult) HasAdjustedWeights() bool {
	return result.WeightCappedCount+result.WeightRaisedCount > 0
}

// MetricValue is the weighted mean of the reports of one metric.
type MetricValue struct {
	Name  string  `json:"name"`
	Value Decimal `json:"value"`
	// Coverage is the share of the credited weight that has reported the metric. It is rounded up.
	Coverage Decimal `json:"coverage"`
	// Noise is two standard deviations of Value's rounding error, in the metric's units. From protocol 6 on it also
	// bounds the effect of the factors on the weights, unless all have reported. It includes the noise that protocols 3
	// and 4 added. Format version 2 does not have it.
	Noise Decimal `json:"noise,omitempty"`
}

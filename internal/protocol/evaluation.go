package protocol

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// EvaluationSummary compares, by the first metric, the global models since the last replacement or rollback. It is the
// zero value before their first evaluation.
type EvaluationSummary struct {
	// BestModel and BestRound identify a RetainedModel.
	BestModel wire.Digest `json:"best_model_digest"`
	BestRound uint64      `json:"best_round"`
	// BestScore is from 0 for the metric's worst value to 1 for its best.
	BestScore float64 `json:"best_score"`
	// DropRoundCount is as in auditlog.Evaluation.
	DropRoundCount uint64 `json:"drop_round_count"`
}

// IsBestModel reports whether retained has the best score.
func (summary EvaluationSummary) IsBestModel(retained RetainedModel) bool {
	return retained.Digest == summary.BestModel && retained.Round == summary.BestRound
}

// HasLastingDrop reports whether the alert is raised.
func (summary EvaluationSummary) HasLastingDrop() bool {
	return summary.DropRoundCount >= auditlog.LastingDropRoundCount
}

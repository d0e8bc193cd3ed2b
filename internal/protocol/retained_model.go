package protocol

import (
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// RetainedModel describes a present or former global model that all validators keep.
type RetainedModel struct {
	// Round is the round at whose end the model became the global one, or 0 for that of the genesis file.
	Round  uint64      `json:"round"`
	Digest wire.Digest `json:"model_digest"`
	// EndRound is the Round of the model that followed. It is 0 for the current model, and if that was before
	// protocol 4.
	EndRound uint64 `json:"end_round,omitempty"`
	// Manifest is the digest of the artifact that encodes the model's rules. It is zero if format version 1 has lost
	// it.
	Manifest wire.Digest `json:"manifest_digest,omitzero"`
	// UnixMillis is the agreed time at the end of Round.
	UnixMillis int64 `json:"unix_millis"`
	// MaxSizeBytes bounds each of its artifacts.
	MaxSizeBytes int `json:"max_size_bytes"`
	// IsTrained is false for a model of the genesis file or of a proposal.
	IsTrained bool `json:"trained"`
	// IsReplaced reports that a proposal has replaced this model with another.
	IsReplaced bool `json:"replaced"`
	// IsRestored reports that a rollback has returned to this model.
	IsRestored bool `json:"restored,omitempty"`
	// IsBest marks the best model of the current EvaluationSummary, or of an earlier one.
	IsBest bool `json:"best,omitempty"`

	// A rollback restores the remaining fields. AppliedRoundCount is as in Opening.
	AppliedRoundCount uint64 `json:"applied_round_count,omitempty"`
	// NormLevels sets the adaptive limits of the round that followed.
	NormLevels model.NormLevels `json:"-" cbor:"norm_levels,omitempty"`
	// OptimizerState is the digest of the state that Optimizer had with this model, or zero for none.
	Optimizer      model.Optimizer `json:"optimizer,omitzero"`
	OptimizerState wire.Digest     `json:"optimizer_state_digest,omitzero"`
}

// GetReference returns what identifies retained in a proposal.
func (retained RetainedModel) GetReference() governance.ModelReference {
	return governance.ModelReference{Round: retained.Round, Model: retained.Digest, Manifest: retained.Manifest}
}

// ListedModel is one element of the answer to ListModels.
type ListedModel struct {
	RetainedModel
	IsPinned bool `json:"pinned"`
	// IsStored is false while the validator that answers still has to fetch the file.
	IsStored bool `json:"stored"`
}

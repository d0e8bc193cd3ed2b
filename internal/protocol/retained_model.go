package protocol

import "tavora.example/fedledger/internal/wire"

// RetainedModel describes a present or former global model that all validators keep.
type RetainedModel struct {
	// Round is the round at whose end the model became the global one, or 0 for that of the genesis file.
	Round  uint64      `json:"round"`
	Digest wire.Digest `json:"model_digest"`
	// Manifest is the digest of the artifact that encodes the model's rules. It is zero if format version 1 has lost
	// it.
	Manifest wire.Digest `json:"manifest_digest,omitzero"`
	// UnixMillis is the agreed time at the end of Round.
	UnixMillis int64 `json:"unix_millis"`
	// MaxSizeBytes bounds both artifacts.
	MaxSizeBytes int `json:"max_size_bytes"`
	// IsTrained is false for a model of the genesis file or of a proposal.
	IsTrained bool `json:"trained"`
	// IsReplaced reports that a proposal has replaced this model with another.
	IsReplaced bool `json:"replaced"`
}

// ListedModel is one element of the answer to ListModels.
type ListedModel struct {
	RetainedModel
	IsPinned bool `json:"pinned"`
	// IsStored is false while the validator that answers still has to fetch the file.
	IsStored bool `json:"stored"`
}

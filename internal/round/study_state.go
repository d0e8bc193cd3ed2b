package round

import (
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// StudyState is what the rounds of a study have produced. Snapshot embeds it, so its fields are encoded there.
type StudyState struct {
	Model wire.Digest
	// Published lists the published rounds that are still retained, oldest first.
	Published []PublishedRound
	// Models is read through ListModels.
	Models []protocol.RetainedModel `cbor:",omitempty"`
	// NormLevels sets the adaptive limits. It is empty until hospitals have reported on Model or its predecessors.
	NormLevels model.NormLevels `cbor:",omitempty"`
	// OptimizerState is the digest of the server optimizer's state, an artifact. It is zero before the first step.
	OptimizerState wire.Digest                `cbor:",omitzero"`
	Evaluation     protocol.EvaluationSummary `cbor:",omitzero"`
	// FrozenWeights has an element for each cohort that has had a release.
	FrozenWeights []FrozenWeights `cbor:",omitempty"`
	// Steps is protocol.Opening.Steps.
	Steps []protocol.ModelStep `cbor:",omitempty"`
	// SpentRho is the cost of all releases with differential privacy. It never decreases.
	SpentRho differential.Decimal `cbor:",omitempty"`
	// LastLowCoverageRound is the last round whose noise allows for the dropout of f whole hospitals.
	LastLowCoverageRound uint64 `cbor:",omitempty"`
}

// PublishedRound names the artifacts of one round.
type PublishedRound struct {
	Round     uint64
	Aggregate wire.Digest
	Model     wire.Digest
	// MaxSizeBytes bounds both artifacts, whose manifest may since have been replaced.
	MaxSizeBytes int
}

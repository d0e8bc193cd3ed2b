package protocol

import "tavora.example/fedledger/internal/governance"

// Limits on the answer to ListStudyRecords.
const (
	// MaxEndedStudyRecordCount applies to the ended studies, of which the latest are listed.
	MaxEndedStudyRecordCount = 128
	// MaxReplacementCount applies to StudyRecord.Replacements.
	MaxReplacementCount = 16
)

// StudyRecord is what monitoring shows of one study to one hospital, as of the opening of a round.
type StudyRecord struct {
	governance.StudySummary
	// LastRound is 0 if the study has had no round, or if it is study 0 and has had all.
	LastRound uint64 `cbor:",omitempty"`
	// Delta and Metrics are the settings.
	Delta      float64           `cbor:",omitempty"`
	Metrics    string            `cbor:",omitempty"`
	Evaluation EvaluationSummary `cbor:",omitzero"`
	// PrivacyObstacle is that of Status.
	PrivacyObstacle string `cbor:",omitempty"`
	// Replacements holds the latest ones, oldest first.
	Replacements []ModelReplacement `cbor:",omitempty"`
}

// ModelReplacement is a proposed model, or a rollback to the model of RestoredRound.
type ModelReplacement struct {
	_ struct{} `cbor:",toarray"`
	// Round is the one at whose end it took effect, which may be of another study.
	Round         uint64 `json:"round"`
	IsRollback    bool   `json:"rollback"`
	RestoredRound uint64 `json:"restored_round"`
}

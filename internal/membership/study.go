package membership

import (
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// Study is what the hospitals have agreed to train, and how. Membership embeds it, so its fields are encoded there.
type Study struct {
	Settings Settings       `json:"settings"`
	Manifest model.Manifest `json:"manifest"`
	// IsPaused makes validators refuse check-ins.
	IsPaused bool `json:"paused,omitempty"`
	// PinnedModels holds the digests of the models that validators keep whatever their age.
	PinnedModels []wire.Digest `json:"pinned_models,omitempty"`
	// Configuration reaches every trainer.
	Configuration Configuration `json:"configuration,omitempty"`
	// Acceptances holds what the hospitals have accepted of Settings.GetPolicy.
	Acceptances Acceptances `json:"acceptances,omitempty"`
	// FormerPolicies is described at RecordFormerPolicies. It is indexed by hospital name, and immutable.
	FormerPolicies map[string]Policy `json:"former_policies,omitempty"`
	// IsBudgetExhausted is set between rounds, if another release would exceed Settings.MaxRho.
	IsBudgetExhausted bool `json:"budget_exhausted,omitempty"`
}

// IsTrainingPaused reports a pause by a vote, or for lack of a privacy policy or budget.
func (study *Study) IsTrainingPaused() bool {
	return study.IsPaused || study.IsBudgetExhausted || study.Settings.Privacy == PrivacyUndecided
}

// NewStudy returns a study of manifest with the default settings and PrivacyExact.
func NewStudy(manifest *model.Manifest) Study {
	return Study{Settings: GetDefaultSettings(PrivacyExact), Manifest: *manifest}
}

package membership

import (
	"tavora.example/fedledger/internal/differential"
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
	// IsBudgetExhausted is set between rounds, if another release would exceed Settings.MaxRho, or if too few
	// workstations can pay for one after their uploads to aborted rounds.
	IsBudgetExhausted bool `json:"budget_exhausted,omitempty"`

	// The remaining fields are zero in study 0. Terms is replaced, and never modified.
	Terms       *Terms      `json:"-" cbor:"terms,omitempty"`
	TermsDigest wire.Digest `json:"-" cbor:"terms_digest,omitzero"`
	// Consents holds each participant's latest by name, which may be to earlier terms, and that of a former
	// participant which has chosen workstations. It is immutable.
	Consents map[string]Consent `json:"-" cbor:"consents,omitempty"`
	// IsPausedByLead is separate from IsPaused, so that the lead cannot end a quorum's pause.
	IsPausedByLead bool `json:"-" cbor:"paused_by_lead,omitempty"`
	// QueryCount and RollbackCount count the lead's queries and rollbacks without a vote.
	QueryCount    int `json:"-" cbor:"query_count,omitempty"`
	RollbackCount int `json:"-" cbor:"rollback_count,omitempty"`
	// QueryRho is the sum of max_rho over the lead's queries, from protocol 6 on.
	QueryRho differential.Decimal `json:"-" cbor:"query_rho,omitempty"`
	// LeadStudy is the study whose lead has created this query, from protocol 6 on, or 0.
	LeadStudy StudyID `json:"-" cbor:"lead_study,omitempty"`
	// HasReleased is set by the first round that is published or fails.
	HasReleased bool `json:"-" cbor:"released,omitempty"`
	// IsEnded is final. A deleted study has ended, and keeps no model.
	IsEnded   bool `json:"-" cbor:"ended,omitempty"`
	IsDeleted bool `json:"-" cbor:"deleted,omitempty"`
	// EndReason says why the ledger has ended a query without a release.
	EndReason string `json:"-" cbor:"end_reason,omitempty"`
}

// GetID returns the study's ID.
func (study *Study) GetID() StudyID {
	if study.Terms == nil {
		return 0
	}
	return study.Terms.Study
}

// GetName returns the study's name.
func (study *Study) GetName() string {
	if study.Terms == nil {
		return FoundingStudyName
	}
	return study.Terms.Name
}

// FormatStudyFlag returns the end of a command line that selects the study.
func (study *Study) FormatStudyFlag() string {
	if study.Terms == nil {
		return ""
	}
	return " --study " + study.Terms.Name
}

// GetQuery returns nil unless the study is a query.
func (study *Study) GetQuery() *Query {
	if study.Terms == nil {
		return nil
	}
	return study.Terms.Query
}

// IsTrainingPaused reports a pause by a vote, by the lead or for lack of a privacy policy or budget, or the end.
func (study *Study) IsTrainingPaused() bool {
	return study.IsPaused || study.IsPausedByLead || study.IsEnded || study.IsBudgetExhausted ||
		study.Settings.Privacy == PrivacyUndecided
}

// NewStudy returns a study of manifest with the default settings and PrivacyExact.
func NewStudy(manifest *model.Manifest) Study {
	return Study{Settings: GetDefaultSettings(PrivacyExact), Manifest: *manifest}
}

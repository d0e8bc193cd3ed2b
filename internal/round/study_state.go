package round

import (
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// StudyState is what the rounds of a study have produced. Snapshot embeds it, so its fields are encoded there.
type StudyState struct {
	Model wire.Digest
	// Published lists the published rounds that are still retained, oldest first.
	Published []PublishedRound
	// Models is read through Snapshot.ListStudyModels.
	Models []protocol.RetainedModel `cbor:",omitempty"`
	// NormLevels sets the adaptive limits. It is empty until hospitals have reported on Model or its predecessors.
	NormLevels model.NormLevels `cbor:",omitempty"`
	// TensorFormats follows the reports as NormLevels does. RepetitionCount is that of AdaptiveEncoding.
	TensorFormats   model.TensorFormats `cbor:",omitempty"`
	RepetitionCount int                 `cbor:",omitempty"`
	// OptimizerState is the digest of the server optimizer's state, an artifact. It is zero before the first step.
	OptimizerState wire.Digest                `cbor:",omitzero"`
	Evaluation     protocol.EvaluationSummary `cbor:",omitzero"`
	// ReportHistory is zero before protocol 6.
	ReportHistory ReportHistory `cbor:",omitzero"`
	// FrozenWeights has an element for each cohort that has had a release.
	FrozenWeights []FrozenWeights `cbor:",omitempty"`
	// Steps is protocol.Opening.Steps.
	Steps []protocol.ModelStep `cbor:",omitempty"`
	// SpentRho is the cost of all releases with differential privacy. It never decreases.
	SpentRho differential.Decimal `cbor:",omitempty"`
	// AbortedRho is that of differential.Uncharged.
	AbortedRho differential.Decimal `cbor:",omitempty"`
	// LastLowCoverageRound is the last round whose noise allows for the dropout of f whole hospitals.
	LastLowCoverageRound uint64 `cbor:",omitempty"`
	// IsAfterFailure is set from a failed round or investigation until the next published round.
	IsAfterFailure bool `cbor:",omitempty"`
	// ReleaseCount counts the rounds, from protocol 5 on, that were published or failed. NoiselessReleaseCount counts
	// those without differential privacy. Neither decreases.
	ReleaseCount          uint64 `cbor:",omitempty"`
	NoiselessReleaseCount uint64 `cbor:",omitempty"`
	// Schedule and Task are zero while the ledger has neither a second study nor a training time.
	Schedule Schedule `cbor:",omitzero"`
	Task     Task     `cbor:",omitzero"`
	// JoinDue is zero unless the study is a query that still waits for its participants.
	JoinDue DueTime `cbor:",omitzero"`
	// PrepaidRhos holds, by workstation ID, the least that each has spent beyond SpentRho, if that is not 0. It is
	// immutable.
	PrepaidRhos map[uint32]differential.Decimal `cbor:",omitempty"`
}

// StudyView is one study between two rounds. The caller must not modify it.
type StudyView struct {
	// Membership embeds the study.
	Membership *membership.Membership
	*StudyState
}

// GetStudy returns the view of study id, or false if it does not exist or is deleted.
func (snapshot *Snapshot) GetStudy(id membership.StudyID) (view StudyView, isFound bool) {
	if id == 0 {
		return StudyView{&snapshot.Membership, &snapshot.StudyState}, true
	}
	members := snapshot.Membership.SelectStudy(id)
	if members == nil {
		return view, false
	}
	return StudyView{members, snapshot.StudyStates[id-1].Get()}, true
}

// ListStudies returns the views of study 0 and of each other that is not deleted, in order of ID.
func (snapshot *Snapshot) ListStudies() (views []StudyView) {
	for _, study := range snapshot.Membership.ListStudies() {
		view, _ := snapshot.GetStudy(study.GetID())
		views = append(views, view)
	}
	return views
}

// ListStudyModels returns the retained models of study id, oldest first; the last is the current one. It is empty if
// there is no such study. The caller must not modify it.
func (snapshot *Snapshot) ListStudyModels(id membership.StudyID) []protocol.RetainedModel {
	view, isFound := snapshot.GetStudy(id)
	switch {
	case !isFound:
		return nil
	case len(view.Models) == 0: // Study 0 has no list before its first round has ended.
		return []protocol.RetainedModel{newRetainedModel(0, view.Model, view.Membership, snapshot.UnixMillis)}
	}
	return view.Models
}

// ListModels is ListStudyModels of study 0.
func (snapshot *Snapshot) ListModels() []protocol.RetainedModel { return snapshot.ListStudyModels(0) }

// newOpening returns the fields of an opening that concern the study.
func (view StudyView) newOpening(domain wire.Domain) protocol.Opening {
	study := &view.Membership.Study
	opening := protocol.Opening{
		Domain: domain, Settings: study.Settings, Manifest: study.Manifest, Model: view.Model,
		IsPaused: study.IsTrainingPaused(), IsEnded: study.IsEnded, NormLevels: view.NormLevels,
		Acceptances: study.Acceptances, FormerPolicies: study.FormerPolicies,
		Configuration: study.Configuration, Evaluation: view.Evaluation, Steps: view.Steps, SpentRho: view.SpentRho,
		Task: view.Task.Number, Terms: study.Terms, Consents: study.Consents,
		Uncharged: view.GetUncharged(&study.Settings), TensorFormats: view.TensorFormats,
	}
	if count := len(view.Models); count > 0 {
		opening.AppliedRoundCount = view.Models[count-1].AppliedRoundCount
	}
	opening.EndReason = study.EndReason
	opening.IsBudgetPrepaid = study.IsBudgetExhausted && !study.Settings.IsBudgetExhaustedAt(view.SpentRho)
	if view.Task.Number != 0 {
		opening.Configuration = view.Task.Configuration
	}
	return opening
}

// PublishedRound names the artifacts of one round.
type PublishedRound struct {
	Round     uint64
	Aggregate wire.Digest
	Model     wire.Digest
	// MaxSizeBytes bounds both artifacts, whose manifest may since have been replaced.
	MaxSizeBytes int
}

package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// firstPolicyProtocol is the first protocol version with privacy policies and studies.
const firstPolicyProtocol = 5

// studyState is what the log has established about one study.
type studyState struct {
	// Settings follows the applied changes from firstPolicyProtocol on, so only its privacy terms are always current.
	Settings      membership.Settings
	Configuration membership.Configuration
	// Task is the number of the current task, or 0. TaskConfiguration was Configuration when that was issued.
	Task              uint64
	TaskConfiguration membership.Configuration
	// Model is the digest of the current model. It is zero from an upgrade until the next opening.
	Model      wire.Digest
	Accountant accountant
	// FrozenWeights holds, by the digest of each cohort that has had a release, the weight of each workstation.
	FrozenWeights map[wire.Digest]map[string]uint32
	// UnverifiedCohort is zero unless only a release can show that the stated cohort is the derived one.
	UnverifiedCohort cohortBounds
	// LastRound is the latest that has ended. ReleaseCount counts those that were published or failed.
	LastRound, ReleaseCount           uint64
	IsPaused, IsPausedByLead, IsEnded bool
	// Only study 0 has Acceptances. Of the remaining fields it has only Approved.Manifest, which is zero if unknown.
	Acceptances membership.Acceptances
	// Approved follows the applied changes, and Terms the study entries.
	Approved, Terms membership.Terms
	TermsDigest     wire.Digest
	// Consents holds the latest of each hospital.
	Consents map[string]membership.Consent
	// QueryCount counts the queries that the lead has created.
	QueryCount int
	// QueryRho is their max_rho together, from firstNoiseLimitProtocol on.
	QueryRho       differential.Decimal
	IsAfterFailure bool
}

func newStudyState(
	settings membership.Settings, configuration membership.Configuration, model wire.Digest,
) *studyState {
	return &studyState{
		Settings: settings, Configuration: configuration, Model: model,
		FrozenWeights: map[wire.Digest]map[string]uint32{}, Consents: map[string]membership.Consent{},
	}
}

func (study *studyState) getName() string {
	return cmp.Or(study.Approved.Name, membership.FoundingStudyName)
}

func (study *studyState) getPolicy() membership.Policy {
	return cmp.Or(study.Terms.Policy, study.Settings.GetPolicy())
}

// getRoundConfiguration returns what the trainers of the study's round receive.
func (study *studyState) getRoundConfiguration() membership.Configuration {
	if study.Task != 0 {
		return study.TaskConfiguration
	}
	return study.Configuration
}

func (state *ledgerState) getRoundStudy() *studyState { return state.Studies[state.RoundStudy] }

// getCurrentModel returns that of study id, without its round.
func (state *ledgerState) getCurrentModel(id membership.StudyID) modelKey {
	study := state.Studies[id]
	return modelKey{Study: id, Digest: study.Model, Manifest: study.Approved.Manifest}
}

// listStudies returns them in order of ID.
func (state *ledgerState) listStudies() (studies []*studyState) {
	for id := range membership.StudyID(len(state.Studies)) {
		studies = append(studies, state.Studies[id])
	}
	return studies
}

func (state *ledgerState) findStudy(name string) (membership.StudyID, error) {
	index := slices.IndexFunc(state.listStudies(), func(study *studyState) bool { return study.getName() == name })
	if index < 0 {
		return 0, fmt.Errorf("the log has no study %q up to round %d", name, state.Domain.Round)
	}
	return membership.StudyID(index), nil
}

// getFailureFlag returns the flag that makes the next published round of study id investigated. The caches of earlier
// versions hold that of study 0 in ledgerState.
func (state *ledgerState) getFailureFlag(id membership.StudyID) *bool {
	if id == 0 {
		return &state.IsAfterFailure
	}
	return &state.Studies[id].IsAfterFailure
}

// startPolicies follows the upgrade to firstPolicyProtocol. The cache of an earlier version does not tell whether the
// ledger added noise, so this assumes the policy under which no rule restricts a contribution.
func (study *studyState) startPolicies() {
	study.Settings.Privacy = membership.PrivacyExact
	study.Settings.NoiseRatio = nil
	study.Model = wire.Digest{}
}

func (state *ledgerState) recordTask(task *auditlog.Task) error {
	study := state.Studies[task.Study]
	switch {
	case study == nil:
		return fmt.Errorf("study %d has a task, but does not exist", task.Study)
	case task.KeepsConfiguration:
		if !state.Adjustments.Counts.IsRepeated || task.Study != state.RoundStudy || task.Task != task.Round+1 {
			return fmt.Errorf("task %d of study %d keeps a configuration, expected that only after its repeated round",
				task.Task, task.Study)
		}
	case task.Task == task.Round+1:
		study.TaskConfiguration = study.Configuration
	case task.Task != 0 && task.Task != study.Task:
		return fmt.Errorf("study %d has task %d, expected %d or a new one", task.Study, task.Task, study.Task)
	}
	study.Task = task.Task
	return nil
}

// openStudyRound requires that opening continues its study with the approved terms, configuration, budget and model.
func (state *ledgerState) openStudyRound(opening *auditlog.RoundOpen) error {
	study := state.Studies[opening.Study]
	if study == nil {
		return fmt.Errorf("round %d is of study %d, which no applied change has created", opening.Round, opening.Study)
	}
	state.PreviousRoundStudy = state.RoundStudy
	state.RoundStudy = opening.Study
	state.Credits = state.newRoundCredits(study)
	switch {
	case opening.TermsDigest != study.TermsDigest || opening.Task != study.Task:
		return fmt.Errorf("round %d has the terms %v and task %d, expected %v and %d",
			opening.Round, opening.TermsDigest, opening.Task, study.TermsDigest, study.Task)
	case opening.Study != 0 && !maps.Equal(opening.Configuration, study.getRoundConfiguration()):
		return fmt.Errorf("round %d has the configuration %q, expected %q",
			opening.Round, opening.Configuration, study.getRoundConfiguration())
	}
	return cmp.Or(state.checkRoundStudy(opening.RoundStudy), study.checkTerms(), state.checkCollusionLimit(),
		// Earlier versions have ignored the round_rho of a rollback.
		state.qualifyError(study.checkBudget(opening.Round, opening.Budget, "opens"), study.Settings.IsDifferential()),
		state.qualifyError(state.checkModel(opening.ModelDigest, false), state.mayLackProposal()))
}

func (state *ledgerState) endStudyRound(result *auditlog.RoundResult) error {
	study := state.getRoundStudy()
	err := cmp.Or(state.checkRoundStudy(result.RoundStudy), state.checkLostRho(result), study.chargeRound(result),
		state.checkRelease(result), state.checkModel(result.ModelDigest, result.IsModelApplied))
	study.LastRound = result.Round
	return err
}

// checkRoundStudy allows study 0 to omit its previous round.
func (state *ledgerState) checkRoundStudy(stated auditlog.RoundStudy) error {
	expected := auditlog.RoundStudy{Study: state.RoundStudy, PreviousRound: state.getRoundStudy().LastRound}
	if stated != expected && (stated != auditlog.RoundStudy{} || expected.Study != 0) {
		return fmt.Errorf("round %d states study %d and its previous round %d, expected %d and %d",
			state.Domain.Round, stated.Study, stated.PreviousRound, expected.Study, expected.PreviousRound)
	}
	return nil
}

// checkModel requires that a round starts from the study's model, and ends with it unless the round has applied a step.
func (state *ledgerState) checkModel(model wire.Digest, isApplied bool) error {
	study := state.getRoundStudy()
	if state.RoundProtocol >= firstPolicyProtocol && !isApplied && study.Model != (wire.Digest{}) &&
		model != study.Model {
		return fmt.Errorf("round %d has the model %v without an aggregate or a decision, expected %v",
			state.Domain.Round, model, study.Model)
	}
	study.Model = model
	return nil
}

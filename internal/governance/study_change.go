package governance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// maxPlanEntryBytes bounds the JSON of a change with a plan, or of a consent, so that its log entries fit their limit.
const maxPlanEntryBytes = 58_000

// studyKinds lists the kinds that concern the study in Change.Study. The others concern the consortium.
var studyKinds = []Kind{
	SetSettings, SetModel, PauseTraining, ResumeTraining, PinModel, UnpinModel, SetConfiguration, RollBack,
	CreateStudy, SetTerms, EndStudy, DeleteStudy,
}

// StudyContext is what an Executor needs of the studies besides the membership.
type StudyContext struct {
	Ledger wire.Digest
	// OpenStudy is the study of the round, and IdleRoundCount is State.IdleRoundCount for the rounds of that study.
	OpenStudy      membership.StudyID
	IdleRoundCount uint64
	// ListModels returns the retained models of a study, which a change may pin, restore or evaluate.
	ListModels func(membership.StudyID) []ModelReference
	// RetainedModelCount counts those of all studies at the start of the round.
	RetainedModelCount int
}

// SetStudyContext precedes the round's first action.
func (executor *Executor) SetStudyContext(context StudyContext) { executor.studies = context }

// NewStudyChange returns the change that creates a study whose first model is canonical, a canonical file of manifest.
func NewStudyChange(
	plan membership.Plan, manifest *model.Manifest, canonical []byte, settings, configuration map[string]string,
) Change {
	change := NewModelChange(manifest, canonical)
	change.Kind = CreateStudy
	change.Plan = &plan
	change.Settings = settings
	change.Configuration = configuration
	return change
}

// describeStudyChange is describeFields for the kinds that only studies other than 0 have.
func (change *Change) describeStudyChange() (text string, stated Change) {
	stated = Change{Kind: change.Kind}
	switch {
	case change.Kind == EndStudy:
		return "end all rounds", stated
	case change.Kind == DeleteStudy:
		return "delete all models", stated
	case change.Plan == nil:
		return "", stated
	}
	stated.Plan = change.Plan
	if change.Kind == SetTerms {
		return "set the terms of " + DescribePlan(change.Plan), stated
	}
	stated.Settings = change.Settings
	stated.Configuration = change.Configuration
	stated.Model = change.Model
	stated.ManifestDigest = change.ManifestDigest
	text = fmt.Sprintf("create %s, from model %v (manifest %v), and %s",
		DescribePlan(change.Plan), change.Model, change.ManifestDigest, change.describeSettings())
	if len(change.Configuration) > 0 {
		text += ", and " + describeConfiguration(change.Configuration)
	}
	return text, stated
}

// DescribePlan returns plan in words.
func DescribePlan(plan *membership.Plan) string {
	text := fmt.Sprintf("study %q of %q with collusion_limit=%d", plan.Name, plan.Participants, plan.CollusionLimit)
	if plan.RoundLimit != 0 {
		text += fmt.Sprintf(", rounds=%d", plan.RoundLimit)
	}
	if plan.Trainer != (wire.Digest{}) {
		text += fmt.Sprintf(", trainer %v (%d bytes)", plan.Trainer, plan.TrainerSizeBytes)
	}
	if plan.Lead != "" {
		text += fmt.Sprintf(", lead %q", plan.Lead)
	}
	for _, delegation := range plan.Delegations {
		text += fmt.Sprintf(", delegating %v", delegation)
	}
	if plan.QueryLimit != 0 {
		text += fmt.Sprintf(", delegating %d queries", plan.QueryLimit)
	}
	if plan.Query != nil {
		text += describeQuery(plan.Query)
	}
	return text
}

func checkEntrySize(description string, value any) error {
	if sizeBytes := len(auditlog.FormatEntry(value)); sizeBytes > maxPlanEntryBytes {
		return fmt.Errorf("%s has %d bytes in the log, expected at most %d", description, sizeBytes, maxPlanEntryBytes)
	}
	return nil
}

// IsForOtherStudy reports whether change leaves the consortium and study 0 as they are.
func (change *Change) IsForOtherStudy() bool {
	return change.Study != 0 || slices.Contains([]Kind{CreateStudy, SetTerms, EndStudy, DeleteStudy}, change.Kind)
}

// selectStudy returns the view of a study that the terms govern.
func selectStudy(members *membership.Membership, id membership.StudyID) (*membership.Membership, error) {
	if id == 0 {
		return nil, fmt.Errorf("study %q belongs to the whole consortium, and has no terms, lead or end",
			membership.FoundingStudyName)
	}
	view := members.SelectStudy(id)
	if view == nil {
		return nil, fmt.Errorf("study %d does not exist; 'fedledger study list' shows those that do", id)
	}
	return view, nil
}

func replaceStudy(members *membership.Membership, study membership.Study) *membership.Membership {
	changed := *members
	changed.PutStudy(study)
	return &changed
}

// applyStudyChange is applyChange for a quorum's change of a study other than 0.
func (executor *Executor) applyStudyChange(
	members *membership.Membership, change *Change,
) (*membership.Membership, error) {
	if change.Kind == CreateStudy {
		return executor.createStudy(members, change)
	}
	previous, err := selectStudy(members, change.Study)
	if err != nil {
		return nil, err
	}
	study := *members.GetStudy(change.Study)
	switch {
	case change.Kind == PinModel || change.Kind == UnpinModel:
		err = change.applyPin(&study)
	case change.Kind == DeleteStudy:
		study, err = newDeletedStudy(previous)
	case study.IsEnded:
		err = fmt.Errorf("study %q has ended", study.GetName())
	case change.Kind == EndStudy:
		study.IsEnded = true
	case change.Kind == PauseTraining || change.Kind == ResumeTraining:
		study.IsPaused = change.Kind == PauseTraining
		study.IsPausedByLead = study.IsPausedByLead && study.IsPaused
	default:
		study, err = executor.reviseStudy(previous, change)
	}
	if err != nil {
		return nil, err
	}
	return replaceStudy(members, study), nil
}

// newDeletedStudy keeps the name, and what checkOverlap needs. Released cohorts are identical or disjoint, so with
// one copy of each, all deleted queries together name a workstation at most once.
func newDeletedStudy(view *membership.Membership) (membership.Study, error) {
	if !view.IsEnded || len(view.PinnedModels)+len(view.ListEvaluatedModels(view.GetID())) > 0 {
		return membership.Study{}, fmt.Errorf("study %q is active, or has a model that is pinned or being evaluated, "+
			"expected an ended one without those", view.GetName())
	}
	terms := &membership.Terms{Study: view.GetID(), Plan: membership.Plan{Name: view.GetName()}}
	cohort := view.ListCohort()
	isKept := slices.ContainsFunc(view.Studies, func(other *wire.Immutable[membership.Study]) bool {
		return other.Get().IsDeleted && slices.Equal(other.Get().ListCohort(), cohort)
	})
	if query := view.GetQuery(); query != nil && len(cohort) > 0 && view.HasReleased && !isKept {
		terms.Participants = view.Terms.Participants
		terms.Query = &membership.Query{Workstations: query.Workstations}
	}
	return membership.Study{Terms: terms, IsEnded: true, IsDeleted: true, HasReleased: view.HasReleased}, nil
}

// reviseStudy applies a change that may alter the terms, after which every participant must join again.
func (executor *Executor) reviseStudy(previous *membership.Membership, change *Change) (membership.Study, error) {
	view := cloneMembership(previous)
	view.Terms = new(*view.Terms)
	err := membership.CheckStudyValues(change.Settings)
	switch {
	case change.Kind == SetConfiguration:
		err = change.applyConfiguration(&view.Study)
	case err != nil:
	case change.Kind == SetTerms:
		view.Terms.Plan = *change.Plan
		err = checkParticipants(view)
	case change.Kind == SetSettings:
		err = cmp.Or(view.Settings.UpdateExplicitly(change.Settings), change.applySettings(view))
	default:
		err = change.EditRecords(view)
	}
	if err := cmp.Or(err, view.ValidateStudy()); err != nil {
		return view.Study, err
	}
	if _, setsPolicy := change.GetPolicy(); setsPolicy || executor.isBeforeProtocol6 {
		deriveCohort(view)
	}
	deriveTerms(view)
	isRevised := !bytes.Equal(wire.Encode(view.Terms), wire.Encode(previous.Terms))
	isQuery := previous.GetQuery() != nil || view.GetQuery() != nil
	switch {
	case view.GetName() != previous.GetName():
		err = fmt.Errorf("the terms have the name %q, expected %q as before", view.GetName(), previous.GetName())
	case isQuery && (isRevised || change.Kind != SetSettings):
		err = errors.New("the terms, the model and the configuration of a query are final; propose another query")
	case isRevised:
		err = executor.issueTerms(view)
	}
	return view.Study, cmp.Or(err, view.CheckPrecision(previous), checkRetainedRounds(view))
}

func (executor *Executor) createStudy(members *membership.Membership, change *Change) (*membership.Membership, error) {
	settings, err := membership.NewStudySettings(&members.Settings, change.Manifest, change.Settings)
	if err := cmp.Or(checkStudyCounts(members, change.Plan.Name), err); err != nil {
		return nil, err
	}
	view := members.SubstituteStudy(&membership.Study{
		Terms:    &membership.Terms{Study: membership.StudyID(len(members.Studies) + 1), Plan: *change.Plan},
		Settings: settings, Manifest: *change.Manifest, Configuration: change.Configuration,
	})
	if err := cmp.Or(checkParticipants(view), view.ValidateStudy(), checkRetainedRounds(view)); err != nil {
		return nil, err
	}
	deriveCohort(view)
	deriveTerms(view)
	if err := cmp.Or(executor.admitQuery(view), executor.issueTerms(view), view.CheckPrecision(nil)); err != nil {
		return nil, err
	}
	return replaceStudy(members, view.Study), nil
}

func checkStudyCounts(members *membership.Membership, name string) error {
	retained := members.ListStudies()[1:]
	active := slices.DeleteFunc(slices.Clone(retained), func(study *membership.Study) bool { return study.IsEnded })
	switch id, isUsed := members.FindStudy(name); {
	case isUsed:
		return fmt.Errorf("the name %q belongs to study %d, and is never reused", name, id)
	case len(active) >= membership.MaxActiveStudies:
		return fmt.Errorf("%d studies are active, the most that a ledger may have; end one first", len(active))
	case len(retained) >= membership.MaxRetainedStudies:
		return fmt.Errorf("%d studies are retained, the most that a ledger may have; delete an ended one first",
			len(retained))
	case len(members.Studies) >= membership.MaxStudyID:
		return fmt.Errorf("the ledger has had %d studies, the most that it may have", len(members.Studies))
	}
	return nil
}

func checkParticipants(view *membership.Membership) error {
	for _, name := range view.Terms.Participants {
		if membership.FindHospital(view.Hospitals, name) < 0 {
			return fmt.Errorf("participant %q is not a hospital of the consortium", name)
		}
	}
	// f+1 validators can unmask any update, so a larger limit would promise more than holds.
	if faultLimit := identity.GetFaultLimit(view.CountValidators()); view.Terms.CollusionLimit > faultLimit {
		return fmt.Errorf("collusion_limit is %d, expected at most %d with %d validators",
			view.Terms.CollusionLimit, faultLimit, view.CountValidators())
	}
	return nil
}

// deriveCohort follows a change that sets the policy. Any other leaves a cohort empty, as nobody has voted for one.
func deriveCohort(view *membership.Membership) {
	if view.Settings.Privacy == membership.PrivacyCohort && view.Settings.Cohort == "" {
		view.Settings.Cohort = view.GetDefaultCohort()
	}
}

// deriveTerms copies into the terms, which the caller owns, what they cover of the settings and the model.
func deriveTerms(view *membership.Membership) {
	view.Terms.Policy = view.Settings.GetPolicy()
	view.Terms.Manifest = wire.HashBytes(wire.Encode(&view.Manifest))
}

// voidConsents gives the terms of study, which the caller owns, a new digest.
func voidConsents(study *membership.Study, ledger wire.Digest) {
	study.Terms.Version++
	study.TermsDigest = study.Terms.ComputeDigest(ledger)
}

// issueTerms voids all consents. Those of the participants stay stored, so that their sequences keep increasing.
func (executor *Executor) issueTerms(view *membership.Membership) error {
	voidConsents(&view.Study, executor.studies.Ledger)
	view.Consents = maps.Clone(view.Consents)
	maps.DeleteFunc(view.Consents, func(name string, consent membership.Consent) bool {
		return !executor.isConsentKept(view, name, consent)
	})
	return cmp.Or(view.ValidateStudy(), view.CheckCohort()) // A default cohort may be too long.
}

// ExceedsFaultLimit reports whether study is active with a collusion limit above the f of members. The removal of a
// validator can cause that.
func ExceedsFaultLimit(study *membership.Study, members *membership.Membership) bool {
	return study.Terms != nil && !study.IsEnded &&
		study.Terms.CollusionLimit > identity.GetFaultLimit(members.CountValidators())
}

// LowerCollusionLimit gives study new terms with the f of members as t. Fewer hospitals can now expose an update than
// the consents were signed for, so each participant must join again.
func LowerCollusionLimit(study *membership.Study, members *membership.Membership, ledger wire.Digest) {
	study.Terms = new(*study.Terms)
	study.Terms.CollusionLimit = identity.GetFaultLimit(members.CountValidators())
	voidConsents(study, ledger)
}

// checkStudiesAfter keeps a change of the consortium from ruining the precision of an active study.
func checkStudiesAfter(change *Change, previous, changed *membership.Membership) error {
	if change.Kind != SetQuota && change.Kind != SetSettings {
		return nil
	}
	for _, study := range changed.ListStudies()[1:] {
		if study.IsEnded {
			continue
		}
		if err := changed.SubstituteStudy(study).CheckPrecision(previous.SubstituteStudy(study)); err != nil {
			return fmt.Errorf("study %q: %w", study.GetName(), err)
		}
	}
	return nil
}

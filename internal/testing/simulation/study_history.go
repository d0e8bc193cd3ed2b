package simulation

import (
	"maps"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

// studyHistory is what an observer of the log expects of one study. Study is zero in study 0.
type studyHistory struct {
	Study
	studyTimes
	id                    membership.StudyID
	values                map[string]string
	settings              *membership.Settings
	manifest              *model.Manifest
	initialModel, trainer []byte
	// secrets holds byte strings that only those who have joined may get. The tensor's name is in each model,
	// task and opening.
	secrets [][]byte
	// workstations has a client for each enrolled workstation, whether or not its hospital takes part.
	workstations []*workstation
	rounds       []*roundHistory
	// model and optimizerState are those of the next round, and models lists the applied ones.
	model, optimizerState wire.Digest
	models                []appliedModel
	// cohortWeights holds the weights of the first release by workstation name.
	cohortWeights map[string]uint32
	// terms is nil in study 0, and before the study is created.
	terms       *membership.Terms
	termsDigest wire.Digest
	// consents holds the latest of each hospital, including those of the open round.
	consents          map[string]membership.Consent
	configuration     map[string]string
	queryCount        int
	isPaused, isEnded bool
	// firstModel and firstManifest are those of the study's creation.
	firstModel    governance.ModelReference
	firstManifest *model.Manifest
	// voteCount counts the applied elements of Votes. revisionCount counts the changes that need new terms.
	voteCount                                                  int
	revisionCount                                              uint64
	hasNextTerms, isEndApproved, isDeletionApproved, isDeleted bool
}

type appliedModel struct {
	governance.ModelReference
	optimizerState wire.Digest
}

func newStudyHistory(description Study) *studyHistory {
	return &studyHistory{Study: description, consents: map[string]membership.Consent{}}
}

func (study *studyHistory) getUpdateLength() int {
	return study.settings.GetUpdateLength(study.manifest)
}

func (study *studyHistory) listCohort() []string {
	if study.IsQuery {
		return slices.Sorted(slices.Values(study.terms.Query.Workstations))
	}
	return membership.ParseCohort(study.settings.Cohort)
}

func (study *studyHistory) countReleases() (count uint64) {
	for _, round := range study.rounds {
		if round.hasReleasedShares {
			count++
		}
	}
	return count
}

func (study *studyHistory) countNoisyReleases() (count uint64) {
	for _, round := range study.rounds {
		if round.hasReleasedShares && round.opening.Budget != nil {
			count++
		}
	}
	return count
}

// isQueryPaid reports a query with noise whose workstations have spent their budget, with or without a release.
func (study *studyHistory) isQueryPaid() bool {
	return study.IsQuery && study.Privacy == membership.PrivacyDifferential &&
		slices.ContainsFunc(study.rounds, func(round *roundHistory) bool { return len(round.credits) > 0 })
}

// findConsent returns the answer of hospital to the current terms, by its current key.
func (world *world) findConsent(study *studyHistory, hospital string) (consent membership.Consent, isFound bool) {
	consent, isFound = study.consents[hospital]
	if !isFound {
		return consent, study.id == 0
	}
	home := world.findHome(hospital)
	return consent, consent.Terms == study.termsDigest && !world.isRemoved(home) &&
		consent.Key == world.findCurrentValidator(home).key.GetPublicKey()
}

// findHome returns the first machine of hospital.
func (world *world) findHome(hospital string) *validator {
	machines := world.listMachines()
	return machines[slices.IndexFunc(machines, func(machine *validator) bool { return machine.name == hospital })]
}

// listJoined returns the names of the hospitals and the workstations that have joined study.
func (world *world) listJoined(study *studyHistory) map[string]bool {
	isJoined := map[string]bool{}
	for _, machine := range world.listMachines() {
		consent, isFound := world.findConsent(study, machine.name)
		isJoined[machine.name] = isFound && !consent.HasLeft
	}
	for _, workstation := range world.workstations {
		names := study.consents[workstation.home.name].Workstations
		isJoined[workstation.name] = isJoined[workstation.home.name] &&
			(len(names) == 0 || slices.Contains(names, workstation.name))
	}
	return isJoined
}

// isEligible reports whether the roster of round may list the workstation.
func (round *roundHistory) isEligible(workstation *workstation) bool {
	cohort := round.study.listCohort()
	return workstation.study == round.study && round.joined[round.study.id][workstation.name] &&
		!slices.Contains(round.leftHospitals, workstation.home.name) &&
		(len(cohort) == 0 || slices.Contains(cohort, workstation.name))
}

func (history *history) recordConsent(entry *auditlog.Consent) {
	world, consent := history.world, entry.Consent
	study := history.studies[consent.Study]
	isSigned := slices.Contains(history.signedConsents, consent.Signature)
	if !isSigned || !slices.Contains(study.terms.Participants, entry.Hospital) ||
		!consent.HasLeft && consent.Terms != study.termsDigest {
		world.fail("the log has the consent %+v, expected one of a participant to the terms %+v", entry, study.terms)
	}
	if !consent.HasLeft && !study.isEnded && history.isBoundElsewhere(study.terms.Plan, entry.Hospital) {
		world.fail("%s joins %s, expected no overlap with an exact query that binds it", entry.Hospital, study.Name)
	}
	study.consents[entry.Hospital] = consent
	round := history.getCurrentRound()
	isOpen := round.study == study && round.roster == nil && round.result == nil
	switch {
	case !consent.HasLeft:
		world.count("studies: joins")
	case isOpen:
		round.leftHospitals = append(round.leftHospitals, entry.Hospital)
		world.count("studies: leaves before the roster")
	case round.study == study:
		world.count("studies: leaves after the roster")
	}
}

func (history *history) findPlannedStudy(name string) *studyHistory {
	index := slices.IndexFunc(history.plannedStudies, func(study *studyHistory) bool { return study.Name == name })
	if index < 0 {
		history.world.fail("nobody has proposed the study %q", name)
	}
	return history.plannedStudies[index]
}

// recordStudy follows the creation of a study, its new terms and its end.
func (history *history) recordStudy(entry *auditlog.Study) {
	world := history.world
	if entry.IsDeleted {
		history.recordDeletion(entry)
		return
	}
	study := history.findPlannedStudy(entry.Terms.Name)
	if !entry.IsEnded {
		history.lowerCollusionLimit(study)
	}
	if entry.Terms.Version != 1+study.revisionCount || entry.Terms.CollusionLimit != study.CollusionLimit {
		world.fail("no quorum has approved the terms %+v", entry.Terms)
	}
	switch {
	case study.terms == nil:
		history.startStudy(study, entry)
	case entry.TermsDigest != study.termsDigest:
		study.servedCount = min(study.servedCount, minServedCount-1)
		world.count("studies: changed terms")
	}
	study.terms = entry.Terms
	study.termsDigest = entry.TermsDigest
	study.isEnded = entry.IsEnded
	isComplete := study.RoundLimit > 0 && study.countReleases() >= study.RoundLimit || study.isQueryPaid()
	// The ledger ends an exact query whose answer could be subtracted from a released one.
	isOverlapped := slices.ContainsFunc(history.listOverlappingQueries(entry.Terms.Plan),
		func(other *studyHistory) bool { return other.countReleases() > 0 })
	if entry.IsEnded && !isComplete && !isOverlapped && !study.isEndApproved {
		world.fail("%s ends after %d of %d releases", study.Name, study.countReleases(), study.RoundLimit)
	}
}

func (history *history) startStudy(study *studyHistory, entry *auditlog.Study) {
	world, terms := history.world, entry.Terms
	study.id = membership.StudyID(len(history.studies))
	study.model = wire.HashBytes(study.initialModel)
	study.firstManifest = study.manifest
	study.firstModel = governance.ModelReference{Round: entry.Round, Model: study.model, Manifest: terms.Manifest}
	if entry.Study != study.id || entry.ModelDigest != study.model ||
		history.isBoundElsewhere(terms.Plan, terms.Participants...) {
		world.fail("the study is %+v with %+v, expected ID %d, model %v and no overlap with an exact query",
			entry, terms, study.id, study.model)
	}
	history.studies = append(history.studies, study)
	history.addArtifact(study, study.initialModel)
	if study.trainer != nil {
		history.addArtifact(study, study.trainer)
		study.secrets = [][]byte{study.trainer, []byte(study.manifest.Tensors[0].Name)}
	}
	if query := terms.Query; query != nil && query.EvaluatedModel != (wire.Digest{}) {
		source := history.studies[query.EvaluatedStudy]
		isJoined := history.getCurrentRound().joined[source.id]
		isOutsider := func(name string) bool { return !isJoined[name] && !world.listJoined(source)[name] }
		if !slices.Contains(history.artifactStudies[query.EvaluatedModel], source) ||
			slices.ContainsFunc(terms.Participants, isOutsider) {
			world.fail("the query %+v evaluates a model that not all its participants may read", terms)
		}
		history.addArtifact(study, history.artifacts[query.EvaluatedModel])
		world.count("studies: evaluations")
	}
	for _, enrolled := range world.workstations {
		study.workstations = append(study.workstations, enrolled.newStudyClient(study))
	}
	world.count("studies: created")
}

// listOverlappingQueries returns the exact queries whose answers could be subtracted from that of plan.
func (history *history) listOverlappingQueries(plan membership.Plan) []*studyHistory {
	if plan.Query == nil {
		return nil
	}
	cohort := slices.Sorted(slices.Values(plan.Query.Workstations))
	return slices.DeleteFunc(slices.Clone(history.studies), func(other *studyHistory) bool {
		isShared := func(name string) bool { return slices.Contains(cohort, name) }
		return !other.IsQuery || other.isEnded && other.countReleases() == 0 ||
			slices.Equal(other.listCohort(), cohort) || !slices.ContainsFunc(other.listCohort(), isShared)
	})
}

func (history *history) isOverlappingQuery(plan membership.Plan) bool {
	return len(history.listOverlappingQueries(plan)) > 0
}

// isBoundElsewhere reports whether a query that overlaps plan has released, or has the consent of one of hospitals.
func (history *history) isBoundElsewhere(plan membership.Plan, hospitals ...string) bool {
	return slices.ContainsFunc(history.listOverlappingQueries(plan), func(other *studyHistory) bool {
		return slices.ContainsFunc(hospitals, func(name string) bool {
			consent, isFound := other.consents[name]
			return isFound && (!consent.HasLeft || other.countReleases() > 0)
		})
	})
}

// checkQueryRelease precedes each release of shares of study.
func (history *history) checkQueryRelease(study *studyHistory) {
	if !study.IsQuery {
		return
	}
	for _, other := range history.listOverlappingQueries(study.terms.Plan) {
		if other.countReleases() > 0 {
			history.world.fail("the exact queries %s and %s overlap, and both have a release", other.Name, study.Name)
		}
	}
}

func (history *history) addArtifact(study *studyHistory, content []byte) {
	digest := wire.HashBytes(content)
	history.artifacts[digest] = content
	history.artifactStudies[digest] = append(history.artifactStudies[digest], study)
}

// recordLeadChange requires that an applied change is the lead's, and within the terms.
func (history *history) recordLeadChange(entry *auditlog.LeadChange) {
	if entry.Outcome != auditlog.OutcomeApplied {
		return
	}
	study, change := history.studies[entry.Study], parseEntry[governance.Change](entry.Change)
	isAllowed := study.terms != nil && study.terms.Lead == entry.Hospital
	switch change.Kind {
	case governance.PauseTraining, governance.ResumeTraining:
		study.isPaused = change.Kind == governance.PauseTraining
	case governance.SetConfiguration:
		value, err := strconv.ParseFloat(change.Settings[delegatedKey], 64)
		isAllowed = isAllowed && len(change.Settings) == 1 && err == nil && value >= 1 && value <= maxDelegatedValue
		study.configuration = change.Settings
	case governance.RollBack:
		isAllowed = isAllowed && study.restoreModel(change, entry.Round)
	case governance.CreateStudy:
		study.queryCount++
		history.findPlannedStudy(change.Plan.Name).configuration = study.configuration
		isAllowed = isAllowed && change.Plan.Query != nil && study.queryCount <= study.terms.QueryLimit
	default:
		isAllowed = false
	}
	if !isAllowed {
		history.world.fail("%s has changed study %d without a vote: %s", entry.Hospital, entry.Study, entry.Change)
	}
	history.world.count("studies: lead changes: " + string(change.Kind))
}

// restoreModel reports whether the target of change is a model of the study.
func (study *studyHistory) restoreModel(change *governance.Change, round uint64) bool {
	index := slices.IndexFunc(study.models, func(applied appliedModel) bool {
		return applied.Round == change.Round && applied.Model == change.Model
	})
	study.model = change.Model
	study.optimizerState = wire.Digest{}
	if index >= 0 {
		study.optimizerState = study.models[index].optimizerState
	}
	restored := governance.ModelReference{Round: round, Model: study.model, Manifest: change.ManifestDigest}
	study.models = append(study.models, appliedModel{restored, study.optimizerState})
	return index >= 0 || change.Model == wire.HashBytes(study.initialModel)
}

// checkStudyOpening requires that round continues its own study, and nothing of another.
func (history *history) checkStudyOpening(round *roundHistory) {
	world, study, opening := history.world, round.study, round.opening
	for _, other := range history.studies {
		round.joined = append(round.joined, world.listJoined(other))
	}
	var previousRound uint64
	if count := len(study.rounds); count > 0 {
		previousRound = study.rounds[count-1].opening.Round
	}
	if len(history.studies) > 1 && opening.PreviousRound != previousRound || opening.ModelDigest != study.model ||
		opening.TermsDigest != study.termsDigest || opening.Task != study.taskNumber {
		world.fail("round %d should have previous round %d, model %v, terms %v and task %d, but has the opening %+v",
			opening.Round, previousRound, study.model, study.termsDigest, study.taskNumber, opening)
	}
	if study.isDeleted || study.id != 0 && study.CollusionLimit > history.getNextFaultLimit() {
		world.fail("round %d is of %s, which is deleted or has a collusion limit above f", opening.Round, study.Name)
	}
	if study.id != 0 && (opening.Task == 0 || !maps.Equal(opening.Configuration, study.taskConfiguration)) {
		world.fail("round %d has task %d with the configuration %v, expected one with %v",
			opening.Round, opening.Task, opening.Configuration, study.taskConfiguration)
	}
	if study.RoundLimit > 0 && study.countReleases() >= study.RoundLimit || study.isQueryPaid() {
		world.fail("round %d opens after all %d releases of %s", opening.Round, study.RoundLimit, study.Name)
	}
}

// checkTaskIsUnused requires that no earlier round with a roster had the task of round.
func (history *history) checkTaskIsUnused(round *roundHistory) {
	task := round.opening.Task
	for _, other := range round.study.rounds {
		if other != round && other.roster != nil && task != 0 && other.opening.Task == task {
			history.world.fail("rounds %d and %d both have a roster for task %d",
				other.opening.Round, round.opening.Round, task)
		}
	}
}

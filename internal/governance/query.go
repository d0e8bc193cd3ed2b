package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func describeQuery(query *membership.Query) string {
	text := fmt.Sprintf(", as a query with the definition %v", wire.HashBytes(query.Definition))
	if len(query.Workstations) > 0 {
		text += fmt.Sprintf(" over %q", query.Workstations)
	}
	if query.EvaluatedModel != (wire.Digest{}) {
		text += fmt.Sprintf(" that evaluates model %v of study %d", query.EvaluatedModel, query.EvaluatedStudy)
	}
	return text
}

// RecordRelease states that the ended round may have released an aggregate of its study. It precedes FinishRound, so
// that a query's release counts against a query that is created at the same boundary.
func (executor *Executor) RecordRelease() {
	study := *executor.next.GetStudy(executor.studies.OpenStudy)
	if study.Terms != nil && !study.HasReleased {
		study.HasReleased = true
		executor.next = replaceStudy(executor.next, study)
	}
}

// admitQuery applies the rules for queries to a new study, and completes its terms.
func (executor *Executor) admitQuery(view *membership.Membership) error {
	query := view.GetQuery()
	if query == nil {
		return nil
	}
	isExact := len(query.Workstations) > 0
	if privacy := view.Settings.Privacy; privacy == membership.PrivacyCohort ||
		isExact != (privacy == membership.PrivacyExact) {
		return fmt.Errorf("the query has privacy=%s and names %d workstations, expected privacy=exact with names or "+
			"privacy=differential without", privacy, len(query.Workstations))
	}
	if err := view.Settings.CheckQueryNoise(); err != nil && !executor.isBeforeProtocol6 {
		return err
	}
	if isExact {
		err := cmp.Or(checkCohortHospitals(view), executor.checkOverlap(view, view.Terms.Participants...))
		if err != nil {
			return err
		}
	}
	if query.EvaluatedModel == (wire.Digest{}) {
		return nil
	}
	return executor.admitEvaluation(view)
}

// checkCohortHospitals makes the release of an exact query need the consent of each participant.
func checkCohortHospitals(view *membership.Membership) error {
	cohort := view.ListCohort()
	hasWorkstation := map[string]bool{}
	for _, workstation := range view.Workstations {
		if _, isFound := slices.BinarySearch(cohort, workstation.Name); isFound {
			hasWorkstation[workstation.Hospital] = true
		}
	}
	for _, name := range view.Terms.Participants {
		if !hasWorkstation[name] {
			return fmt.Errorf("the exact query names no workstation of participant %q, expected at least one", name)
		}
	}
	return nil
}

// checkOverlap keeps anybody from subtracting two exact answers. It refuses the study of view if that is an exact
// query, and one of hospitals is bound to another cohort. It compares hospitals, because two workstations of one
// hospital may hold the same patients.
func (executor *Executor) checkOverlap(view *membership.Membership, hospitals ...string) error {
	return executor.checkOverlapWith(view, hospitals, func(*membership.Study) bool { return true })
}

// checkCompetingQueries keeps two overlapping queries from each holding one of their common hospitals, which would
// block both. A hospital that has left the other one has chosen between them.
func (executor *Executor) checkCompetingQueries(view *membership.Membership, hospital string) error {
	return executor.checkOverlapWith(view, view.Terms.Participants, func(other *membership.Study) bool {
		return !executor.isBeforeProtocol6 && !other.Consents[hospital].HasLeft
	})
}

func (executor *Executor) checkOverlapWith(
	view *membership.Membership, hospitals []string, isChecked func(other *membership.Study) bool,
) error {
	if !isExactQuery(&view.Study) || view.IsEnded {
		return nil
	}
	cohort := view.ListCohort()
	for _, record := range view.Studies {
		other := record.Get()
		if !isExactQuery(other) || !isChecked(other) {
			continue
		}
		index := slices.IndexFunc(hospitals, func(name string) bool { return executor.isBoundTo(other, name) })
		if index < 0 || slices.Equal(other.ListCohort(), cohort) {
			continue
		}
		remedy := "use that cohort, disjoint hospitals or privacy=differential"
		if !other.HasReleased {
			remedy = fmt.Sprintf("it can leave %q and join in a later round, or %s", other.GetName(), remedy)
		}
		return fmt.Errorf("hospital %q is in the exact query %q with other workstations in its cohort, and the "+
			"difference of two answers could expose a hospital; %s", hospitals[index], other.GetName(), remedy)
	}
	return nil
}

// FindReleasedOverlap returns a query whose release rules out the exact query of view for ever, or nil.
func FindReleasedOverlap(view *membership.Membership) *membership.Study {
	isParticipant := func(name string) bool { return slices.Contains(view.Terms.Participants, name) }
	for _, record := range view.Studies {
		other := record.Get()
		if other.HasReleased && isExactQuery(other) && slices.ContainsFunc(other.Terms.Participants, isParticipant) &&
			!slices.Equal(other.ListCohort(), view.ListCohort()) {
			return other
		}
	}
	return nil
}

func isExactQuery(study *membership.Study) bool {
	return study.GetQuery() != nil && len(study.GetQuery().Workstations) > 0
}

// isBoundTo reports whether query has released the sums of hospital, or can without its further consent. Leaving
// unbinds only from the next round, because the current one may still release. A void consent binds too, because a
// vote can restore its key.
func (executor *Executor) isBoundTo(query *membership.Study, hospital string) bool {
	if query.HasReleased {
		return slices.Contains(query.Terms.Participants, hospital)
	}
	hasJoined := func(study *membership.Study) bool {
		consent, isFound := study.Consents[hospital]
		return isFound && !consent.HasLeft
	}
	return !query.IsEnded && (hasJoined(query) || hasJoined(cmp.Or(executor.current.GetStudy(query.GetID()), query)))
}

// admitEvaluation keeps a query from carrying a model to a hospital outside its study.
func (executor *Executor) admitEvaluation(view *membership.Membership) error {
	query := view.GetQuery()
	source := view.SelectStudy(query.EvaluatedStudy)
	if source == nil {
		return errors.New("the evaluated study does not exist")
	}
	manifest := wire.HashBytes(wire.Encode(&source.Manifest))
	if !slices.ContainsFunc(executor.studies.ListModels(source.GetID()), func(retained ModelReference) bool {
		return retained.Model == query.EvaluatedModel && retained.Manifest == manifest
	}) {
		return fmt.Errorf("study %q retains no model %v with its current manifest",
			source.GetName(), query.EvaluatedModel)
	}
	view.Terms.EvaluatedSizeBytes = source.Manifest.GetFileSize()
	return checkParticipantsWithin(&view.Terms.Plan, source)
}

func checkParticipantsWithin(plan *membership.Plan, source *membership.Membership) error {
	for _, name := range plan.Participants {
		if !source.HasJoined(name) {
			return fmt.Errorf("participant %q has not joined study %q", name, source.GetName())
		}
	}
	return nil
}

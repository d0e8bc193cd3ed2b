package governance

import (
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
	if isExact {
		if err := checkExactCohort(view); err != nil {
			return err
		}
	}
	if query.EvaluatedModel == (wire.Digest{}) {
		return nil
	}
	return executor.admitEvaluation(view)
}

// checkExactCohort keeps anybody from subtracting two exact answers. It compares hospitals, because two workstations
// of one hospital may hold the same patients.
func checkExactCohort(view *membership.Membership) error {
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
	for _, record := range view.Studies {
		other := record.Get()
		isBinding := other.GetQuery() != nil && len(other.GetQuery().Workstations) > 0 &&
			(other.HasReleased || !other.IsEnded)
		if !isBinding || slices.Equal(other.ListCohort(), cohort) {
			continue
		}
		for _, name := range other.Terms.Participants {
			if hasWorkstation[name] {
				return fmt.Errorf("hospital %q is in the exact query %q with other workstations in its cohort, and "+
					"the difference of two answers could expose a hospital; use that cohort, disjoint hospitals or "+
					"privacy=differential", name, other.GetName())
			}
		}
	}
	return nil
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

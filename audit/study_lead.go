package audit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// firstNoiseLimitProtocol is the first protocol version that limits the max_rho of queries.
const firstNoiseLimitProtocol = 6

// applyLeadChange requires that the terms let the hospital make its change without a vote.
func (state *ledgerState) applyLeadChange(record *auditlog.LeadChange) error {
	if record.Outcome != auditlog.OutcomeApplied {
		return nil
	}
	change := &governance.Change{}
	if err := json.Unmarshal(record.Change, change); err != nil {
		return err
	}
	study := state.Studies[change.Study]
	if study == nil || change.Study != record.Study || record.Hospital != study.Approved.Lead ||
		!state.hasJoined(study, record.Hospital) {
		return fmt.Errorf("hospital %q changes study %d without a vote, but has not joined it as its lead",
			record.Hospital, change.Study)
	}
	if err := study.checkLeadAuthority(change); err != nil {
		return fmt.Errorf("the lead of study %q exceeds its authority: %w", study.Approved.Name, err)
	}
	switch change.Kind {
	case governance.PauseTraining, governance.ResumeTraining:
		study.IsPausedByLead = change.Kind == governance.PauseTraining
		return nil
	case governance.CreateStudy:
		study.QueryCount++
		if policy, _ := change.GetPolicy(); state.RoundProtocol >= firstNoiseLimitProtocol {
			if err := study.Settings.CheckLeadQueryRho(policy.MaxRho, study.QueryRho); err != nil {
				return fmt.Errorf("the lead of study %q exceeds its authority: %w", study.Approved.Name, err)
			}
			study.QueryRho += policy.MaxRho
		}
		// The query inherits the study's configuration. Delegated values remove no key, so the merge cannot fail.
		change.Configuration, _ = study.Configuration.MergeChanges(change.Configuration)
	}
	return state.applyChange(change)
}

func (study *studyState) checkLeadAuthority(change *governance.Change) error {
	isQuery := study.Approved.Query != nil
	switch kind := change.Kind; {
	case kind == governance.SetConfiguration:
		return study.Approved.CheckDelegated(change.Settings)
	case kind == governance.CreateStudy && change.Plan != nil && change.Plan.Query != nil:
		return cmp.Or(study.checkLeadQuery(change.Plan), study.Approved.CheckDelegated(change.Configuration))
	case kind == governance.PauseTraining, kind == governance.ResumeTraining && !study.IsPaused,
		kind == governance.EndStudy && isQuery,
		kind == governance.RollBack && len(change.Settings) == 0 && change.ManifestDigest == study.Approved.Manifest:
		return nil
	}
	return fmt.Errorf("the change %q needs a quorum", change.Kind)
}

// checkLeadQuery requires that a query of the lead reaches no further than the study's terms.
func (study *studyState) checkLeadQuery(query *membership.Plan) error {
	terms := &study.Approved
	isOutsider := func(name string) bool { return !slices.Contains(terms.Participants, name) }
	switch {
	case study.QueryCount >= terms.QueryLimit:
		return fmt.Errorf("it creates query %d, expected at most %d", study.QueryCount+1, terms.QueryLimit)
	case slices.ContainsFunc(query.Participants, isOutsider) || query.CollusionLimit < terms.CollusionLimit:
		return fmt.Errorf("its query has the participants %q and collusion_limit=%d, expected some of %q and at "+
			"least %d", query.Participants, query.CollusionLimit, terms.Participants, terms.CollusionLimit)
	case query.Trainer != wire.Digest{} && query.Trainer != terms.Trainer,
		query.Query.EvaluatedModel != wire.Digest{} && query.Query.EvaluatedStudy != terms.Study:
		return errors.New("its query has the trainer or evaluates a model of another study")
	case study.Settings.IsDifferential() && len(query.Query.Workstations) > 0:
		return errors.New("its query is exact, but the study has privacy=differential")
	}
	return nil
}

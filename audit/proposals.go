package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func (state *ledgerState) openProposal(proposal *auditlog.Proposal) error {
	if _, isOpen := state.Proposals[proposal.Proposal]; isOpen {
		return fmt.Errorf("proposal %d is opened twice", proposal.Proposal)
	}
	state.Proposals[proposal.Proposal] = proposal.Change
	state.FirstKnownProposal = min(state.FirstKnownProposal, proposal.Proposal)
	return nil
}

func (state *ledgerState) closeProposal(decision *auditlog.Decision) error {
	encoded, isOpen := state.Proposals[decision.Proposal]
	delete(state.Proposals, decision.Proposal)
	if err := state.checkQuorum(decision); err != nil || decision.Outcome != auditlog.OutcomeApplied {
		return err
	}
	if !isOpen {
		if decision.Proposal < state.FirstKnownProposal {
			state.applyUnknownProposal()
		}
		return nil
	}
	change := &governance.Change{}
	err := json.Unmarshal(encoded, change)
	if err == nil {
		err = state.applyChange(change)
	}
	if err != nil {
		return fmt.Errorf("proposal %d is applied, but invalid: %w", decision.Proposal, err)
	}
	state.recordDerivedCohort(change)
	return nil
}

func listValidators(hospitals map[string]auditlog.Hospital) (names []string) {
	for name, hospital := range hospitals {
		if !hospital.IsRemoved && !hospital.IsMember {
			names = append(names, name)
		}
	}
	return names
}

func getFaultLimit(hospitals map[string]auditlog.Hospital) int {
	return identity.GetFaultLimit(len(listValidators(hospitals)))
}

func (state *ledgerState) checkQuorum(decision *auditlog.Decision) error {
	validators := listValidators(state.RoundHospitals)
	quorum := identity.GetQuorum(len(validators))
	approvalCount := len(slices.DeleteFunc(validators, func(name string) bool {
		return !slices.Contains(decision.Approvers, name)
	}))
	if decision.Outcome == auditlog.OutcomeApplied && approvalCount < quorum {
		return fmt.Errorf("proposal %d is applied with the approval of %d hospitals, expected at least %d",
			decision.Proposal, approvalCount, quorum)
	}
	return nil
}

// applyChange leaves the records of hospitals and workstations to their own entries.
func (state *ledgerState) applyChange(change *governance.Change) error {
	study := state.Studies[change.Study]
	if study == nil {
		return fmt.Errorf("study %d does not exist", change.Study)
	}
	switch change.Kind {
	case governance.AddHospital, governance.AddMember:
		// A new hospital accepts the policy under which it joins, which the next decision may already replace.
		if state.RoundProtocol >= firstPolicyProtocol {
			acceptance := membership.Acceptance{Policy: study.Settings.GetPolicy()}
			study.Acceptances = study.Acceptances.Insert(change.Name, acceptance)
		}
	case governance.CreateStudy:
		return state.createStudy(change)
	case governance.SetTerms:
		return study.setPlan(change.Plan)
	case governance.EndStudy:
		study.IsEnded = true
	case governance.PauseTraining, governance.ResumeTraining:
		study.IsPaused = change.Kind == governance.PauseTraining
		study.IsPausedByLead = study.IsPausedByLead && study.IsPaused
	case governance.SetModel, governance.RollBack:
		study.Model = change.Model
		study.Approved.Manifest = change.ManifestDigest
		state.Replacement = modelReplacement{
			modelKey{change.Study, change.Round, change.Model, change.ManifestDigest},
			change.Kind == governance.RollBack,
		}
		if change.Kind == governance.RollBack && state.RoundProtocol >= firstPolicyProtocol {
			return cmp.Or(change.CheckRollbackSettings(state.RoundProtocol < firstNamedChangeProtocol),
				state.changeSettings(study, change.Settings))
		}
	case governance.SetConfiguration:
		study.configure(change.Settings)
	case governance.SetSettings:
		if state.RoundProtocol >= firstPolicyProtocol {
			return state.changeSettings(study, change.Settings)
		}
	}
	return nil
}

// configure replaces the map, which a lineage shares. Unlike Configuration.MergeChanges it may remove an absent key,
// because the cache of an earlier version has no configuration.
func (study *studyState) configure(values map[string]string) {
	merged := membership.Configuration{}
	maps.Copy(merged, study.Configuration)
	maps.Copy(merged, values)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	study.Configuration = merged
}

// changeSettings keeps what each hospital had accepted, because no vote accepts a policy for a hospital.
func (state *ledgerState) changeSettings(study *studyState, values map[string]string) error {
	previous := study.Settings.GetPolicy()
	err := study.Settings.Update(values)
	if _, isSet := (&governance.Change{Settings: values}).GetPolicy(); isSet {
		study.Approved.Policy = study.Settings.GetPolicy()
		study.UnverifiedCohort = cohortBounds{}
	}
	if err != nil || study.Settings.GetPolicy() == previous || study.Approved.Study != 0 {
		return err
	}
	carried := membership.Acceptances{}
	maps.Copy(carried, study.Acceptances)
	for name, hospital := range state.Hospitals {
		if !hospital.IsRemoved {
			carried[name] = study.Acceptances.Get(name, previous)
		}
	}
	study.Acceptances = carried
	return nil
}

package audit

import (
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
	return nil
}

// closeProposal ignores the change of a proposal that lies within the cached prefix of an earlier version.
func (state *ledgerState) closeProposal(decision *auditlog.Decision) error {
	encoded, isOpen := state.Proposals[decision.Proposal]
	delete(state.Proposals, decision.Proposal)
	if err := state.checkQuorum(decision); err != nil || !isOpen || decision.Outcome != auditlog.OutcomeApplied {
		return err
	}
	change := &governance.Change{}
	err := json.Unmarshal(encoded, change)
	if err == nil {
		err = state.applyChange(change)
	}
	if err != nil {
		return fmt.Errorf("proposal %d is applied, but invalid: %w", decision.Proposal, err)
	}
	return nil
}

func (state *ledgerState) listRoundValidators() (names []string) {
	for name, hospital := range state.RoundHospitals {
		if !hospital.IsRemoved && !hospital.IsMember {
			names = append(names, name)
		}
	}
	return names
}

func (state *ledgerState) checkQuorum(decision *auditlog.Decision) error {
	validators := state.listRoundValidators()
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
		delete(study.Acceptances, change.Name) // A new hospital accepts the policy under which it joins.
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
			modelKey{change.Study, change.Round, change.Model}, change.Kind == governance.RollBack,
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
	}
	if err != nil || study.Settings.GetPolicy() == previous || study.Approved.Study != 0 {
		return err
	}
	carried := membership.Acceptances{}
	for name, hospital := range state.Hospitals {
		if !hospital.IsRemoved {
			carried[name] = study.Acceptances.Get(name, previous)
		}
	}
	study.Acceptances = carried
	return nil
}

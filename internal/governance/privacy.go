package governance

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
)

// GetPolicy returns the policy that change sets, if it names privacy or cohort.
func (change *Change) GetPolicy() (policy membership.Policy, isSet bool) {
	privacy, hasPrivacy := change.Settings["privacy"]
	cohort, hasCohort := change.Settings["cohort"]
	if change.Kind == SetConfiguration || !hasPrivacy && !hasCohort {
		return policy, false
	}
	if !hasPrivacy {
		privacy = string(membership.PrivacyCohort)
	}
	policy = membership.NewPolicy(membership.Privacy(privacy), cohort)
	if policy.Privacy == membership.PrivacyDifferential {
		// Settings.Update refuses a change that lacks either value, or has an invalid one.
		policy.Unit = differential.Unit(change.Settings["privacy_unit"])
		_ = policy.MaxRho.UnmarshalText([]byte(change.Settings["max_rho"]))
	}
	return policy, true
}

// hasDerivedCohort reports whether proposal is applied, and has left the names of a study's cohort to the ledger.
func (proposal *Proposal) hasDerivedCohort() bool {
	policy, _ := proposal.Change.GetPolicy()
	return proposal.Outcome == auditlog.OutcomeApplied && proposal.Change.IsForOtherStudy() &&
		policy == membership.NewPolicy(membership.PrivacyCohort, "")
}

func (action *Action) validateAcceptance() error {
	if action.Accept == nil {
		return nil
	}
	if action.Withdraw != 0 || action.Reject != nil || !action.IsVote() && action.countOperations() > 0 {
		return errors.New("action has an acceptance, expected that alone or with a proposal or an approval")
	}
	return action.Accept.Policy.Validate()
}

func (executor *Executor) checkAcceptance(hospital membership.Hospital, acceptance *membership.Acceptance) error {
	switch previous := executor.next.Acceptances[hospital.Name]; {
	case acceptance.Key != hospital.Key:
		return fmt.Errorf("the acceptance has key %v, expected the hospital's key %v", acceptance.Key, hospital.Key)
	case !acceptance.Verify(executor.studies.Ledger):
		return errors.New("the acceptance is not signed for this ledger")
	case *acceptance != previous && !acceptance.Supersedes(previous):
		return fmt.Errorf("the acceptance has sequence %d, expected more than %d",
			acceptance.Sequence, previous.Sequence)
	}
	return nil
}

// acceptPolicy takes effect when the round ends.
func (executor *Executor) acceptPolicy(hospital membership.Hospital, acceptance *membership.Acceptance) error {
	err := executor.checkAcceptance(hospital, acceptance)
	if err != nil || *acceptance == executor.next.Acceptances[hospital.Name] {
		return err
	}
	executor.openDraft()
	executor.draft.members.Acceptances = executor.next.Acceptances.Insert(hospital.Name, *acceptance)
	executor.next = executor.draft.members
	return nil
}

// attachAcceptance keeps the acceptance that comes with a vote until proposal id is decided.
func (executor *Executor) attachAcceptance(id uint64, hospital string, acceptance *membership.Acceptance) {
	proposal := FindProposal(executor.state.Open, id)
	policy, isSet := proposal.Change.GetPolicy()
	if isSet && !proposal.Change.IsForOtherStudy() && acceptance != nil && acceptance.Policy == policy &&
		acceptance.Verify(executor.studies.Ledger) {
		proposal.Acceptances = proposal.Acceptances.Insert(hospital, *acceptance)
	}
}

// adoptAcceptances gives members, the result of proposal, the acceptances of its approvers. A later one stands.
func (proposal *Proposal) adoptAcceptances(members *membership.Membership) {
	for _, hospital := range membership.ListValidators(members.Hospitals) {
		acceptance := proposal.Acceptances[hospital.Name]
		if acceptance.Key == hospital.Key && acceptance.Supersedes(members.Acceptances[hospital.Name]) {
			members.Acceptances = members.Acceptances.Insert(hospital.Name, acceptance)
		}
	}
}

// listChangedAcceptances returns an entry for each signed acceptance that is new in next.
func (boundary *Boundary) listChangedAcceptances(next *membership.Membership) (entries []any) {
	for _, hospital := range next.Hospitals {
		acceptance := next.Acceptances[hospital.Name]
		if acceptance.IsSigned() && acceptance != boundary.Current.Acceptances[hospital.Name] {
			entries = append(entries, auditlog.Acceptance{
				Header: boundary.newHeader(auditlog.TypeAcceptance), Hospital: hospital.Name, Acceptance: acceptance,
			})
		}
	}
	return entries
}

// checkCohortKeys refuses a new key for a member of the cohort. Another machine under its name would change the set
// of updates in the sum without a vote.
func (action *Action) checkCohortKeys(members *membership.Membership, idsByName map[string]int) error {
	var rekeyedNames []string
	for _, enrollment := range action.Enroll {
		if id, isFound := idsByName[enrollment.Name]; isFound && members.Workstations[id].Key != enrollment.Key {
			rekeyedNames = append(rekeyedNames, enrollment.Name)
		}
	}
	for _, study := range members.ListStudies() {
		// A query has one release. A lead could otherwise name any hospital's workstations, and so freeze their keys.
		if study.IsEnded || study.GetQuery() != nil || len(rekeyedNames) == 0 {
			continue
		}
		cohort := study.ListCohort()
		for _, name := range rekeyedNames {
			if _, isInCohort := slices.BinarySearch(cohort, name); isInCohort {
				return fmt.Errorf("workstation %q is in the cohort of study %q, so its key cannot change; enroll the "+
					"new key under another name, and propose a cohort with that name", name, study.GetName())
			}
		}
	}
	return nil
}

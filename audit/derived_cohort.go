package audit

import (
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// firstNamedChangeProtocol is the first protocol version in which a change has no effect that it does not name: only a
// new study or policy derives a cohort, and a rollback sets only the optimizer. It also keeps t within f.
const firstNamedChangeProtocol = 6

// revisingKinds lists the kinds of proposal after which protocol 5 derives an empty cohort.
var revisingKinds = []governance.Kind{
	governance.SetSettings, governance.SetConfiguration, governance.SetModel, governance.RollBack, governance.SetTerms,
}

// hasEmptyCohort reports that the approved policy of a study with terms is a cohort without a name.
func (study *studyState) hasEmptyCohort() bool {
	return study.Approved.Study != 0 && study.Approved.Policy == membership.NewPolicy(membership.PrivacyCohort, "")
}

// mayChangeDefaultCohort is true for each change with a key, because that revokes any workstation that has the key.
func (study *studyState) mayChangeDefaultCohort(change *governance.Change) bool {
	switch change.Kind {
	case governance.SuspendHospital, governance.ResumeHospital, governance.RemoveHospital:
		return slices.Contains(study.Approved.Participants, change.Name)
	case governance.SetTerms:
		return change.Study == study.Approved.Study
	}
	return change.Key != identity.PublicKey{}
}

// recordDerivedCohort follows an applied proposal. The ledger replaces an empty cohort by the participants' active
// workstations, whose entries follow all decisions of the round, so resolveCohort computes it later.
func (state *ledgerState) recordDerivedCohort(change *governance.Change) {
	id := change.Study
	if change.Kind == governance.CreateStudy {
		id = membership.StudyID(len(state.Studies) - 1)
	}
	for pending := range state.PendingCohorts {
		if state.Studies[pending].mayChangeDefaultCohort(change) {
			state.PendingCohorts[pending] = false
		}
	}
	_, setsPolicy := change.GetPolicy()
	if setsPolicy {
		delete(state.PendingCohorts, id)
	}
	_, isPending := state.PendingCohorts[id]
	isDerived := setsPolicy ||
		state.RoundProtocol < firstNamedChangeProtocol && slices.Contains(revisingKinds, change.Kind)
	if isDerived && !isPending && state.Studies[id].hasEmptyCohort() {
		state.PendingCohorts[id] = true
	}
}

// resolveCohort approves the cohort that the ledger has derived for study id at the end of this round, if any. stated
// is the policy in the study's terms.
func (state *ledgerState) resolveCohort(id membership.StudyID, stated membership.Policy) {
	isComputable, isPending := state.PendingCohorts[id]
	if !isPending {
		return
	}
	delete(state.PendingCohorts, id)
	terms := &state.Studies[id].Approved
	terms.Policy.Cohort = stated.Cohort
	if !isComputable {
		return
	}
	isActive := map[string]bool{}
	for _, name := range terms.Participants {
		isActive[name] = !state.Hospitals[name].IsSuspended
	}
	var names []string
	for name, workstation := range state.Workstations {
		if isActive[workstation.Hospital] && !workstation.IsRevoked {
			names = append(names, name)
		}
	}
	terms.Policy = membership.NewPolicy(membership.PrivacyCohort, membership.FormatCohort(names))
}

// resolveUnchangedCohorts resolves those that no study entry has stated, because the terms have stayed the same.
func (state *ledgerState) resolveUnchangedCohorts() {
	for id := range state.PendingCohorts {
		state.resolveCohort(id, state.Studies[id].Terms.Policy)
	}
}

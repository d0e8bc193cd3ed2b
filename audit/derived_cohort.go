package audit

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

const (
	// firstNamedChangeProtocol is the first protocol version in which a change has no effect that it does not name:
	// only a new study or policy derives a cohort, and a rollback sets only the optimizer. It also keeps t within f,
	// and no decision revokes a workstation in the round of an earlier one that has derived a cohort.
	firstNamedChangeProtocol = 6
	// maxEnumeratedNameCount is the most cohortBounds.Optional whose subsets are all compared with a digest.
	maxEnumeratedNameCount = 10
)

// revisingKinds lists the kinds of proposal after which protocol 5 derives an empty cohort.
var revisingKinds = []governance.Kind{
	governance.SetSettings, governance.SetConfiguration, governance.SetModel, governance.RollBack, governance.SetTerms,
}

// recordChange is what an applied proposal or a guilty verdict changes in the records of hospitals and workstations.
type recordChange struct {
	Kind governance.Kind
	Name string
	Key  identity.PublicKey
}

// cohortDerivation is a decision at which the ledger replaces an empty cohort by the participants' active workstations.
type cohortDerivation struct {
	Participants []string
	// ChangeCount is the length of ledgerState.RoundChanges after the decision.
	ChangeCount int
	// IsInherited is set if an earlier version has processed the decision, so that only its result is known.
	IsInherited bool
}

// cohortBounds holds what the log shows of a derived cohort. Optional lists the workstations that a later decision of a
// round of protocol 5 has revoked, unless their own hospital had done so earlier in that round, which has no entry.
type cohortBounds struct {
	Required, Optional []string
}

func newCohortPolicy(names []string) membership.Policy {
	return membership.NewPolicy(membership.PrivacyCohort, membership.FormatCohort(names))
}

// hasEmptyCohort reports that the approved policy of a study with terms is a cohort without a name.
func (study *studyState) hasEmptyCohort() bool {
	return study.Approved.Study != 0 && study.Approved.Policy == newCohortPolicy(nil)
}

// recordGuiltyVerdict notes the suspension that follows verdict, before the decisions of the round.
func (state *ledgerState) recordGuiltyVerdict(verdict *auditlog.Verdict) {
	if verdict.Verdict == auditlog.VerdictGuilty {
		suspension := recordChange{Kind: governance.SuspendHospital, Name: verdict.Hospital}
		state.RoundChanges = append(state.RoundChanges, suspension)
	}
}

// recordDerivedCohort follows an applied proposal. The entries of hospitals and workstations follow all decisions of
// the round, so resolveCohort computes the cohort later.
func (state *ledgerState) recordDerivedCohort(change *governance.Change) {
	state.RoundChanges = append(state.RoundChanges, recordChange{change.Kind, change.Name, change.Key})
	id := change.Study
	if change.Kind == governance.CreateStudy {
		id = membership.StudyID(len(state.Studies) - 1)
	}
	_, setsPolicy := change.GetPolicy()
	if setsPolicy {
		delete(state.PendingCohorts, id)
	}
	isDerived := setsPolicy ||
		state.RoundProtocol < firstNamedChangeProtocol && slices.Contains(revisingKinds, change.Kind)
	if study := state.Studies[id]; isDerived && study.hasEmptyCohort() {
		state.PendingCohorts[id] = append(state.PendingCohorts[id],
			cohortDerivation{Participants: study.Approved.Participants, ChangeCount: len(state.RoundChanges)})
	}
}

// wasSuspended reports whether hospital was suspended after the first changeCount of RoundChanges.
func (state *ledgerState) wasSuspended(hospital string, changeCount int) bool {
	changesStatus := func(change recordChange) bool {
		return change.Name == hospital && slices.Contains([]governance.Kind{
			governance.SuspendHospital, governance.ResumeHospital, governance.RemoveHospital, governance.AddHospital,
			governance.AddMember,
		}, change.Kind)
	}
	if !slices.ContainsFunc(state.RoundChanges[changeCount:], changesStatus) {
		return state.Hospitals[hospital].IsSuspended
	}
	for _, change := range slices.Backward(state.RoundChanges[:changeCount]) {
		if changesStatus(change) {
			return change.Kind == governance.SuspendHospital
		}
	}
	return state.RoundHospitals[hospital].IsSuspended
}

// computeCohortBounds undoes the later decisions of the round in its final records.
func (state *ledgerState) computeCohortBounds(derivation cohortDerivation) (bounds cohortBounds) {
	isActive := map[string]bool{}
	for _, name := range derivation.Participants {
		isActive[name] = !state.wasSuspended(name, derivation.ChangeCount)
	}
	for name, workstation := range state.Workstations {
		revokesWorkstation := func(change recordChange) bool {
			return change.Key == workstation.Key ||
				change.Kind == governance.RemoveHospital && change.Name == workstation.Hospital
		}
		switch {
		case !isActive[workstation.Hospital]:
		case !workstation.IsRevoked:
			bounds.Required = append(bounds.Required, name)
		case state.RoundProtocol < firstNamedChangeProtocol &&
			slices.ContainsFunc(state.RoundChanges[derivation.ChangeCount:], revokesWorkstation):
			bounds.Optional = append(bounds.Optional, name)
		}
	}
	return bounds
}

// canHaveDigest reports whether a cohort within bounds can have the digest of policy. With too many subsets it can, and
// checkNames decides at the first release, whose contributions name the cohort.
func (bounds cohortBounds) canHaveDigest(policy membership.Policy) bool {
	if len(bounds.Optional) > maxEnumeratedNameCount {
		return true
	}
	for subset := range 1 << len(bounds.Optional) {
		names := slices.Clone(bounds.Required)
		for index, name := range bounds.Optional {
			if subset>>index&1 == 1 {
				names = append(names, name)
			}
		}
		if newCohortPolicy(names) == policy {
			return true
		}
	}
	return false
}

// checkNames requires that the keys of weights form a cohort within bounds. The zero bounds allow any.
func (bounds cohortBounds) checkNames(weights map[string]uint32) error {
	countCredited := func(names []string) (count int) {
		for _, name := range names {
			if _, isCredited := weights[name]; isCredited {
				count++
			}
		}
		return count
	}
	requiredCount := countCredited(bounds.Required)
	if len(bounds.Optional) > 0 &&
		(requiredCount < len(bounds.Required) || requiredCount+countCredited(bounds.Optional) < len(weights)) {
		return fmt.Errorf("the released cohort has %d workstations, expected the %d that were active at its "+
			"derivation, and otherwise only those that the same round revoked", len(weights), len(bounds.Required))
	}
	return nil
}

// resolveCohort approves the cohort that the ledger has derived for study id at the end of this round, if any. stated
// is the policy in the study's terms. A derivation counts only if each earlier one has left the cohort empty.
func (state *ledgerState) resolveCohort(id membership.StudyID, stated membership.Policy) {
	study := state.Studies[id]
	derivations := state.PendingCohorts[id]
	delete(state.PendingCohorts, id)
	for _, derivation := range derivations {
		bounds := state.computeCohortBounds(derivation)
		if stated != newCohortPolicy(nil) && (derivation.IsInherited || bounds.canHaveDigest(stated)) {
			study.Approved.Policy.Cohort = stated.Cohort
			if !derivation.IsInherited && len(bounds.Optional) > maxEnumeratedNameCount {
				study.UnverifiedCohort = bounds
			}
			return
		}
		if len(bounds.Required) > 0 {
			study.Approved.Policy = newCohortPolicy(bounds.Required)
			return
		}
	}
}

// resolveUnchangedCohorts resolves those that no study entry has stated, because the terms have stayed the same.
func (state *ledgerState) resolveUnchangedCohorts() {
	for id := range state.PendingCohorts {
		state.resolveCohort(id, state.Studies[id].Terms.Policy)
	}
}

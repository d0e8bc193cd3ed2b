package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
)

// roundCredits describes the contributions to the current round, as far as the study's rules need them.
type roundCredits struct {
	Policy membership.Policy
	// Consents holds, by hospital, those that are in force for the round.
	Consents map[string]membership.Consent
	// Cohort holds the sorted names of the cohort, if the log states them.
	Cohort []string
	// Weights is indexed by workstation. It is empty without a cohort.
	Weights map[string]uint32
	// CreditCounts is indexed by hospital. So is RosterCounts, which needs differential privacy.
	CreditCounts, RosterCounts map[string]int
	// NoiseCoverage is that of the roster.
	NoiseCoverage differential.Decimal
}

func (state *ledgerState) newRoundCredits(study *studyState) roundCredits {
	credits := roundCredits{
		Policy: study.getPolicy(), Consents: maps.Clone(study.Consents),
		Cohort:  (&membership.Study{Settings: study.Settings, Terms: &study.Terms}).ListCohort(),
		Weights: map[string]uint32{}, CreditCounts: map[string]int{}, RosterCounts: map[string]int{},
	}
	maps.DeleteFunc(credits.Consents, func(name string, _ membership.Consent) bool {
		return !state.hasJoined(study, name)
	})
	return credits
}

// recordAcceptance requires the hospital's own signature, so not even a quorum can accept a policy for it. The key is
// that of the ended round, because the entry may follow that of its replacement.
func (state *ledgerState) recordAcceptance(record *auditlog.Acceptance) error {
	study := state.Studies[0]
	acceptance := &record.Acceptance
	key := state.getHospitalKey(state.RoundHospitals, record.Hospital)
	switch previous := study.Acceptances[record.Hospital]; {
	case !acceptance.IsSigned() || acceptance.Key != key || !acceptance.Verify(state.Domain.Ledger):
		return fmt.Errorf("the acceptance is not signed by the key of hospital %q", record.Hospital)
	case !acceptance.Supersedes(previous):
		return fmt.Errorf("the acceptance of hospital %q has sequence %d, expected more than %d",
			record.Hospital, acceptance.Sequence, previous.Sequence)
	}
	study.Acceptances = study.Acceptances.Insert(record.Hospital, *acceptance)
	return nil
}

// checkConsent requires that the study is running, and that the hospital has agreed to contribution.
func (state *ledgerState) checkConsent(contribution *auditlog.Contribution) error {
	study := state.getRoundStudy()
	policy := state.Credits.Policy
	consent, hasJoined := state.Credits.Consents[contribution.Hospital]
	switch acceptance := study.Acceptances.Get(contribution.Hospital, policy); {
	case contribution.Study != state.RoundStudy:
		return fmt.Errorf("workstation %q has signed for study %d, expected %d",
			contribution.Workstation, contribution.Study, state.RoundStudy)
	case state.RoundProtocol < firstPolicyProtocol:
		return nil
	case study.IsPaused || study.IsPausedByLead || study.IsEnded:
		return state.qualifyError(fmt.Errorf("study %q is paused or has ended, but credits workstation %q",
			study.getName(), contribution.Workstation), state.mayLackProposal())
	case study.Terms.RoundLimit != 0 && study.ReleaseCount >= study.Terms.RoundLimit:
		return fmt.Errorf("study %q has had its %d rounds, but credits workstation %q",
			study.getName(), study.Terms.RoundLimit, contribution.Workstation)
	case state.RoundStudy != 0 && (!hasJoined || !consent.IncludesWorkstation(contribution.Workstation)):
		return fmt.Errorf("hospital %q has not joined the terms of study %q with workstation %q",
			contribution.Hospital, study.getName(), contribution.Workstation)
	case !acceptance.Policy.Covers(policy):
		// Earlier versions could mistake the policy under which a hospital has joined.
		return state.qualifyError(fmt.Errorf("hospital %q is credited under the policy %+v, but has accepted only %+v",
			contribution.Hospital, policy, acceptance.Policy), !acceptance.IsSigned())
	}
	return state.Credits.addContribution(contribution)
}

func (credits *roundCredits) addContribution(contribution *auditlog.Contribution) error {
	hospital := contribution.Hospital
	credits.CreditCounts[hospital]++
	if len(credits.Cohort) > 0 || credits.Policy.Privacy == membership.PrivacyCohort {
		credits.Weights[contribution.Workstation] = cmp.Or(contribution.Weight, contribution.SampleCount)
	}
	_, isListed := slices.BinarySearch(credits.Cohort, contribution.Workstation)
	if !isListed && len(credits.Cohort) > 0 {
		return fmt.Errorf("workstation %q is credited, but is not in the cohort", contribution.Workstation)
	}
	if credits.Policy.Privacy != membership.PrivacyDifferential {
		return nil
	}
	rosterCount := cmp.Or(credits.RosterCounts[hospital], contribution.HospitalRosterCount)
	credits.RosterCounts[hospital] = rosterCount
	if contribution.HospitalRosterCount != rosterCount || credits.CreditCounts[hospital] > rosterCount {
		return fmt.Errorf("credit %d of hospital %q states %d workstations on the roster, expected at least that "+
			"many, and the same number in each",
			credits.CreditCounts[hospital], hospital, contribution.HospitalRosterCount)
	}
	return nil
}

func mayHaveReleased(result *auditlog.RoundResult) bool {
	return result.Outcome != auditlog.OutcomeAborted || result.AbortReason == auditlog.AbortReasonClosureLost
}

// checkRelease applies the rules of the study and its policy to a round whose aggregate may be known.
func (state *ledgerState) checkRelease(result *auditlog.RoundResult) error {
	if !mayHaveReleased(result) || state.RoundProtocol < firstPolicyProtocol {
		return nil
	}
	study := state.getRoundStudy()
	study.ReleaseCount++
	if result.Outcome == auditlog.OutcomeAborted {
		return nil // The credits of the lost close are not in the log.
	}
	minCount := study.Terms.CollusionLimit + membership.MinSurvivorCount
	switch credits := &state.Credits; {
	case state.RoundStudy != 0 && len(credits.CreditCounts) < minCount:
		return fmt.Errorf("round %d releases the sum of %d hospitals, expected at least %d with collusion_limit=%d",
			result.Round, len(credits.CreditCounts), minCount, study.Terms.CollusionLimit)
	case len(credits.Weights) < len(credits.Cohort):
		return fmt.Errorf("round %d releases the sum of %d of the cohort's %d workstations, expected all",
			result.Round, len(credits.Weights), len(credits.Cohort))
	case credits.Policy.Privacy == membership.PrivacyCohort:
		return state.checkCohort()
	case credits.Policy.Privacy == membership.PrivacyDifferential:
		return state.checkCoverage()
	case study.Terms.Query != nil:
		return state.checkExactQuery()
	}
	return nil
}

// checkCohort requires that each release of a cohort is a sum over the same workstations, with the same weights.
func (state *ledgerState) checkCohort() error {
	study := state.getRoundStudy()
	credits := &state.Credits
	names := slices.Collect(maps.Keys(credits.Weights))
	switch frozen, isFrozen := study.FrozenWeights[credits.Policy.Cohort]; {
	case membership.NewPolicy(membership.PrivacyCohort, membership.FormatCohort(names)) != credits.Policy:
		return fmt.Errorf("round %d releases the sum of other workstations than the cohort %v",
			state.Domain.Round, credits.Policy.Cohort)
	case isFrozen && !maps.Equal(frozen, credits.Weights):
		return fmt.Errorf("round %d has other weights than the cohort's first release", state.Domain.Round)
	}
	study.FrozenWeights[credits.Policy.Cohort] = credits.Weights
	return study.UnverifiedCohort.checkNames(credits.Weights)
}

// checkCoverage requires that the credited workstations outside the colluding hospitals have added the noise for which
// the roster has calibrated them.
func (state *ledgerState) checkCoverage() error {
	credits := &state.Credits
	var creditCounts, rosterCounts []int
	for hospital, count := range credits.CreditCounts {
		creditCounts = append(creditCounts, count)
		rosterCounts = append(rosterCounts, credits.RosterCounts[hospital])
	}
	collusionLimit := cmp.Or(state.getRoundStudy().Terms.CollusionLimit, getFaultLimit(state.RoundHospitals))
	coverage := differential.ComputeCoverage(creditCounts, rosterCounts, collusionLimit)
	if coverage < credits.NoiseCoverage || credits.NoiseCoverage == 0 {
		return fmt.Errorf("round %d has the noise of %v hospitals outside the %d with the most, expected a positive "+
			"noise_coverage of %v", state.Domain.Round, coverage, collusionLimit, credits.NoiseCoverage)
	}
	return nil
}

// checkExactQuery requires that no difference of two exact answers exposes a hospital.
func (state *ledgerState) checkExactQuery() error {
	credits := &state.Credits
	name := state.getRoundStudy().getName()
	if len(credits.Cohort) == 0 {
		return fmt.Errorf("the exact query %q names no workstations", name)
	}
	isOfCreditedHospital := func(workstation string) bool {
		return credits.CreditCounts[state.Workstations[workstation].Hospital] > 0
	}
	for _, other := range state.listStudies() {
		query := other.Terms.Query
		if query != nil && other.ReleaseCount > 0 && !other.Settings.IsDifferential() &&
			slices.ContainsFunc(query.Workstations, isOfCreditedHospital) &&
			!slices.Equal(slices.Sorted(slices.Values(query.Workstations)), credits.Cohort) {
			return fmt.Errorf("the exact queries %q and %q overlap, expected identical cohorts or disjoint hospitals",
				other.getName(), name)
		}
	}
	return nil
}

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

// roundCredits describes the contributions to the current round, as far as the privacy policy needs them.
type roundCredits struct {
	Policy membership.Policy
	// Cohort holds the sorted names of the policy's cohort, and Weights their weights.
	Cohort  []string
	Weights map[string]uint32
	// CreditCounts is indexed by hospital. So is RosterCounts, which needs differential privacy.
	CreditCounts, RosterCounts map[string]int
	// NoiseCoverage is that of the roster.
	NoiseCoverage differential.Decimal
}

func newRoundCredits(settings *membership.Settings) roundCredits {
	return roundCredits{
		Policy: settings.GetPolicy(), Cohort: membership.ParseCohort(settings.Cohort), Weights: map[string]uint32{},
		CreditCounts: map[string]int{}, RosterCounts: map[string]int{},
	}
}

// checkConsent requires that the study's policy covers contribution, and that its hospital has accepted that policy.
func (state *ledgerState) checkConsent(contribution *auditlog.Contribution) error {
	study := state.getRoundStudy()
	credits := &state.Credits
	hospital := contribution.Hospital
	if state.RoundProtocol < firstPolicyProtocol {
		return nil
	}
	if accepted := study.Acceptances.Get(hospital, credits.Policy).Policy; !accepted.Covers(credits.Policy) {
		return fmt.Errorf("hospital %q is credited under the policy %+v, but has accepted only %+v",
			hospital, credits.Policy, accepted)
	}
	credits.CreditCounts[hospital]++
	if credits.Policy.Privacy == membership.PrivacyCohort {
		if _, isListed := slices.BinarySearch(credits.Cohort, contribution.Workstation); !isListed {
			return fmt.Errorf("workstation %q is credited, but is not in the cohort", contribution.Workstation)
		}
		credits.Weights[contribution.Workstation] = cmp.Or(contribution.Weight, contribution.SampleCount)
	}
	return nil
}

// checkRelease applies the rules of the privacy policy to a round whose aggregate may be known.
func (state *ledgerState) checkRelease(result *auditlog.RoundResult) error {
	if result.Outcome == auditlog.OutcomeAborted || state.RoundProtocol < firstPolicyProtocol {
		return nil
	}
	if state.Credits.Policy.Privacy == membership.PrivacyCohort {
		return state.checkCohort()
	}
	return nil
}

// checkCohort requires that each release of a cohort is a sum over all its workstations, with the same weights.
func (state *ledgerState) checkCohort() error {
	study := state.getRoundStudy()
	credits := &state.Credits
	frozen, isFrozen := study.FrozenWeights[credits.Policy.Cohort]
	switch {
	case len(credits.Weights) != len(credits.Cohort):
		return fmt.Errorf("round %d releases the sum of %d of the cohort's %d workstations, expected all",
			state.Domain.Round, len(credits.Weights), len(credits.Cohort))
	case isFrozen && !maps.Equal(frozen, credits.Weights):
		return fmt.Errorf("round %d has other weights than the cohort's first release", state.Domain.Round)
	}
	study.FrozenWeights[credits.Policy.Cohort] = credits.Weights
	return nil
}

package submission

// A quorum that returns to backups forgets its releases without noise, and would admit a second one that can be
// subtracted. The Accountant therefore keeps what the workstation's own releases have fixed.

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// releases is a part of Accounting.State.
type releases struct {
	// QueryCohort is the digest of the cohort of the exact queries.
	QueryCohort wire.Digest `json:"query_cohort,omitzero"`
	// CohortWeights holds the workstation's weight, by the result of getCohortKey.
	CohortWeights map[string]uint64 `json:"cohort_weights,omitempty"`
}

// getQueryCohort returns zero unless opening is that of an exact query.
func (opening *Opening) getQueryCohort() wire.Digest {
	if opening.Terms == nil || opening.Terms.Query == nil || opening.Settings.IsDifferential() {
		return wire.Digest{}
	}
	names := membership.FormatCohort(opening.Terms.Query.Workstations)
	return membership.NewPolicy(membership.PrivacyCohort, names).Cohort
}

// getCohortKey returns "" unless opening has membership.PrivacyCohort.
func (opening *Opening) getCohortKey() string {
	if opening.Settings.Privacy != membership.PrivacyCohort {
		return ""
	}
	return fmt.Sprintf("%s/%v", opening.getStudyName(), opening.Settings.GetPolicy().Cohort)
}

func (known *releases) checkQueryCohort(opening *Opening) error {
	cohort := opening.getQueryCohort()
	if cohort == (wire.Digest{}) || known.QueryCohort == (wire.Digest{}) || cohort == known.QueryCohort {
		return nil
	}
	return fmt.Errorf("the exact query %q has another cohort than one that this workstation has answered and the "+
		"ledger has lost, and their difference could expose a hospital; use that cohort or privacy=differential",
		opening.getStudyName())
}

// CheckWeight returns why the workstation must not contribute to the round of opening with weight, or nil.
func (accountant *Accountant) CheckWeight(opening *Opening, weight uint64) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	if released, isFound := accountant.state.CohortWeights[opening.getCohortKey()]; isFound && released != weight {
		return fmt.Errorf("the weight is %d, expected %d as in a release of this cohort that the ledger has lost; "+
			"restore the sample counts of that round, or propose another cohort", weight, released)
	}
	return nil
}

// RecordRelease follows a result that is not aborted, of the round of opening, for which an update had weight.
func (accountant *Accountant) RecordRelease(opening *Opening, weight uint64) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	known := &accountant.state.releases
	switch cohort, key := opening.getQueryCohort(), opening.getCohortKey(); {
	case opening.Settings.IsDifferential():
		own := accountant.state.Studies[opening.getStudyName()]
		own.ReleasedRho = max(own.ReleasedRho, opening.SpentRho+opening.Settings.RoundRho)
		accountant.state.Studies[opening.getStudyName()] = own
	case cohort != wire.Digest{} && cohort != known.QueryCohort:
		known.QueryCohort = cohort
	case key != "" && known.CohortWeights[key] != weight:
		if known.CohortWeights == nil {
			known.CohortWeights = map[string]uint64{}
		}
		known.CohortWeights[key] = weight
	default:
		return nil
	}
	return accountant.saveLocked()
}

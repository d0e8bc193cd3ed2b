package audit

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
)

// accountant recomputes the budget of differential privacy from the outcomes of the rounds.
type accountant struct {
	// Terms are those of the latest round, with a zero SpentRho. They are zero without differential privacy.
	Terms differential.Budget
	// Unit is that of SpentRho, also under a later policy.
	Unit     differential.Unit
	SpentRho differential.Decimal
	// HasDecision is set from an applied proposal until the next round opens.
	HasDecision bool
}

// getTerms returns accountant.Terms for budget, which may be nil.
func getTerms(budget *differential.Budget) (terms differential.Budget) {
	if budget != nil {
		terms = *budget
		terms.SpentRho = 0
	}
	return terms
}

func (accountant *accountant) openRound(opening *auditlog.RoundOpen) error {
	terms := getTerms(opening.Budget)
	if terms != accountant.Terms && !accountant.HasDecision {
		return fmt.Errorf("round %d has the privacy terms %+v without a vote, expected %+v",
			opening.Round, terms, accountant.Terms)
	}
	accountant.Terms = terms
	accountant.HasDecision = false
	if opening.Budget == nil {
		return nil
	}
	accountant.Unit = cmp.Or(accountant.Unit, terms.Unit)
	if terms.RoundRho == 0 || terms.Unit != accountant.Unit || opening.Budget.SpentRho != accountant.SpentRho {
		return fmt.Errorf("round %d opens with the privacy budget %+v, expected a positive round_rho, "+
			"privacy_unit=%s and spent_rho=%v", opening.Round, *opening.Budget, accountant.Unit, accountant.SpentRho)
	}
	return nil
}

// endRound charges each round that is not aborted. An aborted one pays if the ledger says that it may have released.
func (accountant *accountant) endRound(result *auditlog.RoundResult) error {
	terms := accountant.Terms
	if getTerms(result.Budget) != terms {
		return fmt.Errorf("round %d ends with the privacy terms %+v, expected %+v",
			result.Round, getTerms(result.Budget), terms)
	}
	if result.Budget == nil {
		return nil
	}
	if result.Outcome == auditlog.OutcomeAborted && result.Budget.SpentRho == accountant.SpentRho {
		return nil
	}
	accountant.SpentRho += terms.RoundRho
	switch {
	case accountant.SpentRho > terms.MaxRho:
		return fmt.Errorf("round %d is a release beyond the privacy budget: spent_rho=%v, expected at most max_rho=%v",
			result.Round, accountant.SpentRho, terms.MaxRho)
	case result.Budget.SpentRho != accountant.SpentRho:
		return fmt.Errorf("round %d ends with spent_rho=%v, expected %v",
			result.Round, result.Budget.SpentRho, accountant.SpentRho)
	}
	return nil
}

// PrivacyReport states the differential privacy of all releases with noise together.
type PrivacyReport struct {
	// Unit is "patient" or "workstation".
	Unit     string  `json:"privacy_unit"`
	SpentRho float64 `json:"spent_rho"`
	// Epsilon is rounded up, and holds at Delta, which is the ledger's latest setting.
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
	// UncoveredReleaseCount counts the published and failed rounds under other policies, which Epsilon excludes.
	UncoveredReleaseCount int64 `json:"uncovered_releases"`
}

// newReport returns nil if no round had differential privacy.
func (accountant *accountant) newReport(delta float64, uncoveredReleaseCount int64) *PrivacyReport {
	if accountant.Unit == "" {
		return nil
	}
	if !(delta >= differential.MinDelta && delta <= differential.MaxDelta) {
		delta = differential.DefaultDelta
	}
	return &PrivacyReport{
		Unit: string(accountant.Unit), SpentRho: accountant.SpentRho.GetValue(), Delta: delta,
		Epsilon:               differential.FormatEpsilon(accountant.SpentRho, delta),
		UncoveredReleaseCount: uncoveredReleaseCount,
	}
}

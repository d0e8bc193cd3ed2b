package audit

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
)

// accountant recomputes the budget of differential privacy from the outcomes of the rounds.
type accountant struct {
	// Delta is that of the latest round with differential privacy.
	Delta    float64
	SpentRho differential.Decimal
	// UncoveredReleaseCount is that of PrivacyReport.
	UncoveredReleaseCount int64
}

// checkBudget requires that stated, which may be nil, has the terms of the genesis file and the applied proposals.
func (study *studyState) checkBudget(round uint64, stated *differential.Budget, verb string) error {
	expected := study.Settings.GetBudget(study.Accountant.SpentRho)
	switch {
	case stated == nil && expected == nil:
		return nil
	case stated == nil || expected == nil || *stated != *study.Settings.GetBudget(stated.SpentRho):
		return fmt.Errorf("round %d %s with the privacy terms %+v without a vote for them, expected %+v",
			round, verb, stated, expected)
	case stated.SpentRho != expected.SpentRho || stated.RoundRho == 0:
		return fmt.Errorf("round %d %s with spent_rho=%v, expected %v and a positive round_rho",
			round, verb, stated.SpentRho, expected.SpentRho)
	}
	return nil
}

// chargeRound charges each round that is not aborted. An aborted one pays if the ledger says that it may have released.
func (study *studyState) chargeRound(result *auditlog.RoundResult) error {
	accountant := &study.Accountant
	settings := &study.Settings
	isAborted := result.Outcome == auditlog.OutcomeAborted
	if settings.IsDifferential() {
		accountant.Delta = settings.GetDelta()
	} else if mayHaveReleased(result) {
		accountant.UncoveredReleaseCount++
	}
	accountant.SpentRho += result.LostRho
	if result.Budget != nil && (!isAborted || result.Budget.SpentRho != accountant.SpentRho) {
		accountant.SpentRho += settings.RoundRho
		if settings.IsDifferential() && accountant.SpentRho > settings.MaxRho {
			return fmt.Errorf("round %d is a release beyond the privacy budget: spent_rho=%v, expected at most "+
				"max_rho=%v", result.Round, accountant.SpentRho, settings.MaxRho)
		}
	}
	return study.checkBudget(result.Round, result.Budget, "ends")
}

// checkLostRho admits a charge for lost releases only in a round with noise that ends before its roster.
func (state *ledgerState) checkLostRho(result *auditlog.RoundResult) error {
	if result.LostRho != 0 && (result.LostRho > differential.MaxRho || result.Budget == nil ||
		result.Outcome != auditlog.OutcomeAborted || state.RosterCount > 0) {
		return fmt.Errorf("round %d has lost_rho=%v, expected at most %v, and only with privacy=differential and "+
			"without a roster", result.Round, result.LostRho, differential.MaxRho)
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
	// UncoveredReleaseCount counts the releases under other policies, which Epsilon excludes.
	UncoveredReleaseCount int64 `json:"uncovered_releases"`
}

// newPrivacyReport returns nil if no round had differential privacy.
func (study *studyState) newPrivacyReport() *PrivacyReport {
	accountant := &study.Accountant
	if study.Settings.PrivacyUnit == "" {
		return nil
	}
	delta := cmp.Or(study.Settings.Delta, accountant.Delta)
	if !(delta >= differential.MinDelta && delta <= differential.MaxDelta) {
		delta = differential.DefaultDelta
	}
	return &PrivacyReport{
		Unit: string(study.Settings.PrivacyUnit), SpentRho: accountant.SpentRho.GetValue(), Delta: delta,
		Epsilon:               differential.FormatEpsilon(accountant.SpentRho, delta),
		UncoveredReleaseCount: accountant.UncoveredReleaseCount,
	}
}

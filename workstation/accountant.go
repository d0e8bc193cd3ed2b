package workstation

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Accounting configures the workstation's own accountant for the policy "differential". It charges each masked update
// and never refunds one, because a release that the ledger has lost can look like an abort.
type Accounting struct {
	// Save durably stores the accountant's state. Without it, the client takes no part under that policy.
	Save func(state []byte) error
	// State is the latest argument of Save in an earlier process.
	State []byte
	// Unit, unless it is empty, is the only privacy_unit under which the client takes part.
	Unit string
	// MaxEpsilon, unless it is 0, limits the budget below the ledger's max_rho, at Delta or else at 1e-5.
	MaxEpsilon, Delta float64
}

// account is the format of Accounting.State.
type account struct {
	Unit     differential.Unit    `json:"privacy_unit"`
	SpentRho differential.Decimal `json:"spent_rho"`
}

type accountant struct {
	save   func([]byte) error
	maxRho differential.Decimal
	// hasLimit reports Accounting.MaxEpsilon, which no policy without noise meets.
	hasLimit bool

	mutex sync.Mutex
	account
}

func newAccountant(config Accounting) (*accountant, error) {
	result := &accountant{save: config.Save, maxRho: differential.MaxRho}
	if config.State != nil {
		hasChecksum, err := wire.VerifyChecksum(config.State)
		if err != nil || !hasChecksum || json.Unmarshal(config.State, &result.account) != nil {
			return nil, errors.New("the record of the spent privacy budget (an agent's privacy-budget.json) is " +
				"damaged; without it, the workstation counts only what the ledger states")
		}
	}
	if unit := differential.Unit(config.Unit); unit != "" {
		if result.Unit != "" && result.Unit != unit {
			return nil, fmt.Errorf("privacy_unit is %q, but the budget was spent for each %s", unit, result.Unit)
		}
		if err := unit.Validate(); err != nil {
			return nil, err
		}
		result.Unit = unit
	}
	delta := cmp.Or(config.Delta, differential.DefaultDelta)
	if !(config.MaxEpsilon >= 0 && delta >= differential.MinDelta && delta <= differential.MaxDelta) {
		return nil, fmt.Errorf("max_epsilon is %g and delta is %g, expected at least 0, and %g to %g",
			config.MaxEpsilon, delta, differential.MinDelta, differential.MaxDelta)
	}
	if config.MaxEpsilon > 0 {
		result.maxRho = differential.FindRho(config.MaxEpsilon, delta)
		result.hasLimit = true
	}
	return result, nil
}

// getBudgetLocked returns nil without differential privacy. The certified sum replaces a record that was lost.
func (accountant *accountant) getBudgetLocked(opening *submission.Opening) *differential.Budget {
	budget := opening.Settings.GetBudget(max(accountant.SpentRho, opening.SpentRho))
	if budget != nil {
		budget.MaxRho = min(budget.MaxRho, accountant.maxRho)
	}
	return budget
}

// checkRound returns why the workstation must not contribute to the round of opening, or nil.
func (accountant *accountant) checkRound(opening *submission.Opening) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	return accountant.checkRoundLocked(opening)
}

func (accountant *accountant) checkRoundLocked(opening *submission.Opening) error {
	switch budget := accountant.getBudgetLocked(opening); {
	case budget == nil && accountant.hasLimit:
		return fmt.Errorf("the ledger has privacy=%s, but this workstation sets max_epsilon",
			opening.Settings.GetPrivacy())
	case budget == nil:
		return nil
	case accountant.save == nil:
		return errors.New("the ledger has privacy=differential, which needs Config.Accounting.Save")
	case accountant.Unit != "" && accountant.Unit != budget.Unit:
		return fmt.Errorf("the ledger has privacy_unit=%s, but this workstation's budget is for each %s",
			budget.Unit, accountant.Unit)
	case budget.CountRemainingRounds() == 0:
		return fmt.Errorf("this workstation's privacy budget, which also pays for uploads to aborted rounds, has no "+
			"room for another round: %s", budget.Describe(opening.Settings.GetDelta()))
	}
	return nil
}

// chargeRound must succeed before any part of an update leaves the process.
func (accountant *accountant) chargeRound(opening *submission.Opening) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	budget := accountant.getBudgetLocked(opening)
	if err := accountant.checkRoundLocked(opening); err != nil || budget == nil {
		return err
	}
	accountant.account = account{budget.Unit, budget.SpentRho + budget.RoundRho}
	if err := accountant.save(wire.AddChecksum(canonical.EncodeJSON(accountant.account))); err != nil {
		return fmt.Errorf("save the spent privacy budget: %w", err)
	}
	return nil
}

// PrivacyBudget is the state of the workstation's own accountant.
type PrivacyBudget struct {
	// Unit is "patient" or "workstation", and ClipNorm bounds the L2 norm of its contribution.
	Unit     string  `json:"privacy_unit"`
	ClipNorm float64 `json:"clip_norm"`
	// Both epsilons are rounded up, and hold at Delta.
	SpentEpsilon        float64 `json:"spent_epsilon"`
	MaxEpsilon          float64 `json:"max_epsilon"`
	Delta               float64 `json:"delta"`
	RemainingRoundCount uint64  `json:"remaining_rounds"`
}

// GetPrivacyBudget returns nil unless the round has the policy "differential". It includes the round after Mask.
func (round *Round) GetPrivacyBudget() *PrivacyBudget {
	accountant := round.client.privacy.accountant
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	budget := accountant.getBudgetLocked(round.opening)
	if budget == nil {
		return nil
	}
	delta := round.opening.Settings.GetDelta()
	return &PrivacyBudget{
		Unit: string(budget.Unit), ClipNorm: round.opening.Settings.ClipNorm, Delta: delta,
		SpentEpsilon:        differential.FormatEpsilon(budget.SpentRho, delta),
		MaxEpsilon:          differential.FormatEpsilon(budget.MaxRho, delta),
		RemainingRoundCount: budget.CountRemainingRounds(),
	}
}

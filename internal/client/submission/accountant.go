package submission

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Accounting has the fields of the public workstation.Accounting, which describes them.
type Accounting struct {
	Save              func(state []byte) error
	State             []byte
	Unit              string
	MaxEpsilon, Delta float64
}

// account is the format of Accounting.State.
type account struct {
	Unit     differential.Unit    `json:"privacy_unit"`
	SpentRho differential.Decimal `json:"spent_rho"`
}

// Accountant is a workstation's own record of the spent privacy budget. It is safe for concurrent use.
type Accountant struct {
	save   func([]byte) error
	maxRho differential.Decimal
	// hasLimit reports Accounting.MaxEpsilon, which no policy without noise meets.
	hasLimit bool

	mutex sync.Mutex
	account
}

// NewAccountant continues from config.State.
func NewAccountant(config Accounting) (*Accountant, error) {
	result := &Accountant{save: config.Save, maxRho: differential.MaxRho}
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

// GetBudget returns nil without differential privacy. The certified sum replaces a record that was lost.
func (accountant *Accountant) GetBudget(opening *Opening) *differential.Budget {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	return accountant.getBudgetLocked(opening)
}

func (accountant *Accountant) getBudgetLocked(opening *Opening) *differential.Budget {
	budget := opening.Settings.GetBudget(max(accountant.SpentRho, opening.SpentRho))
	if budget != nil {
		budget.MaxRho = min(budget.MaxRho, accountant.maxRho)
	}
	return budget
}

// CheckRound returns why the workstation must not contribute to the round of opening, or nil.
func (accountant *Accountant) CheckRound(opening *Opening) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	return accountant.checkRoundLocked(opening)
}

func (accountant *Accountant) checkRoundLocked(opening *Opening) error {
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

// ChargeRound must succeed before any part of an update leaves the process.
func (accountant *Accountant) ChargeRound(opening *Opening) error {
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

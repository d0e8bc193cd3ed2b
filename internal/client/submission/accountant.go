package submission

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/wire"
)

// Accounting has the fields of the public workstation.Accounting, which describes them.
type Accounting struct {
	Save              func(state []byte) error
	State             []byte
	Unit              string
	MaxEpsilon, Delta float64
}

// account is what one study has cost.
type account struct {
	// Budget and Delta are those after the last charge. An earlier release has stored only Unit and SpentRho.
	differential.Budget
	Delta float64 `json:"delta,omitempty"`
	// ReleasedRho is that of protocol.BudgetReport.
	ReleasedRho differential.Decimal `json:"released_rho,omitzero"`
}

// accountantState is the format of Accounting.State.
type accountantState struct {
	Studies map[string]account `json:"studies"`
	// Charges exceeds the sum over Studies if the ledger has stated charges that this state had lost.
	differential.Charges
	// EarlierPatientRho is the part of PatientRho from protocol 5, for which the ledger has no unit.
	EarlierPatientRho differential.Decimal `json:"earlier_patient_rho,omitzero"`
	releases
}

func (spent account) getCharges() differential.Charges {
	return differential.NewCharges(spent.Unit, spent.SpentRho)
}

func (state *accountantState) sumStudies() (sum differential.Charges) {
	for _, spent := range state.Studies {
		sum = sum.Add(spent.getCharges())
	}
	return sum
}

// Total bounds what all studies with differential privacy together reveal about one Unit.
type Total struct {
	Unit differential.Unit
	Rho  differential.Decimal
}

// newTotal states charges for a workstation only if all of them are known to be for that unit. The ledger has no unit
// for those of protocol 5.
func (state *accountantState) newTotal(charges differential.Charges) Total {
	unit := differential.Patient
	if charges.PatientRho == 0 && state.Charges == state.sumStudies() {
		unit = differential.Workstation
	}
	return Total{unit, charges.GetRho(unit)}
}

// Accountant limits a workstation's privacy budget over all its studies. It is safe for concurrent use.
type Accountant struct {
	save func([]byte) error
	unit differential.Unit
	// maxRho limits the total if hasLimit is set. No policy without noise meets a limit.
	maxRho   differential.Decimal
	hasLimit bool

	mutex sync.Mutex
	state accountantState
}

// NewAccountant continues from config.State.
func NewAccountant(config Accounting) (*Accountant, error) {
	result := &Accountant{save: config.Save, unit: differential.Unit(config.Unit)}
	if config.State == nil {
		result.state.Studies = map[string]account{}
	} else if hasChecksum, err := wire.VerifyChecksum(config.State); err != nil || !hasChecksum ||
		json.Unmarshal(config.State, &result.state) != nil || result.state.Studies == nil {
		return nil, errors.New("the record of the spent privacy budget (an agent's privacy-budget.json) is " +
			"damaged; without it, the workstation counts only what the ledger states")
	}
	if state := &result.state; state.PatientRho == 0 { // That of an earlier release has none.
		state.PatientRho = state.sumStudies().PatientRho
		state.EarlierPatientRho = state.PatientRho
	}
	if result.unit != "" {
		if err := result.unit.Validate(); err != nil {
			return nil, err
		}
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

// HasLimit reports whether Accounting.MaxEpsilon is set.
func (accountant *Accountant) HasLimit() bool { return accountant.hasLimit }

// GetBudget returns the budget of the opening's study, or nil without differential privacy, and what all studies have
// cost. The certified sum replaces a record that was lost.
func (accountant *Accountant) GetBudget(opening *Opening) (*differential.Budget, Total) {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	budget, charges := accountant.getBudgetLocked(opening)
	return budget, accountant.state.newTotal(charges)
}

// GetSpent returns the budget and the delta of the study with name at its last charge, or zero, and what all studies
// have cost. A state of protocol 5 has only Unit and SpentRho.
func (accountant *Accountant) GetSpent(name string) (budget differential.Budget, delta float64, total Total) {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	spent := accountant.state.Studies[name]
	return spent.Budget, spent.Delta, accountant.state.newTotal(accountant.state.Charges)
}

func (accountant *Accountant) getBudgetLocked(
	opening *Opening,
) (budget *differential.Budget, charges differential.Charges) {
	own := accountant.state.Studies[opening.getStudyName()]
	budget = opening.Settings.GetBudget(max(own.SpentRho, opening.SpentRho))
	if budget == nil {
		return nil, accountant.state.Charges
	}
	others := accountant.state.Subtract(own.getCharges())
	if accountant.hasLimit {
		budget.MaxRho = min(budget.MaxRho, accountant.maxRho-min(others.GetRho(budget.Unit), accountant.maxRho))
	}
	return budget, others.Add(differential.NewCharges(budget.Unit, budget.SpentRho))
}

// findOtherUnit returns a unit whose budget a round of study with unit would mix with its own, or "".
func (accountant *Accountant) findOtherUnit(study string, unit differential.Unit) differential.Unit {
	for name, spent := range accountant.state.Studies {
		if spent.Unit != unit && (name == study || accountant.hasLimit) {
			return spent.Unit
		}
	}
	if accountant.hasLimit && unit == differential.Workstation && accountant.state.PatientRho > 0 {
		return differential.Patient
	}
	if accountant.unit != unit {
		return accountant.unit
	}
	return ""
}

// CheckRound returns why the workstation must not contribute to the round of opening, or nil.
func (accountant *Accountant) CheckRound(opening *Opening) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	return accountant.checkRoundLocked(opening)
}

func (accountant *Accountant) checkRoundLocked(opening *Opening) error {
	budget, _ := accountant.getBudgetLocked(opening)
	switch otherUnit := accountant.findOtherUnit(opening.getStudyName(), opening.Settings.PrivacyUnit); {
	case budget == nil && accountant.hasLimit:
		return fmt.Errorf("the ledger has privacy=%s, but this workstation sets max_epsilon",
			opening.Settings.GetPrivacy())
	case budget == nil:
		return accountant.state.checkQueryCohort(opening)
	case accountant.save == nil:
		return errors.New("the ledger has privacy=differential, which needs a Config.Accountant with Save")
	case otherUnit != "":
		return fmt.Errorf("the ledger has privacy_unit=%s, but this workstation's budget is for each %s",
			budget.Unit, otherUnit)
	case budget.CountRemainingRounds() == 0:
		return fmt.Errorf("%w: %s", ErrNoBudget, budget.Describe(opening.Settings.GetDelta()))
	}
	return nil
}

// AdoptTotal takes what all studies have cost the workstation according to the roster of the opening's round. That
// covers the charges of a lost disk, and those of a copy of the key in another directory.
func (accountant *Accountant) AdoptTotal(opening *Opening, certified differential.Charges) {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	earlierRho := min(accountant.state.EarlierPatientRho, certified.TotalRho-certified.PatientRho)
	accountant.state.EarlierPatientRho = earlierRho
	certified.PatientRho += earlierRho
	_, known := accountant.getBudgetLocked(opening)
	accountant.state.Charges = accountant.state.Add(known.Merge(certified).Subtract(known))
}

// ChargeRound must succeed before any part of an update leaves the process.
func (accountant *Accountant) ChargeRound(opening *Opening) error {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	budget, charges := accountant.getBudgetLocked(opening)
	if err := accountant.checkRoundLocked(opening); err != nil || budget == nil {
		return err
	}
	previous := accountant.state
	accountant.state.Studies = maps.Clone(previous.Studies)
	accountant.state.Charges = charges.Add(differential.NewCharges(budget.Unit, budget.RoundRho))
	budget.SpentRho += budget.RoundRho
	name := opening.getStudyName()
	releasedRho := max(accountant.state.Studies[name].ReleasedRho, opening.SpentRho)
	accountant.state.Studies[name] = account{*budget, opening.Settings.GetDelta(), releasedRho}
	err := accountant.saveLocked()
	if err != nil {
		accountant.state = previous // No update leaves the process.
	}
	return err
}

func (accountant *Accountant) saveLocked() error {
	if accountant.save == nil {
		return nil // No round with noise is admitted then.
	}
	state, _ := json.Marshal(accountant.state) // Its only float is a valid delta.
	if err := accountant.save(wire.AddChecksum(state)); err != nil {
		return fmt.Errorf("save the spent privacy budget: %w", err)
	}
	return nil
}

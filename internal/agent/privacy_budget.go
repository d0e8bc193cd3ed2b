package agent

import (
	"errors"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

func (directory Directory) getAccountantPath() string {
	return directory.joinPath("privacy-budget.json")
}

// readAccountantState returns nil if nothing has been charged.
func (directory Directory) readAccountantState() ([]byte, error) {
	state, err := os.ReadFile(directory.getAccountantPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

// RefreshBudget returns recorded, the budget in a record of study, with all that the accountant has charged since. An
// agent that is killed during an upload has charged a round that no record states.
func (directory Directory) RefreshBudget(
	study string, recorded workstation.PrivacyBudget,
) (workstation.PrivacyBudget, error) {
	state, err := directory.readAccountantState()
	if err != nil {
		return recorded, err
	}
	accountant, err := submission.NewAccountant(submission.Accounting{State: state})
	if err != nil {
		return recorded, err
	}
	spentRho, total := accountant.GetSpent(study)
	recorded.SpentEpsilon = max(recorded.SpentEpsilon, differential.FormatEpsilon(spentRho, recorded.Delta))
	if epsilon := differential.FormatEpsilon(total.Rho, recorded.Delta); epsilon >= recorded.TotalEpsilon {
		recorded.TotalEpsilon = epsilon
		recorded.TotalUnit = string(total.Unit)
	}
	return recorded, nil
}

// loadAccountant keeps the budget apart from trust.json, which the agent drops if it is damaged.
func (directory Directory) loadAccountant(configuration Config) (*workstation.Accountant, error) {
	state, err := directory.readAccountantState()
	if err != nil {
		return nil, err
	}
	path := directory.getAccountantPath()
	return workstation.NewAccountant(workstation.Accounting{
		Unit: configuration.PrivacyUnit, MaxEpsilon: configuration.MaxEpsilon, Delta: configuration.Delta,
		State: state, Save: func(state []byte) error { return durable.ReplaceFile(path, state, 0o600) },
	})
}

// recordBudget follows the charge for an update.
func (work *participation) recordBudget() {
	budget := work.round.GetPrivacyBudget()
	work.record.PrivacyBudget = budget
	if budget != nil {
		work.logger.Info("privacy budget", "round", work.record.Round, "spent_epsilon", budget.SpentEpsilon,
			"max_epsilon", budget.MaxEpsilon, "delta", budget.Delta, "remaining_rounds", budget.RemainingRoundCount)
	}
}

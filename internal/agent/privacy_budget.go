package agent

import (
	"errors"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

// loadAccountant keeps the budget apart from trust.json, which the agent drops if it is damaged.
func (directory Directory) loadAccountant(configuration Config) (*workstation.Accountant, error) {
	path := directory.joinPath("privacy-budget.json")
	state, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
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

package agent

import (
	"errors"
	"io/fs"
	"os"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/workstation"
)

// loadAccounting keeps the budget apart from trust.json, which the agent drops if it is damaged.
func (options Options) loadAccounting(configuration Config) (workstation.Accounting, error) {
	path := options.Directory.joinPath("privacy-budget.json")
	accounting := workstation.Accounting{
		Unit: configuration.PrivacyUnit, MaxEpsilon: configuration.MaxEpsilon, Delta: configuration.Delta,
		Save: func(state []byte) error { return durable.ReplaceFile(path, state, 0o600) },
	}
	var err error
	accounting.State, err = os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return accounting, nil
	}
	return accounting, err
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

package agent

import (
	"cmp"
	"encoding/json"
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

// RefreshBudget returns the budget of study with all that the accountant has charged, or nil if it has none. recorded
// is that of the latest record, or nil. An agent that is killed during an upload has charged a round that none states.
func (directory Directory) RefreshBudget(
	study string, recorded *workstation.PrivacyBudget,
) (*workstation.PrivacyBudget, error) {
	state, err := directory.readAccountantState()
	if err != nil {
		return nil, err
	}
	accountant, err := submission.NewAccountant(submission.Accounting{State: state})
	if err != nil {
		return nil, err
	}
	spent, delta, total := accountant.GetSpent(study)
	if spent.SpentRho == 0 {
		return recorded, nil
	}
	budget := *cmp.Or(recorded, &workstation.PrivacyBudget{Delta: differential.DefaultDelta})
	if delta != 0 {
		budget.Delta = delta
		budget.MaxEpsilon = differential.FormatEpsilon(spent.MaxRho, delta)
		budget.RemainingRoundCount = spent.CountRemainingRounds()
	}
	budget.Unit = string(spent.Unit)
	budget.SpentEpsilon = differential.FormatEpsilon(spent.SpentRho, budget.Delta)
	budget.TotalEpsilon = differential.FormatEpsilon(total.Rho, budget.Delta)
	budget.TotalUnit = string(total.Unit)
	switch {
	case recorded == nil && delta == 0:
		budget.MaxEpsilon = budget.SpentEpsilon // Nothing states the limit.
	case recorded != nil && recorded.Delta == budget.Delta && recorded.SpentEpsilon > budget.SpentEpsilon:
		return recorded, nil // The file is from a backup.
	}
	latest := directory.GetStudyDirectory(study).loadTaskBudget()
	if latest.Delta == budget.Delta && latest.SpentEpsilon >= budget.SpentEpsilon {
		budget.MaxEpsilon, budget.RemainingRoundCount = latest.MaxEpsilon, latest.RemainingRoundCount
		budget.StudyRoundCount = latest.StudyRoundCount
	}
	return &budget, nil
}

// FindTaskBudget returns the budget at the study's latest task, or nil if it has no noise or has ended.
func (directory Directory) FindTaskBudget() *workstation.PrivacyBudget {
	budget := directory.loadTaskBudget()
	if state, _ := directory.LoadStudyState(); state == stateEnded || budget.Unit == "" {
		return nil
	}
	return &budget
}

func (directory Directory) getTaskBudgetPath() string { return directory.joinPath("task-budget.json") }

// loadTaskBudget returns the budget of the study's latest task, or zero if the file is absent or damaged.
func (directory Directory) loadTaskBudget() (budget workstation.PrivacyBudget) {
	content, err := os.ReadFile(directory.getTaskBudgetPath())
	if err != nil || json.Unmarshal(content, &budget) != nil {
		return workstation.PrivacyBudget{}
	}
	return budget
}

// saveTaskBudget lets RefreshBudget state a limit that a vote or a quorum's restore has changed since the last charge.
func (agent *agent) saveTaskBudget(source *workstation.Task) {
	budget := source.GetPrivacyBudget()
	if budget == nil {
		budget = &workstation.PrivacyBudget{} // A vote may have ended the policy.
	}
	if *budget == agent.Directory.loadTaskBudget() {
		return
	}
	content, err := json.Marshal(budget)
	if err == nil {
		err = durable.ReplaceFile(agent.Directory.getTaskBudgetPath(), content, 0o600)
	}
	if err != nil {
		agent.logger.Warn("cannot record the study's budget", "error", err)
	}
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

// reportSpentBudget follows the refusal of a round. The next round repeats a report that fails.
func (work *participation) reportSpentBudget() {
	if err := work.round.ReportSpentBudget(work.roundContext); err != nil {
		work.logger.Debug("the spent privacy budget is not reported", "round", work.record.Round, "error", err)
	}
}

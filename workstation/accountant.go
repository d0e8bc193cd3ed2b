package workstation

import (
	"context"
	"errors"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
)

// Accountant limits a workstation's budget over all studies with the policy "differential". It charges each masked
// update and never refunds one, because a release that the ledger has lost can look like an abort. It also keeps the
// cohort of the exact queries and the weight in each cohort, once Client.WaitForResult has returned their release.
type Accountant struct{ accounts *submission.Accountant }

// NewAccountant returns the Config.Accountant that all clients of one workstation must share.
func NewAccountant(config Accounting) (*Accountant, error) {
	accounts, err := submission.NewAccountant(submission.Accounting(config))
	if err != nil {
		return nil, err
	}
	return &Accountant{accounts}, nil
}

// Accounting configures an Accountant.
type Accounting struct {
	// Save durably stores the accountant's state. Without it, the client takes no part under that policy.
	Save func(state []byte) error
	// State is the latest argument of Save in an earlier process.
	State []byte
	// Unit, unless it is empty, is the only privacy_unit under which the client takes part.
	Unit string
	// MaxEpsilon, unless it is 0, limits the sum over all studies, at Delta or else at 1e-5.
	MaxEpsilon, Delta float64
}

// PrivacyBudget is the state of the workstation's own accountant.
type PrivacyBudget struct {
	// Unit is "patient" or "workstation", and ClipNorm bounds the L2 norm of its contribution.
	Unit     string  `json:"privacy_unit"`
	ClipNorm float64 `json:"clip_norm"`
	// The epsilons are rounded up, and hold at Delta. TotalEpsilon is that of all studies for one TotalUnit, which is
	// "patient" unless all of them protect workstations. The others are those of this study.
	TotalEpsilon        float64 `json:"total_epsilon,omitempty"`
	TotalUnit           string  `json:"total_privacy_unit,omitempty"`
	SpentEpsilon        float64 `json:"spent_epsilon"`
	MaxEpsilon          float64 `json:"max_epsilon"`
	Delta               float64 `json:"delta"`
	RemainingRoundCount uint64  `json:"remaining_rounds"`
	// StudyRoundCount counts the rounds that the ledger's budget and the terms leave the study, the task's included.
	StudyRoundCount uint64 `json:"study_remaining_rounds,omitempty"`
}

// GetPrivacyBudget returns nil unless the round has the policy "differential". It includes the round after Mask.
func (task *Task) GetPrivacyBudget() *PrivacyBudget {
	budget, total := task.client.privacy.accountant.GetBudget(task.opening)
	if budget == nil {
		return nil
	}
	delta := task.opening.Settings.GetDelta()
	remainingCount := budget.CountRemainingRounds()
	if task.opening.IsBudgetExhausted() {
		remainingCount = 0
	}
	return &PrivacyBudget{
		Unit: string(budget.Unit), ClipNorm: task.opening.Settings.ClipNorm, Delta: delta,
		TotalEpsilon:        differential.FormatEpsilon(total.Rho, delta),
		TotalUnit:           string(total.Unit),
		SpentEpsilon:        differential.FormatEpsilon(budget.SpentRho, delta),
		MaxEpsilon:          differential.FormatEpsilon(budget.MaxRho, delta),
		RemainingRoundCount: remainingCount,
		StudyRoundCount:     task.countStudyRounds(),
	}
}

func (task *Task) countStudyRounds() uint64 {
	opening := task.opening
	if opening.IsBudgetExhausted() {
		return 0
	}
	count := opening.Settings.GetBudget(opening.SpentRho).CountRemainingRounds()
	if terms := opening.Terms; terms != nil && terms.RoundLimit != 0 {
		count = min(count, terms.RoundLimit-min(terms.RoundLimit, opening.AppliedRoundCount))
	}
	return count
}

// ReportSpentBudget tells the ledger if CheckPrivacy refuses the round because the study's budget is spent at this
// workstation, but not on the ledger. Once too few can pay, the study then pauses instead of aborting each round.
// After any other refusal it sends nothing.
func (round *Round) ReportSpentBudget(ctx context.Context) error {
	if !errors.Is(round.privacyRefusal, submission.ErrNoBudget) || !round.participation.IsReportOnly() ||
		round.opening.IsHalted || round.opening.IsPaused || !round.WasCheckInOpen() {
		return nil
	}
	return round.submitCheckIn(ctx, 1)
}

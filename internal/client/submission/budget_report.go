package submission

import (
	"errors"

	"tavora.example/fedledger/internal/protocol"
)

// ErrNoBudget is wrapped by the refusal of a round for which the workstation's privacy budget has no room.
var ErrNoBudget = errors.New("this workstation's privacy budget, which also pays for its other studies and for " +
	"uploads to aborted rounds, has no room for another round")

// GetReport returns the unsigned report for the round of opening, or nil if the ledger states all that was charged.
func (accountant *Accountant) GetReport(opening *Opening) *protocol.BudgetReport {
	accountant.mutex.Lock()
	defer accountant.mutex.Unlock()
	own := accountant.state.Studies[opening.getStudyName()]
	if !opening.Settings.IsDifferential() || own.SpentRho <= opening.SpentRho {
		return nil
	}
	return &protocol.BudgetReport{SpentRho: own.SpentRho, ReleasedRho: own.ReleasedRho}
}

// SetBudgetReport takes the result of Accountant.GetReport, which MakeCheckIn signs and adds to its request.
func (participation *Participation) SetBudgetReport(report *protocol.BudgetReport) {
	participation.budgetReport = report
}

// IsReportOnly reports whether the ledger keeps the check-in off the roster, because of its budget report.
func (participation *Participation) IsReportOnly() bool {
	report := participation.budgetReport
	return report != nil && participation.opening.Settings.IsBudgetExhaustedAt(report.SpentRho)
}

// signBudgetReport returns nil without a report.
func (participation *Participation) signBudgetReport() *protocol.BudgetReport {
	if participation.budgetReport == nil {
		return nil
	}
	report := *participation.budgetReport
	digest := report.ComputeDigest(participation.opening.Domain, participation.enrollment.ID)
	report.Signature = participation.key.Sign(digest)
	return &report
}

package protocol

import (
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/wire"
)

// BudgetReport accompanies the check-in of a workstation that has spent more in the round's study than the ledger
// states. The ledger sees neither an upload without a credit nor the rounds that a quorum's restore has lost.
type BudgetReport struct {
	_ struct{} `cbor:",toarray"`
	// SpentRho is the total of the workstation's accountant. If it leaves no room for the round, the roster omits the
	// check-in.
	SpentRho differential.Decimal
	// ReleasedRho is the highest total of the ledger that the workstation has verified.
	ReleasedRho differential.Decimal
	Signature   identity.Signature
}

// ComputeDigest returns what workstation signs.
func (report *BudgetReport) ComputeDigest(domain wire.Domain, workstation uint32) wire.Digest {
	return domain.Hash("budget-report", workstation, report.SpentRho, report.ReleasedRho)
}

// AddCheckIn appends checkIn with its report, which may be nil.
func (group *CheckInGroup) AddCheckIn(checkIn *CheckIn, report *BudgetReport) {
	if report != nil {
		omitted := make([]*BudgetReport, len(group.CheckIns)-len(group.BudgetReports))
		group.BudgetReports = append(append(group.BudgetReports, omitted...), report)
	}
	group.CheckIns = append(group.CheckIns, *checkIn)
}

// GetBudgetReport returns the report of the check-in at position, or nil.
func (group *CheckInGroup) GetBudgetReport(position int) *BudgetReport {
	if position < len(group.BudgetReports) {
		return group.BudgetReports[position]
	}
	return nil
}

package round

// Workstations report what their accountants have charged beyond the ledger's total. A hospital's reports can only
// take its own workstations out of the study, and the total rises only to a value that an honest one has verified.

import (
	"errors"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/protocol"
)

var errLostReleases = errors.New("workstations have verified releases that the ledger has lost, so the round ended " +
	"before its roster to charge them to the privacy budget")

var errQueryWithoutBudget = errors.New("a workstation has spent the query's budget on an upload to an aborted round")

// recordBudgetReport takes the report, which may be nil, of an admitted check-in. Acknowledgements do not cover its
// validity.
func (state *State) recordBudgetReport(workstation uint32, report *protocol.BudgetReport) {
	if report == nil || !state.Study.Settings.IsDifferential() || state.Snapshot.IsBeforeProtocol6() ||
		max(report.SpentRho, report.ReleasedRho) > differential.MaxRho {
		return
	}
	key := state.Membership.Workstations[workstation].Key
	if key.Verify(report.ComputeDigest(state.Domain, workstation), report.Signature) {
		state.budgetReports[workstation] = report
	}
}

// hasReportedNoBudget reports whether workstation has checked in only to state that it cannot pay for the round.
func (state *State) hasReportedNoBudget(workstation uint32) bool {
	report := state.budgetReports[workstation]
	return report != nil && state.Study.Settings.IsBudgetExhaustedAt(report.SpentRho)
}

// checkQueryBudgets keeps a query from releasing its only answer without the workstations that have uploaded to an
// aborted round.
func (state *State) checkQueryBudgets() error {
	if state.Study.GetQuery() == nil || state.StudyState.AbortedRho == 0 {
		return nil
	}
	for workstation := range state.budgetReports {
		if state.hasReportedNoBudget(workstation) {
			return errQueryWithoutBudget
		}
	}
	return nil
}

// computeLostRho returns the cost of the lost releases that f+1 hospitals report, or all participants of a smaller
// study.
func (state *State) computeLostRho() differential.Decimal {
	if len(state.budgetReports) == 0 {
		return 0
	}
	rhosByHospital := map[string]differential.Decimal{}
	for workstation, report := range state.budgetReports {
		hospital := state.Membership.Workstations[workstation].Hospital
		rhosByHospital[hospital] = max(rhosByHospital[hospital], report.ReleasedRho)
	}
	requiredCount := min(state.Committee.GetThreshold(), len(state.Membership.ListParticipants()))
	rhos := slices.Sorted(maps.Values(rhosByHospital))
	if len(rhos) < requiredCount {
		return 0
	}
	spentRho := state.StudyState.SpentRho
	return max(rhos[len(rhos)-requiredCount], spentRho) - spentRho
}

package round

// A workstation charges its own budget for each upload, also to a round that aborts, and counts at least the ledger's
// total. The ledger follows that rule for the credited uploads, and learns of the others from the workstation's budget
// report, so that it pauses a study that they leave no release.

import (
	"maps"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
)

// chargePrepaidRhos returns the next StudyState.PrepaidRhos of the round's study, which has differential privacy.
func (state *State) chargePrepaidRhos() map[uint32]differential.Decimal {
	if state.Roster == nil && len(state.budgetReports) == 0 ||
		state.Snapshot.IsBeforeProtocol6() && !state.isEndedByUpgrade {
		return state.StudyState.PrepaidRhos
	}
	roundRho := state.Study.Settings.RoundRho
	spentRho := state.StudyState.SpentRho
	rhos := map[uint32]differential.Decimal{}
	maps.Copy(rhos, state.StudyState.PrepaidRhos)
	for workstation, report := range state.budgetReports {
		rhos[workstation] = max(rhos[workstation], max(report.SpentRho, spentRho)-spentRho)
	}
	for workstation := range state.creditIndexes {
		rhos[workstation] += roundRho
	}
	chargedRho := state.Result.Budget.SpentRho - spentRho
	for workstation, rho := range rhos {
		rhos[workstation] = rho - min(rho, chargedRho)
	}
	maps.DeleteFunc(rhos, func(_ uint32, rho differential.Decimal) bool { return rho == 0 })
	if len(rhos) == 0 {
		return nil
	}
	return rhos
}

// isBudgetExhausted returns Study.IsBudgetExhausted.
func (view StudyView) isBudgetExhausted() bool {
	settings := &view.Membership.Settings
	if isExhausted := settings.IsBudgetExhaustedAt(view.SpentRho); isExhausted || len(view.PrepaidRhos) == 0 {
		return isExhausted
	}
	members := *view.Membership
	members.IsBudgetExhausted = false
	directory := membership.NewDirectory(&members)
	return directory.HasEnoughWorkstations() && !directory.HasEnoughWorkstationsWithout(func(id uint32) bool {
		return settings.IsBudgetExhaustedAt(view.SpentRho + view.PrepaidRhos[id])
	})
}

// getMaxPrepaidRho returns governance.Overview.PrepaidRho. AbortedRho limits it, so that a false report cannot take the
// budget of a proposal for more rounds.
func (study *StudyState) getMaxPrepaidRho() (maxRho differential.Decimal) {
	for _, rho := range study.PrepaidRhos {
		maxRho = max(maxRho, rho)
	}
	return min(maxRho, study.AbortedRho)
}

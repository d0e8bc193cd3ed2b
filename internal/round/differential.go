package round

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// lowCoverageRoundCount rounds follow an abort for lack of noise with so much noise that f hospitals cannot repeat it.
const lowCoverageRoundCount = 16

var errTooLittleNoise = errors.New("the sum would have too little noise")

// countHospitals returns the number of counts that are not 0.
func countHospitals(counts []int) int {
	return len(slices.DeleteFunc(slices.Clone(counts), func(count int) bool { return count == 0 }))
}

// assignNoise is assignBudgets under differential privacy. Each hospital adds the same variance, whatever its size.
func (roster *Roster) assignNoise(context *Context) error {
	faultLimit := roster.GetCollusionLimit()
	honestCount := countHospitals(roster.hospitalCounts) - faultLimit
	// A query is repeated only after a round without any upload, which more noise would not have saved.
	if context.Study.GetQuery() == nil && context.Domain.Round <= context.getLastLowCoverageRound() {
		counts := roster.hospitalCounts
		if context.Snapshot.IsBeforeProtocol6() {
			counts = context.Directory.GetEligibleCounts()
		}
		honestCount = min(honestCount, countHospitals(counts)-2*faultLimit)
	}
	calibration := context.Study.NewCalibration(honestCount)
	weightsByHospital := roster.listWeightsByHospital()
	for _, weights := range weightsByHospital {
		slices.Sort(weights)
	}
	clipScale, err := calibration.FindClipScale(weightsByHospital, membership.GetNoiseLimits(roster.HasTwoLayers()))
	if err != nil {
		return err
	}
	roster.ClipScale = clipScale
	roster.NoiseCoverage = calibration.Coverage
	for _, memberCount := range roster.hospitalCounts {
		variance := calibration.ComputeVariance(clipScale, max(1, memberCount))
		roster.NoiseVariances = append(roster.NoiseVariances, variance)
	}
	roster.SpentRhos = roster.listMemberRhos(context, context.Snapshot.WorkstationRhos)
	roster.PatientRhos = roster.listMemberRhos(context, context.Snapshot.PatientRhos)
	encoding := context.Study.Settings.GetEncoding(nil, len(roster.Members))
	encoding.ClipScale = clipScale
	roster.budgets = context.Study.Manifest.NewBudgets(encoding)
	return nil
}

// listMemberRhos returns the element of rhosByName for each member, or nil if it has none at all.
func (roster *Roster) listMemberRhos(
	context *Context, rhosByName map[string]differential.Decimal,
) (rhos []differential.Decimal) {
	if len(rhosByName) == 0 {
		return nil
	}
	for _, member := range roster.Members {
		rhos = append(rhos, rhosByName[context.Membership.Workstations[member.Workstation].Name])
	}
	return rhos
}

// checkCoverage requires that the survivors outside any f hospitals have added the noise that round_rho needs.
func (roster *Roster) checkCoverage(isSurvivor []bool, action string) error {
	faultLimit := roster.GetCollusionLimit()
	survivorCounts := roster.countByHospital(func(position int) bool { return isSurvivor[position] })
	coverage := differential.ComputeCoverage(survivorCounts, roster.hospitalCounts, faultLimit)
	if coverage < roster.NoiseCoverage {
		return fmt.Errorf("%w: the workstations that %s add that of %v hospitals outside the %d with the most, "+
			"expected at least %v", errTooLittleNoise, action, coverage, faultLimit, roster.NoiseCoverage)
	}
	return nil
}

// countNoiseShares returns auditlog.Contribution.HospitalRosterCount for workstation, which is on the roster.
func (state *State) countNoiseShares(workstation uint32) int {
	if !state.Study.Settings.IsDifferential() {
		return 0
	}
	return state.Roster.hospitalCounts[state.getHospital(workstation)]
}

// mayHaveReleased reports whether anybody may know the aggregate of the round that ends with result.
func mayHaveReleased(result *auditlog.RoundResult) bool {
	return result.Outcome != auditlog.OutcomeAborted || result.AbortReason == errClosureLost.Error()
}

// GetBudget returns the accountant's state, or nil without differential privacy. The close of the uploads charges the
// round, whatever becomes of it.
func (state *State) GetBudget() *differential.Budget {
	spentRho := state.StudyState.SpentRho
	if state.Phase == protocol.PhaseRecovery || state.Result != nil && mayHaveReleased(state.Result) {
		spentRho += state.Study.Settings.RoundRho
	}
	if state.Result != nil {
		spentRho += state.Result.LostRho
	}
	return state.Study.Settings.GetBudget(spentRho)
}

// GetUncharged returns zero without differential privacy.
func (study *StudyState) GetUncharged(settings *membership.Settings) differential.Uncharged {
	if !settings.IsDifferential() {
		return differential.Uncharged{}
	}
	return differential.Uncharged{AbortedRho: study.AbortedRho, NoiselessReleaseCount: study.NoiselessReleaseCount}
}

// getLastLowCoverageRound does not count the rounds of other studies toward lowCoverageRoundCount.
func (context *Context) getLastLowCoverageRound() uint64 {
	last, previous := context.StudyState.LastLowCoverageRound, context.StudyState.Schedule.PreviousRound
	if previous == 0 || last <= previous {
		return last
	}
	return last + context.Domain.Round - 1 - previous
}

// chargePatients returns the next Snapshot.PatientRhos.
func (state *State) chargePatients() map[string]differential.Decimal {
	if state.Study.Settings.PrivacyUnit != differential.Patient || state.Snapshot.IsBeforeProtocol6() {
		return state.Snapshot.PatientRhos
	}
	return state.chargeWorkstations(state.Snapshot.PatientRhos)
}

// chargeWorkstations returns previous, which is indexed by workstation name, with the cost of the ended round.
func (state *State) chargeWorkstations(previous map[string]differential.Decimal) map[string]differential.Decimal {
	if !state.Study.Settings.IsDifferential() || !mayHaveReleased(state.Result) {
		return previous
	}
	spentRhos := map[string]differential.Decimal{}
	maps.Copy(spentRhos, previous)
	for workstation := range state.creditIndexes {
		spentRhos[state.Membership.Workstations[workstation].Name] += state.Study.Settings.RoundRho
	}
	return spentRhos
}

// chargeBudget updates the accountant's state in next. No model or policy resets it.
func (state *State) chargeBudget(next *StudyState) {
	if budget := state.GetBudget(); budget != nil {
		next.SpentRho = budget.SpentRho
		next.PrepaidRhos = state.chargePrepaidRhos()
		if state.Roster != nil && !mayHaveReleased(state.Result) {
			next.AbortedRho = min(next.AbortedRho+budget.RoundRho, differential.MaxRho)
		}
	}
	if mayHaveReleased(state.Result) {
		next.ReleaseCount++
		if !state.Study.Settings.IsDifferential() {
			next.NoiselessReleaseCount++
		}
	}
	next.LastLowCoverageRound = state.getLastLowCoverageRound()
	if state.hasTooLittleNoise {
		next.LastLowCoverageRound = state.Domain.Round + lowCoverageRoundCount
	}
}

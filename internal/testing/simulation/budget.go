package simulation

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

const roundRho = differential.One / 100

// SpendBudget sets privacy=differential, with a budget for all rounds. The updates stay random integers, because the
// schedule checks the accountants and the roster's variances, and not the sampler.
func (schedule *Schedule) SpendBudget() {
	settings := &schedule.Settings
	settings.Privacy = membership.PrivacyDifferential
	settings.PrivacyUnit = differential.Workstation
	settings.ClipNorm = 1
	settings.RoundRho = roundRho
	settings.MaxRho = differential.One
	settings.NoiseSurvivorFraction = differential.One / 10
	settings.NormLimit = 0
	settings.Metrics = ""
	settings.UpdateBits = membership.GetDefaultSettings(membership.PrivacyExact).UpdateBits
}

// drawBudget adds a budget for 1 to 3 rounds, and to some schedules skipped rounds and a rollback.
func (schedule *Schedule) drawBudget(random *rand.Rand) {
	schedule.SpendBudget()
	settings := &schedule.Settings
	settings.PrivacyUnit = drawElement(random, differential.Workstation, differential.Patient)
	settings.MaxRho = roundRho * differential.Decimal(1+random.IntN(3))
	settings.NoiseSurvivorFraction = drawElement[differential.Decimal](random, 10, 50, 85) * differential.One / 100
	schedule.RollsBackModel = len(schedule.Changes) == 0 && random.IntN(2) == 0
	faultyIndex := slices.IndexFunc(schedule.Hospitals, func(hospital Hospital) bool { return !hospital.isCorrect() })
	if faultyIndex < 0 && len(schedule.Changes) == 0 && random.IntN(2) == 0 {
		schedule.Hospitals[random.IntN(len(schedule.Hospitals))].IsMalicious = true
	}
}

// findBudgetChange returns a budget with two more rounds if the ledger or a workstation has none left, or else nil.
func (history *history) findBudgetChange(overview *governance.Overview) *governance.Change {
	settings := &overview.Settings
	spentRho := overview.SpentRho + overview.PrepaidRho
	for _, workstation := range history.world.workstations {
		if workstation.isAlwaysLive {
			spentRho = max(spentRho, workstation.account.refusedAtRho)
		}
	}
	if !settings.IsBudgetExhaustedAt(spentRho) {
		return nil
	}
	return &governance.Change{Kind: governance.SetSettings, Settings: map[string]string{
		"privacy": string(settings.Privacy), "privacy_unit": string(settings.PrivacyUnit),
		"max_rho": (spentRho + 2*roundRho).String(),
	}}
}

// budgetAccount is a workstation's accountant, and what an observer expects of it.
type budgetAccount struct {
	accountant *submission.Accountant
	// savedState is what the accountant has synced.
	savedState []byte
	// minSpentRhos holds, by study, the cost of the updates that were masked since the last loss of savedState.
	minSpentRhos map[*studyHistory]differential.Decimal
	// refusedAtRho is the spent budget of study 0 at the last refusal.
	refusedAtRho differential.Decimal
}

// checkOwnBudget reports whether the accountant allows the round. The agent may first restart, or lose its disk.
func (current *participation) checkOwnBudget(world *world, opening *submission.Opening) bool {
	if !opening.Settings.IsDifferential() {
		return true
	}
	account := current.account
	if (world.schedule.Policy != "" || len(world.schedule.Studies) > 0) && world.random.IntN(3) == 0 {
		account.accountant = nil
		world.count("budget: agent restarts")
		if world.random.IntN(4) == 0 {
			*account = budgetAccount{}
			world.count("budget: agent disks lost")
		}
	}
	if account.minSpentRhos == nil {
		account.minSpentRhos = map[*studyHistory]differential.Decimal{}
	}
	if account.accountant == nil {
		save := func(state []byte) error {
			account.savedState = state
			return nil
		}
		var err error
		account.accountant, err = submission.NewAccountant(submission.Accounting{Save: save, State: account.savedState})
		requireNoError(err, "load an accountant")
	}
	budget, _ := account.accountant.GetBudget(opening)
	spentRho := budget.SpentRho
	expected := max(account.minSpentRhos[current.study], world.history.rounds[current.round-1].opening.Budget.SpentRho)
	if spentRho < expected {
		world.fail("%s has spent_rho=%v in round %d, expected at least %v",
			current.name, spentRho, current.round, expected)
	}
	isAllowed := account.accountant.CheckRound(opening) == nil
	if isAllowed != (spentRho+roundRho <= opening.Settings.MaxRho) {
		world.fail("%s has isAllowed=%t with spent_rho=%v and max_rho=%v",
			current.name, isAllowed, spentRho, opening.Settings.MaxRho)
	}
	if !isAllowed {
		if current.study.id == 0 {
			account.refusedAtRho = spentRho
		}
		current.withdrawPromise()
		world.count("budget: rounds refused by an agent's accountant")
	}
	return isAllowed
}

// chargeUpdate follows the masking, as in the public client. The total must then cover the workstation's releases in
// all studies, whatever it has lost.
func (current *participation) chargeUpdate(world *world, round *roundHistory, weight model.Weight) {
	if round.opening.Budget == nil {
		return
	}
	account := current.account
	account.accountant.AdoptTotal(current.opening, current.participation.GetCharges())
	requireNoError(account.accountant.ChargeRound(current.opening), "charge a round")
	account.minSpentRhos[round.study] = max(account.minSpentRhos[round.study], round.opening.Budget.SpentRho) + roundRho
	round.noiseVariances[current.workstation] = weight.NoiseVariance
	expected := roundRho
	for _, earlier := range world.history.rounds[:current.round-1] {
		isCredited := earlier.credits[earlier.study.workstations[current.id]]
		if earlier.opening.Budget != nil && earlier.hasReleasedShares && isCredited {
			expected += roundRho
		}
	}
	if _, total := account.accountant.GetBudget(current.opening); total.Rho < expected {
		world.fail("%s has spent %v in all studies, expected at least %v", current.name, total.Rho, expected)
	}
}

// checkBudget requires that budget has charged each round of its study in which any validator has released a share.
func (history *history) checkBudget(round *roundHistory, budget *differential.Budget) {
	if !round.study.settings.IsDifferential() {
		return
	}
	expected := roundRho * differential.Decimal(round.study.countNoisyReleases())
	if budget == nil || budget.SpentRho != expected || budget.SpentRho > budget.MaxRho {
		history.world.fail("round %d has the budget %+v, expected spent_rho=%v within max_rho",
			round.opening.Round, budget, expected)
	}
	history.world.count("budgets checked")
	if round.result == nil && budget.SpentRho+roundRho > budget.MaxRho {
		history.world.count("budget: rounds paused by the ledger")
	}
}

// checkNoise requires, before a release, the variance that round_rho needs outside any f hospitals.
func (history *history) checkNoise(round *roundHistory) {
	opening := round.opening
	if opening.Budget == nil {
		return
	}
	variancesByHospital := map[string]uint64{}
	for workstation := range round.credits {
		variancesByHospital[workstation.home.name] += round.noiseVariances[workstation]
	}
	variances := slices.Sorted(maps.Values(variancesByHospital))
	collusionLimit := cmp.Or(round.study.CollusionLimit, identity.GetFaultLimit(round.hospitalCount))
	var variance float64
	for _, share := range variances[:max(0, len(variances)-collusionLimit)] {
		variance += math.Ldexp(float64(share), -differential.VarianceBits)
	}
	sensitivity := math.Ldexp(float64(round.encoding.ClipScale), -differential.ScaleBits)
	if rho := sensitivity * sensitivity / (2 * variance); !(rho <= roundRho.GetValue()) {
		history.world.fail("round %d releases a sum with rho=%g, expected at most %v", opening.Round, rho, roundRho)
	}
}

// countPayingWorkstations counts, for each joined hospital that has any, the workstations whose credited uploads leave
// them a round of the budget. isAnyUnable reports that some workstation has none left.
func (study *studyHistory) countPayingWorkstations(isJoined map[string]bool) (counts []int, isAnyUnable bool) {
	countsByHospital := map[string]int{}
	for _, workstation := range study.workstations {
		var releaseCount, paidCount uint64
		for _, round := range study.rounds {
			if round.opening.Budget == nil {
				continue
			}
			if round.credits[workstation] {
				paidCount = max(paidCount, releaseCount) + 1
			}
			if round.hasReleasedShares {
				releaseCount++
			}
		}
		if study.Privacy == membership.PrivacyDifferential && paidCount >= study.BudgetRoundCount {
			isAnyUnable = true
		} else if isJoined[workstation.name] {
			countsByHospital[workstation.home.name]++
		}
	}
	return slices.Sorted(maps.Values(countsByHospital)), isAnyUnable
}

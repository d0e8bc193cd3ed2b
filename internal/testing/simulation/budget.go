package simulation

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// SpendBudget sets privacy=differential, with a budget for all rounds. The updates stay random integers, because the
// schedule checks the accountant and not the noise.
func (schedule *Schedule) SpendBudget() {
	settings := &schedule.Settings
	settings.Privacy = membership.PrivacyDifferential
	settings.PrivacyUnit = differential.Workstation
	settings.ClipNorm = 1
	settings.RoundRho = differential.One / 100
	settings.MaxRho = differential.One
	settings.NoiseSurvivorFraction = differential.One / 10
	settings.NormLimit = 0
	settings.Metrics = ""
}

// checkBudget requires that result has charged each round so far in which any validator has released a share.
func (history *history) checkBudget(result *auditlog.RoundResult) {
	settings := &history.world.schedule.Settings
	if !settings.IsDifferential() {
		return
	}
	var expected differential.Decimal
	for _, round := range history.rounds {
		if round.hasReleasedShares {
			expected += settings.RoundRho
		}
	}
	if result.Budget == nil || result.Budget.SpentRho != expected {
		history.world.fail("round %d ends with the budget %+v, expected spent_rho=%v",
			result.Round, result.Budget, expected)
	}
	history.world.count("budgets checked")
}

func (current *participation) recordNoise(round *roundHistory, weight model.Weight) {
	if round.noiseVariances == nil {
		round.noiseVariances = map[*workstation]uint64{}
	}
	round.noiseVariances[current.workstation] = weight.NoiseVariance
	round.clipScale = current.participation.GetEncoding().ClipScale
}

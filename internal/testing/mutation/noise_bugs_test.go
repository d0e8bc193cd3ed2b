package mutation

// noiseBugs understate epsilon, or refund a part of the budget.
var noiseBugs = []bug{{
	name: "noise: the survivor fraction is omitted", file: "round/differential.go",
	original:    "calibration.ComputeVariance(clipScale, max(1, memberCount))",
	replacement: "calibration.ComputeVariance(clipScale, max(1, memberCount))*85/100",
	detectors:   []string{"round.TestNoiseOfTheFewestSurvivorsHasTheChargedRho"},
}, {
	name: "noise: the faulty hospitals count", file: "round/differential.go",
	original:    "countHospitals(roster.hospitalCounts) - faultLimit",
	replacement: "countHospitals(roster.hospitalCounts)",
	detectors:   []string{"round.TestNoiseOfTheFewestSurvivorsHasTheChargedRho"},
}, {
	name: "noise: the coverage counts the faulty hospitals", file: "round/differential.go",
	original:    "roster.hospitalCounts, faultLimit)",
	replacement: "roster.hospitalCounts, 0)",
	detectors:   []string{"round.TestNoiseOfTheFewestSurvivorsHasTheChargedRho"},
}, {
	name: "noise: the variance is doubled", file: "differential/calibration.go",
	original:    "marginBits)), 2,",
	replacement: "marginBits)), 1,",
	detectors:   []string{"round.TestNoiseOfTheFewestSurvivorsHasTheChargedRho"},
}, {
	name: "noise: the variance serves as the deviation", file: "model/noise.go",
	original:    "deviation := math.Sqrt(",
	replacement: "deviation := math.Abs(",
	detectors:   []string{"round.TestNoiseOfTheFewestSurvivorsHasTheChargedRho"},
}, {
	name: "noise: rounding comes first", file: "model/noise.go",
	original: "half := int64(1) << (fractionBits - 1)",
	replacement: "half := int64(1) << (fractionBits - 1)\nfor index, value := range values {\n" +
		"values[index] = float64(int64(math.Floor(value*factor)) &^ (2*half - 1))\n}\nfactor = 1",
	detectors: []string{"model.TestNoisePrecedesTheRounding"},
}, {
	name: "noise: nothing is clipped", file: "model/noise.go",
	original:    "factor := maxNorm / max(maxNorm, math.Sqrt(total))",
	replacement: "factor := 1.0",
	detectors:   []string{"model.TestOneUnitMovesTheUpdateByAtMostTheClipScale"},
}, {
	name: "noise: a non-finite update gets none", file: "model/noise.go",
	original:    "clear(values)",
	replacement: "return",
	detectors:   []string{"model.TestEveryContributionGetsTheSameNoiseAndFitsItsBudget"},
}, {
	name: "noise: the update states its norm", file: "model/noise.go",
	original:    "StatisticsFactor: factor}",
	replacement: "StatisticsFactor: factor, Levels: NormLevels{1}}",
	detectors:   []string{"../workstation.TestNoUpdateLeavesWithoutNoiseAndASavedCharge"},
}, {
	name: "budget: a lost closure is free", file: "round/differential.go",
	original:    "|| result.AbortReason == errClosureLost.Error()",
	replacement: "",
	detectors:   []string{"round.TestEveryPossibleReleaseIsCharged"},
}, {
	name: "budget: only an applied round pays", file: "round/differential.go",
	original:    "budget != nil {",
	replacement: "budget != nil && state.Result.IsModelApplied {",
	detectors:   []string{"testing/simulation.TestSkipAndRollbackRefundNoPrivacyBudget"},
}, {
	name: "budget: another policy resets it", file: "round/differential.go",
	original:    "if budget := state.GetBudget(); budget != nil {",
	replacement: "next.SpentRho = 0\nif budget := state.GetBudget(); budget != nil {",
	detectors:   []string{"round.TestLedgerPausesAtItsBudgetAndKeepsItUnderAnotherPolicy"},
}, {
	name: "budget: the ledger does not pause", file: "membership/study.go",
	original:    "study.IsBudgetExhausted ||",
	replacement: "",
	detectors:   []string{"round.TestLedgerPausesAtItsBudgetAndKeepsItUnderAnotherPolicy"},
}, {
	name: "budget: the agent trusts the ledger", file: "client/submission/accountant.go",
	original:    "max(own.SpentRho, opening.SpentRho)",
	replacement: "opening.SpentRho",
	detectors:   []string{"../workstation.TestNoRestartOrRestoredLedgerRefundsTheBudget"},
}, {
	name: "budget: the agent trusts its disk", file: "client/submission/accountant.go",
	original:    "max(own.SpentRho, opening.SpentRho)",
	replacement: "own.SpentRho",
	detectors:   []string{"../workstation.TestNoRestartOrRestoredLedgerRefundsTheBudget"},
}, {
	name: "budget: the agent ignores a failed charge", file: "../workstation/mask.go",
	original:    "err = round.client.privacy.accountant.ChargeRound(",
	replacement: "_ = round.client.privacy.accountant.ChargeRound(",
	detectors:   []string{"../workstation.TestNoUpdateLeavesWithoutNoiseAndASavedCharge"},
}, {
	name: "budget: an acceptance covers a larger one", file: "membership/acceptance.go",
	original:    "min(policy.MaxRho, other.MaxRho)",
	replacement: "other.MaxRho",
	detectors:   []string{"membership.TestAcceptanceCoversOnlyASmallerBudgetOfItsUnit"},
}, {
	name: "budget: epsilon is understated", file: "differential/budget.go",
	original:    "-math.Log(order*delta)/(order-1))",
	replacement: "-math.Log(order*delta)/order)",
	detectors:   []string{"differential.TestEpsilonAgreesWithDPAccounting"},
}}

package mutation

// policyScheduleBugs show that the invariants of the schedules with a privacy policy can fail.
var policyScheduleBugs = []bug{{
	name: "schedules: an agent forgets its uploads", file: "client/submission/accountant.go",
	original:    "max(own.SpentRho, opening.SpentRho)",
	replacement: "opening.SpentRho",
	detectors: []string{
		"testing/simulation.TestExhaustedBudgetsUnderGeneratedFaults",
		"testing/quorumloss.TestNoRestoreRefundsTheBudget",
	},
}, {
	name: "schedules: a lost disk refunds the budget", file: "client/submission/accountant.go",
	original:    "max(own.SpentRho, opening.SpentRho)",
	replacement: "own.SpentRho",
	detectors:   []string{"testing/simulation.TestExhaustedBudgetsUnderGeneratedFaults"},
}, {
	name: "schedules: a failed round is free", file: "round/differential.go",
	original:    "state.Phase == protocol.PhaseRecovery || state.Result != nil && mayHaveReleased(state.Result)",
	replacement: "state.Phase == protocol.PhaseRecovery && state.Result != nil && state.Result.IsModelApplied",
	detectors:   []string{"testing/quorumloss.TestNoRestoreRefundsTheBudget"},
}, {
	name: "schedules: the variance is halved", file: "round/differential.go",
	original:    "calibration.ComputeVariance(clipScale, max(1, memberCount))",
	replacement: "calibration.ComputeVariance(clipScale, max(1, memberCount))/2",
	detectors:   []string{"testing/simulation.TestExhaustedBudgetsUnderGeneratedFaults"},
}, {
	name: "schedules: a cohort's weights move", file: "round/cohort.go",
	original:    "if frozen == nil ||",
	replacement: "if frozen != nil || frozen == nil ||",
	detectors:   []string{"testing/simulation.TestCohortUnderGeneratedFaults"},
}, {
	name: "schedules: one outlier repeats a round", file: "round/norm_limit.go",
	original:    "clippedCount > threshold && reportCount-clippedCount < threshold",
	replacement: "clippedCount > 0",
	detectors:   []string{"testing/simulation.TestRepeatedRoundsUnderGeneratedFaults"},
}}

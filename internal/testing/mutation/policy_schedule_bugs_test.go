package mutation

// policyScheduleBugs show that the invariants of the schedules with a privacy policy or studies can fail.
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
}, {
	name: "schedules: a member gets any artifact", file: "node/studies.go",
	original:    "!node.access.IsLightPeer(key) || ",
	replacement: "true || ",
	detectors:   []string{"testing/simulation.TestEachKindOfStudyBesideAMember"},
}, {
	name: "schedules: any client reads a study", file: "core/session/studies.go",
	original:    "isReader = request.getAccess()",
	replacement: "isReader = record != nil || request.getAccess()",
	detectors:   []string{"testing/simulation.TestEachKindOfStudyBesideAMember"},
}, {
	name: "schedules: the first due study always wins", file: "round/schedule.go",
	original:    "(last + 1 + offset) % idCount",
	replacement: "(0*last + offset) % idCount",
	detectors:   []string{"testing/simulation.TestEachKindOfStudyBesideAMember"},
}, {
	name: "schedules: an idle study holds the ledger", file: "round/schedule.go",
	original:    "context.Snapshot.IsContended || study",
	replacement: "study",
	detectors:   []string{"testing/simulation.TestEachKindOfStudyBesideAMember"},
}}

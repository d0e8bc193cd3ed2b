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
	name: "schedules: a failed round is free", file: "round/differential.go",
	original:    "state.Phase == protocol.PhaseRecovery || state.Result != nil && mayHaveReleased(state.Result)",
	replacement: "state.Phase == protocol.PhaseRecovery && state.Result != nil && state.Result.IsModelApplied",
	detectors:   []string{"testing/quorumloss.TestNoRestoreRefundsTheBudget"},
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
	detectors:   []string{"testing/simulation.TestIdleStudyStopsNoOther"},
}}

package mutation

func init() { bugs = append(bugs, verdictBugs...) }

var verdictBugs = []bug{{
	name: "late answer lifts every strike", file: "round/investigation/late_clearance.go",
	original:    "KeepsStrike: isOnlyStrike &&",
	replacement: "KeepsStrike: false && isOnlyStrike &&",
	detectors: []string{
		"testing/simulation.TestSkippedRoundsStayWithinTheBound",
		"round/investigation.TestOneConvictionLiftsOneStrikeOfSkippedRounds",
	},
}, {
	name: "phase ends over a censored answer", file: "node/deadline/notice.go",
	original:    "isAnswerPending() || isNoticePending()",
	replacement: "isAnswerPending() && isNoticePending()",
	detectors: []string{
		"node/investigator.TestLeaderCannotCensorAnAnswerAcrossShortRounds",
		"node/investigator.TestLeaderCannotCensorTheNoticesAcrossShortRounds",
	},
}, {
	name: "notice ignores voided answers", file: "node/investigator/notifier.go",
	original:    "if hasVoidedAnswers && ",
	replacement: "if false && ",
	detectors:   []string{"node/investigator.TestNoticeWaitsForACertificateThatTheEndOfARoundVoids"},
}, {
	name: "verification of answers is free", file: "node/investigator/account.go",
	original:    "debtFactor = 160",
	replacement: "debtFactor = 0",
	detectors:   []string{"node/investigator.TestRelayCannotKeepTheVerifierBusy"},
}, {
	name: "certificates may spend the whole quota", file: "node/gateway/certificate.go",
	original:    "gateway.certificateCount >= maxCertificateCount",
	replacement: "false",
	detectors:   []string{"node/gateway.TestLargeBatchBudgetCannotSpendTheLedgerQuota"},
}}

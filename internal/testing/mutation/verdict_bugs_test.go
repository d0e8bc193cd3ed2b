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
	name: "answers do not extend their timeout", file: "node/investigator/notifier.go",
	original:    "timer.Progress.LastAnswerTime = timer.Elapsed",
	replacement: "",
	detectors:   []string{"node/investigator.TestSlowAnswersToASampleAreNotOverdue"},
}, {
	name: "answers extend their timeout without a bound", file: "round/investigation/timeout.go",
	original:    "min(timeout, maxExtendedTimeout)",
	replacement: "timeout",
	detectors:   []string{"node/investigator.TestHospitalCannotPostponeItsVerdictBeyondTenMinutes"},
}, {
	name: "f hospitals block a roster by answering slowly", file: "node/investigator/notifier.go",
	original:    "pending.CountPendingHospitals() >=",
	replacement: "pending.CountPendingHospitals()+1 >=",
	detectors:   []string{"node/investigator.TestOneHospitalCannotBlockARosterByAnsweringSlowly"},
}, {
	name: "slow honest hospitals do not extend the timeout of a skipped round", file: "node/investigator/notifier.go",
	original:    "timer.Progress.HonestPendingTime = timer.Elapsed",
	replacement: "",
	detectors:   []string{"node/investigator.TestSlowAnswersOfMoreThanFHospitalsToASkippedRoundAreNotOverdue"},
}, {
	name: "new keys continue one outage", file: "round/investigation/exclusions.go",
	original:    " || lastRound > investigation.DeadlineRound",
	replacement: "",
	detectors:   []string{"round/investigation.TestNewKeysDoNotAvoidTheThirdStrike"},
}, {
	name: "unconfirmed edge verifies credit", file: "../audit/findings.go",
	original:    "hasMissingAnswers[key.round] = true",
	replacement: "hasMissingAnswers[key.round] = false",
	detectors: []string{
		"../audit.TestCreditIsUnverifiedWhileAnEdgeIsUnconfirmed",
		"testing/simulation.TestOneLostWorkstationAddsTwoSkippedRounds",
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

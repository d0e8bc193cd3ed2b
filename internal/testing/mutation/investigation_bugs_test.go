package mutation

func init() { bugs = append(bugs, investigationBugs...) }

var investigationBugs = []bug{{
	name: "hospital's sum is not checked", file: "round/investigation/answers.go",
	original:    " && *hospital.Remainder != (sketch.Sketch{})",
	replacement: " && *hospital.Remainder == (sketch.Sketch{1})",
	detectors:   []string{"node/investigator.TestFalseAnswerSuspendsItsHospital"},
}, {
	name: "refuter is always believed", file: "round/investigation/answers.go",
	original:    "if dispute.Earlier.Commitment != edge.Commitment {",
	replacement: "if true {",
	detectors:   []string{"node/investigator.TestRefutingAnHonestEdgeConvictsTheRefuter"},
}, {
	name: "second answer is counted", file: "round/investigation/answers.go",
	original:    "item == nil || item.IsAnswered()",
	replacement: "item == nil",
	detectors:   []string{"round/investigation.TestRepeatedAnswersAndNoticesCountOnce"},
}, {
	name: "strikes of skipped rounds expire", file: "round/investigation/boundary.go",
	original:    "investigation.Trigger != auditlog.TriggerSkipped && ",
	replacement: "",
	detectors:   []string{"round/investigation.TestOnlyStrikesOfAppliedRoundsExpire"},
}, {
	name: "one validator certifies an answer", file: "round/investigations.go",
	original:    "committee.GetThreshold()",
	replacement: "1",
	detectors:   []string{"node/investigator.TestFaultyValidatorCannotAnswerForAnHonestWorkstation"},
}, {
	name: "excluded check-in stays on the roster", file: "round/roster.go",
	original:    "state.removeExcludedCheckIns()",
	replacement: "",
	detectors:   []string{"node/investigator.TestFalseAnswerSuspendsItsHospital"},
}, {
	name: "skipped round blocks no roster", file: "round/investigation/overdue.go",
	original:    "investigation.Round+2",
	replacement: "investigation.Round+3",
	detectors:   []string{"node/investigator.TestSkippedRoundBlocksTheRosterAfterNextUntilItsVerdicts"},
}, {
	name: "restart resets the wait for answers", file: "node/investigator/notifier.go",
	original:    "maps.Copy(notifier.timers, *saved)",
	replacement: "_ = saved",
	detectors:   []string{"node/investigator.TestSkippedRoundBlocksTheRosterAfterNextUntilItsVerdicts"},
}, {
	name: "notice ignores pending answers", file: "node/investigator/notifier.go",
	original:    " && !due.isAnswerPending()",
	replacement: "",
	detectors:   []string{"node/investigator.TestNoticeWaitsForAKnownCertificate"},
}, {
	name: "one notice ends the wait for answers", file: "node/investigator/notifier.go",
	original:    "state.Committee.GetThreshold()",
	replacement: "1",
	detectors:   []string{"node/investigator.TestQuorumCancelsAnInvestigation"},
}, {
	name: "relay orders each answer alone", file: "node/relay/queue.go",
	original:    "25 * time.Millisecond",
	replacement: "0 * time.Millisecond",
	detectors:   []string{"node/investigator.TestStaggeredAnswersShareCertificates"},
}, {
	name: "workstation opens the edges of another", file: "client/submission/standing.go",
	original:    " || entry.WorkstationID != obligation.Workstation",
	replacement: "",
	detectors:   []string{"node/investigator.TestWorkstationActsOnlyOnItsOwnCertifiedStanding"},
}}

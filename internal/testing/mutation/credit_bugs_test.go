package mutation

// creditBugs can lose or double a credit.
var creditBugs = []bug{{
	name: "sealing ignores the deadline", file: "core/gateway/sealing_rule.go",
	original: "if rule.isDue || ", replacement: "if ",
	detectors: []string{"core/gateway.TestRemoteCheckInsUpToTheDeadlineAreAdmitted"},
}, {
	name: "sealing spends the last slot", file: "core/gateway/sealing_rule.go",
	original: "time.Duration(rule.freeSlotCount-1))", replacement: "time.Duration(rule.freeSlotCount))",
	detectors: []string{"core/gateway.TestSealingRule"},
}, {
	name: "a long batch spends the last slot before the deadline", file: "core/gateway/sealing_rule.go",
	original: "return getLater(accruesAt, rule.lastSlotAt)", replacement: "return accruesAt",
	detectors: []string{"core/gateway.TestReplacementsLeaveASlotForEachPunctualUpdate"},
}, {
	name: "a batch is canceled before its replacement is countersigned", file: "core/gateway/batch.go",
	original: "if batch.abandonReplacement(expiresAt) {", replacement: "if batch.cancelReplacedBatch(); false {",
	detectors: []string{"core/gateway.TestWorkstationThatFailsAfterItsCountersignatureKeepsItsCredit"},
}, {
	name: "chain parent is not offered again", file: "core/gateway/delivery.go",
	original: " || deliverer.bundles.hasChild(sealed)", replacement: "",
	detectors: []string{"core/gateway.TestValidatorThatLacksTheParentGetsItForTheChild"},
}, {
	name: "certificates may spend the whole quota", file: "core/gateway/certificate.go",
	original:    "certifier.certificateCounts[account] >= maxCertificateCount",
	replacement: "false",
	detectors:   []string{"core/gateway.TestCertificatesOfOneAccountCannotSpendTheLedgerQuota"},
}, {
	name: "gateway: its batches exceed its ledger quota", file: "core/gateway/slots.go",
	original: " - unusableCount", replacement: " - 0*unusableCount",
	detectors: []string{"core/gateway.TestNoBatchSettingLosesAPunctualUpdate"},
}, {
	name: "gateway: a replay displaces the waiting request", file: "core/gateway/admission.go",
	original: "connection.attachSubmission(submission)",
	replacement: "connection.attachSubmission(submission); " +
		"gateway.submissions.dropWorkstation(workstation, refuseAsReplaced(0))",
	detectors: []string{
		"core/gateway.TestReplayedCheckInChangesNothing", "core/gateway.TestReplayedUploadChangesNothing",
	},
}, {
	name: "no duplicate check", file: "round/batch.go",
	original: "return isCredited\n", replacement: "return isCredited && false\n",
	detectors: []string{"node.TestOverlappingBatchesCreditAWorkstationOnce"},
}, {
	name: "an unsigned index hides an ineligible workstation", file: "core/gateway/admission.go",
	original:    "gateway.Round.Directory.GetEligibleHospital(submission.workstation) < 0",
	replacement: "submission.hospital < 0",
	detectors:   []string{"core/gateway.TestCheckInDuringAPauseIsRefused"},
}, {
	name: "spool: a corrupt file is blamed on its workstation", file: "core/gateway/upload_vector.go",
	original: "!= update.checksums[index]", replacement: "== 0",
	detectors: []string{"core/gateway.TestSpoolFailureBlamesNobodyAndLosesNoCredit"},
}, {
	name: "trainer: gets a task that it cannot finish", file: "agent/socket_handlers.go",
	original:    "afterRound = max(afterRound, offered.round)",
	replacement: "",
	detectors:   []string{"agent.TestSlowRunCostsOnlyTheRoundsThatItOverlaps"},
}, {
	name: "trainer: gets a task after the roster is sealed", file: "agent/round.go",
	original:    "if isCountUsable && hasReturned {",
	replacement: "if false {",
	detectors:   []string{"agent.TestTrainerThatReturnsAfterTheRosterGetsTheNextRound"},
}, {
	name: "gateway: a rejection causes no reservation", file: "core/gateway/reservations.go",
	original:    "list.reservations.isActive = true",
	replacement: "",
	detectors:   []string{"core/gateway.TestRejectedReplacementsDoNotCostTheOriginalBatchItsCredit"},
}, {
	name: "custody: a workstation with a withheld certificate is confirmed", file: "node/custody/reservations.go",
	original:    "acknowledged[member.Workstation] = true",
	replacement: "acknowledged[member.Workstation] = false",
	detectors:   []string{"core/gateway.TestDoubleSubmissionsOnASlowLinkCostNoCredit"},
}}

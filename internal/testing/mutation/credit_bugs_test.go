package mutation

// creditBugs can lose or double a credit.
var creditBugs = []bug{{
	name: "sealing ignores the deadline", file: "node/gateway/sealing_rule.go",
	original: "if rule.isDue || ", replacement: "if ",
	detectors: []string{"node/gateway.TestRemoteCheckInsUpToTheDeadlineAreAdmitted"},
}, {
	name: "sealing spends the last slot", file: "node/gateway/sealing_rule.go",
	original: "time.Duration(rule.freeSlotCount-1))", replacement: "time.Duration(rule.freeSlotCount))",
	detectors: []string{"node/gateway.TestSealingRule"},
}, {
	name: "chain parent is not offered again", file: "node/gateway/delivery.go",
	original: " || deliverer.bundles.hasChild(sealed)", replacement: "",
	detectors: []string{"node/gateway.TestValidatorThatLacksTheParentGetsItForTheChild"},
}, {
	name: "certificates may spend the whole quota", file: "node/gateway/certificate.go",
	original:    "certifier.certificateCounts[account] >= maxCertificateCount",
	replacement: "false",
	detectors:   []string{"node/gateway.TestCertificatesOfOneAccountCannotSpendTheLedgerQuota"},
}, {
	name: "gateway: its batches exceed its ledger quota", file: "node/gateway/slots.go",
	original: " - unusableCount", replacement: " - 0*unusableCount",
	detectors: []string{"node/gateway.TestNoBatchSettingLosesAPunctualUpdate"},
}, {
	name: "gateway: a replay displaces the waiting request", file: "node/gateway/admission.go",
	original:    "connection.attachMember(member)",
	replacement: "connection.attachMember(member); gateway.members.dropWorkstation(workstation, refuseAsReplaced(0))",
	detectors: []string{
		"node/gateway.TestReplayedCheckInChangesNothing", "node/gateway.TestReplayedUploadChangesNothing",
	},
}, {
	name: "no duplicate check", file: "round/batch.go",
	original: "return isCredited\n", replacement: "return isCredited && false\n",
	detectors: []string{"node.TestOverlappingBatchesCreditAWorkstationOnce"},
}, {
	name: "an unsigned index hides an ineligible workstation", file: "node/gateway/admission.go",
	original:    "gateway.Round.Directory.GetEligibleHospital(member.workstation) < 0",
	replacement: "member.hospital < 0",
	detectors:   []string{"node/gateway.TestCheckInDuringAPauseIsRefused"},
}, {
	name: "spool: a corrupt file is blamed on its workstation", file: "node/gateway/upload_vector.go",
	original: "!= update.checksums[index]", replacement: "== 0",
	detectors: []string{"node/gateway.TestSpoolFailureBlamesNobodyAndLosesNoCredit"},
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
}}

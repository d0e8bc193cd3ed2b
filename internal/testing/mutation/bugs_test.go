package mutation

var bugs = []bug{{
	name:        "quorum 39",
	file:        "identity/committee.go",
	original:    "(validatorCount + GetFaultLimit(validatorCount) + 2) / 2",
	replacement: "2*GetFaultLimit(validatorCount) + 1",
	detectors:   []string{"ledger/safety.TestQuorumsShareAnHonestValidator", "ledger.TestSplitStallsAndResumes"},
}, {
	name:        "vote before the sync",
	file:        "ledger/consensus/proposal.go",
	original:    "replica.sendSigned(replica.getCollector(), KindVote, vote)",
	replacement: "replica.send(replica.getCollector(), KindVote, vote)",
	detectors:   []string{"ledger.TestPowerLossAtEachStepOfACommit"},
}, {
	name: "no lock check", file: "ledger/safety/rules.go",
	original: "case header.ParentView+1 == header.View ||", replacement: "case true ||",
	detectors: []string{"ledger/safety.TestSignVote", "ledger.TestNoVoteBelowTheLock"},
}, {
	name: "receipt before the block is final", file: "ledger/safety/block.go",
	original: "return header.View == header.ParentView+1", replacement: "return true",
	detectors: []string{"ledger/safety.TestCommitNeedsConsecutiveViews"},
}, {
	name: "receipt before the final block is synced", file: "ledger/instance.go",
	original: "instance.sendMessages(output.Messages)",
	replacement: "instance.sendMessages(output.Messages); if count := storedCount; count > 0 { storedCount = 0; " +
		"instance.executeStoredBlocks(count) }",
	detectors: []string{"testing/simulation.TestRoundsWithoutFaultsCreditEveryWorkstation"},
}, {
	name:     "receipt before a checkpoint covers it",
	file:     "node/submissions.go",
	original: "session.respondWithProof(creditIndex, protocol.Response{})",
	replacement: "session.respond(&protocol.Response{Proof: &auditlog.Proof{Entry: " +
		"string(node.log.ReadEntries(creditIndex, creditIndex+1)[0])}})",
	detectors: []string{"node.TestNoReceiptWithoutFinalityOrWithoutAQuorumOfSignatures"},
}, {
	name: "no fingerprint check", file: "round/batch.go",
	original: "if !context.Layout.MatchesFingerprint(", replacement: "if false && !context.Layout.MatchesFingerprint(",
	detectors: []string{
		"node/custody.TestOnlyTheTrueShardIsAcknowledged",
		"node/aggregator.TestSumIsExactWithGarbageCommittedWrongShardsAndWrongSums",
	},
}, {
	name: "acknowledgement omits the fingerprints", file: "protocol/batch.go",
	original: `domain.Hash("manifest", manifest)`, replacement: `domain.Hash("manifest", manifest.Commitment)`,
	detectors: []string{
		"protocol.TestEachFieldIsSigned", "node/custody.TestShardsOfTwoCodewordsAreNotCertifiedTogether",
	},
}, {
	name:        "shares released before the close is final",
	file:        "round/close.go",
	original:    "if state.Phase != protocol.PhaseRecovery {",
	replacement: "if state.Phase != protocol.PhaseRecovery && (state.Roster == nil || len(state.noticeTimes) == 0) {",
	detectors: []string{
		"testing/privacy.TestBothSecretsOfOneWorkstation", "testing/privacy.TestSharesInAnAbortedRound",
	},
}, {
	name: "no neighbor rule", file: "round/abort_rule.go",
	original: "FindIsolated(isSurvivor, expected)", replacement: "FindIsolated(isSurvivor, 0)",
	detectors: []string{
		"testing/privacy.TestChosenDropoutsAroundAVictim",
		"round.TestIsolatedWorkstationAbortsARoundWithEnoughSurvivors",
	},
}, {
	name: "no duplicate check", file: "round/batch.go",
	original: "return isCredited\n", replacement: "return isCredited && false\n",
	detectors: []string{"node.TestOverlappingBatchesCreditAWorkstationOnce"},
}, {
	name: "encryption context omits the workstation", file: "secagg/escrow/encryption.go",
	original: `"share-encryption", workstation, commitments`, replacement: `"share-encryption", commitments`,
	detectors: []string{"testing/privacy.TestCopiedCiphertexts"},
}, {
	name: "secrets mask a second update",
	file: "client/submission/participation.go",
	original: "*participation.secrets = escrow.Secrets{}\n\tparticipation.secrets = nil\n\t" +
		"participation.roster.content = nil",
	replacement: "",
	detectors:   []string{"testing/privacy.TestSecondUpdateUnderTheSameMasks"},
}, {
	name: "notice does not wait for known certificates", file: "node/deadline/notice.go",
	original: "if timer.isCertificatePending() {", replacement: "if false {",
	detectors: []string{"node/deadline.TestLeaderCannotCloseOverACertificateThatItLacks"},
}}

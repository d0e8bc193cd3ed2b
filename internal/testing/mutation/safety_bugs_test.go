package mutation

// safetyBugs can fork the ledger or give a receipt too early.
var safetyBugs = []bug{{
	name:        "quorum 39",
	file:        "identity/committee.go",
	original:    "(validatorCount + GetFaultLimit(validatorCount) + 2) / 2",
	replacement: "2*GetFaultLimit(validatorCount) + 1",
	detectors:   []string{"ledger/safety.TestQuorumsShareAnHonestValidator", "ledger.TestSplitStallsAndResumes"},
}, {
	name:        "vote before the sync",
	file:        "ledger/consensus/proposal.go",
	original:    "replica.broadcastSigned(KindVote, vote)",
	replacement: "replica.send(AllPeers, KindVote, vote); replica.sendSigned(replica.self, KindVote, vote)",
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
	file:     "node/queries.go",
	original: "source.respondWithProof(creditIndex, protocol.Response{})",
	replacement: "source.request.Respond(&protocol.Response{Proof: &auditlog.Proof{Entry: " +
		"string(source.node.log.ReadEntries(creditIndex, creditIndex+1)[0])}})",
	detectors: []string{"node.TestNoReceiptWithoutFinalityOrWithoutAQuorumOfSignatures"},
}, {
	name: "a voter lags without limit", file: "ledger/voting.go",
	original: "!instance.hasCertifiedChain() ||", replacement: "",
	detectors: []string{"ledger.TestNoVoteForAnEmptyBlockWithoutThePayloadsOfItsParent"},
}, {
	name: "signatures follow other rules than ZIP-215", file: "identity/ed25519.go",
	original: "voi.VerifyOptionsZIP_215", replacement: "voi.VerifyOptionsFIPS_186_5",
	detectors: []string{"identity.TestVerdictsEqualThoseOfAnIndependentLibrary"},
}, {
	name: "names follow the toolchain's Unicode tables", file: "membership/name.go",
	original: "canonical.IsPrintable(character)", replacement: "strconv.IsPrint(character)",
	detectors: []string{"membership.TestNameRuleDoesNotFollowTheUnicodeVersion"},
}}

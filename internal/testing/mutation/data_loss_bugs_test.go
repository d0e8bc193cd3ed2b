package mutation

// dataLossBugs fork or stall a ledger whose quorum has lost its data, or hide the loss.
var dataLossBugs = []bug{{
	name: "data loss: restored answers count as intact", file: "ledger/consensus/data_loss.go",
	original: "return !answer.isRestored", replacement: "return true",
	detectors: []string{"ledger.TestRestoredQuorumWaitsForASilentSurvivor", "testing/quorumloss.TestQuorumLoss"},
}, {
	name: "data loss: a single restore waits for all", file: "ledger/consensus/data_loss.go",
	original: "if intactCount > len", replacement: "if intactCount-1 > len",
	detectors: []string{"ledger.TestRestoredValidatorNeedsOnlyAQuorum"},
}, {
	name: "data loss: a peer's height need not be reached", file: "ledger/consensus/data_loss.go",
	original: " || answer.height > replica.executedHeight", replacement: "",
	detectors: []string{"ledger.TestRestoredQuorumWaitsForASnapshotThatNoCertificateShows"},
}, {
	name: "data loss: a confirmation counts as an intact disk", file: "ledger/consensus/data_loss.go",
	original: "< max(confirmation.view, state.Floor+1)", replacement: "< 0",
	detectors: []string{"ledger.TestLossNeedsTheConfirmationOfAQuorum"},
}, {
	name: "data loss: a vote beside a longer log", file: "node/node.go",
	original: "return node.catchup.IsBehind()", replacement: "return false",
	detectors: []string{"node.TestNoVoteBesideALongerCertifiedLog"},
}, {
	name: "data loss: lost blocks are never replaced", file: "ledger/data_loss.go",
	original: "instance.voteForResumption(now)", replacement: "",
	detectors: []string{"ledger.TestLedgerResumesWithoutItsCertifiedBlocks"},
}, {
	name: "data loss: a silent validator's blocks are replaced", file: "ledger/data_loss.go",
	original: "!peer.isAlive(now) ||", replacement: "peer == nil ||",
	detectors: []string{"ledger.TestNoResumptionWhileAValidatorIsSilent"},
}, {
	name: "data loss: an intact validator votes for a resumption", file: "ledger/data_loss.go",
	original: "!replica.HasDataLoss() || !replica.IsRecovered()", replacement: "!replica.IsRecovered()",
	detectors: []string{"ledger.TestIntactValidatorsKeepTheirLocksUntilALossIsConfirmed"},
}, {
	name: "data loss: only a voter holds a certified block", file: "ledger/instance.go",
	original: "instance.storeBlock(block)", replacement: "",
	companions: []bug{{file: "ledger/chain.go", original: "instance.trackBlock(empty)", replacement: ""}},
	detectors:  []string{"ledger.TestValidatorThatDidNotVoteHoldsItsCertifiedChain"},
}, {
	name: "data loss: a halt keeps a certificate without its block", file: "ledger/halt.go",
	original:    "return missing == nil && blocks[0]",
	replacement: "return missing != nil && missing.Height == header.Height || missing == nil && blocks[0]",
	detectors:   []string{"ledger.TestHaltDiscardsACertificateWithoutItsBlock"},
}, {
	name: "data loss: the survivor keeps its term", file: "ledger/consensus/retransmit.go",
	original: "replica.recordStatedTerm(from, status.RequestedTerm)", replacement: "",
	detectors: []string{"ledger.TestSurvivorReturnsToTheTermOfARestoredQuorum"},
}, {
	name: "data loss: nobody reports lost rounds", file: "protocol/rollback.go",
	original: "return !status.IsWaiting() &&", replacement: "return false && !status.IsWaiting() &&",
	detectors: []string{
		"../workstation.TestClientReportsOnlyAProvenRollback",
		"light.TestGatewayReportsLostRoundsOnlyOnceTheLedgerContinuesWithoutThem",
	},
}, {
	name: "data loss: waiting validators prove lost rounds", file: "protocol/rollback.go",
	original: "return !status.IsWaiting() &&", replacement: "return",
	detectors: []string{
		"../workstation.TestClientReportsOnlyAProvenRollback",
		"light.TestGatewayReportsLostRoundsOnlyOnceTheLedgerContinuesWithoutThem",
	},
}, {
	name: "data loss: a share key outlives a lost round", file: "node/roles.go",
	original: "manager.deleteSecretsOfLostRounds()", replacement: "manager.releases.lastRound = 0",
	detectors: []string{"node.TestEmptiedQuorumRefusesALostCheckIn"},
}, {
	name: "data loss: a missing record means no release", file: "node/release_guard.go",
	original: "case isRestored || hadRecord:", replacement: "case hadRecord:",
	detectors: []string{"node.TestEmptiedQuorumWithoutReleaseRecordsRefusesALostCheckIn"},
}, {
	name: "data loss: a deleted record means no release", file: "node/release_guard.go",
	original: "case isRestored || hadRecord:", replacement: "case isRestored:",
	detectors: []string{"node.TestCopiedQuorumWithoutReleaseRecordsRefusesALostCheckIn"},
}, {
	name: "data loss: a lost round is closed again", file: "round/execute.go",
	original: "state.abortRound(errClosureLost)", replacement: "",
	detectors: []string{"node.TestSurvivorsReleaseNoShareOfARoundThatAQuorumHasLost"},
}, {
	name: "data loss: only a release causes a failure notice", file: "node/release_guard.go",
	original: "guard.state.Domain.Round == guard.rejoinedRound", replacement: "false",
	detectors: []string{"node.TestPartiallyReleasedRoundIsNotClosedAgain"},
}, {
	name: "data loss: the share keys outlive a lost roster", file: "node/release_guard.go",
	original: "guard.loadedRosterRound = guard.lastRound", replacement: "",
	detectors: []string{"node.TestCheckInOfAPartiallyReleasedRoundIsRefused"},
}, {
	name: "data loss: f failure notices abort the uploads", file: "round/execute.go",
	original: ">= state.Committee.GetThreshold()", replacement: ">= state.Committee.GetThreshold()-1",
	detectors: []string{"node.TestFailureNoticesOfFaultyValidatorsDoNotAbortTheUploads"},
}, {
	name: "data loss: shares are released under two closures", file: "node/closure_record.go",
	original: "digest != guard.lastClosure", replacement: "false",
	detectors: []string{"node.TestValidatorReleasesNoShareUnderASecondClosure"},
}, {
	name: "data loss: shares leave before a quorum has recorded", file: "node/aggregator/unmask.go",
	original: "CheckClosure(); isConfirmed {", replacement: "CheckClosure(); isConfirmed || true {",
	detectors: []string{"node.TestSharesWaitForAQuorumOfClosureRecords"},
}, {
	name: "data loss: records after a loss confirm a closure", file: "node/closure_record.go",
	original: "recordCount-afterLossCount >", replacement: "recordCount+afterLossCount >",
	detectors: []string{"node.TestSurvivorsReleaseNoShareUnderASecondClosure"},
}, {
	name: "data loss: each wipe costs the share key", file: "node/release_guard.go",
	original:    "case hasRecord:\n\tcase !errors.Is(err, fs.ErrNotExist):",
	replacement: "case hasRecord && !isRestored:\n\tcase !hasRecord && !errors.Is(err, fs.ErrNotExist):",
	detectors:   []string{"node.TestWipesInSuccessiveRoundsCostNoShareKey"},
}, {
	name: "data loss: caught up without the log", file: "cli/operator/completeness.go",
	original: "case status.MissingEntryCount > 0:", replacement: "case false:",
	detectors: []string{"cli/operator.TestWaitCoversTheLogAndTheModels"},
}}

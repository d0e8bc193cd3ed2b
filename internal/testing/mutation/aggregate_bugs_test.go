package mutation

// aggregateBugs can make the aggregate differ from the sum of the credited updates.
var aggregateBugs = []bug{{
	name: "chain accepts a sibling", file: "round/chain.go",
	original:    "case GetBatchStatus(state,",
	replacement: "case !state.hasCreditedMember(commitment): state.extendChain(batch); case GetBatchStatus(state,",
	detectors:   []string{"round.TestLedgerAcceptsOnlyAChildOfTheHead"},
}, {
	name: "chain increment is not checked", file: "round/batch.go",
	original: "if !isMatch {", replacement: "if !isMatch && false {",
	detectors: []string{"node/custody.TestChildIsAcknowledgedOnlyAsItsParentPlusItsMembers"},
}, {
	name: "chain child is signed without its parent", file: "node/custody/chain.go",
	original: "case parentShard != nil:", replacement: "case true:",
	detectors: []string{"node/custody.TestChildWaitsForItsParentOrItsOwnFinalization"},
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
	name: "a result vote without the seed", file: "node/aggregator/result.go",
	original: "hasSeed := aggregator.masks != nil", replacement: "hasSeed := true",
	detectors: []string{"node/aggregator.TestValidatorThatExpandsNoStripeVotesForTheSameSeed"},
}, {
	name: "spool: an upload in progress stays in the sealed sum", file: "core/gateway/upload_sum.go",
	original: "source.applyChunk(index, chunk, field.SubtractVector)", replacement: "",
	detectors: []string{"core/gateway.TestUploadInProgressIsInNoBatchUntilItIsComplete"},
}, {
	name: "spool: a sum is used after a failed move", file: "core/gateway/upload_sum.go",
	original: "return !sum.isCorrupt.Load()", replacement: "return true",
	detectors: []string{"core/gateway.TestAbandonedUploadLeavesTheSumEvenIfItsFileIsCorrupt"},
}, {
	name: "spool: a dropped member stays in the sum", file: "core/gateway/upload_vector.go",
	original: "applyTerms(subtracted,", replacement: "applyTerms(subtracted[:0],",
	detectors: []string{"core/gateway.TestSpooledMemberWithAWrongFingerprintIsBlamedAndSubtracted"},
}, {
	name: "a codeword needs one digest less", file: "node/aggregator/decode.go",
	original: "matchCount >= 2*layout.RowCount-1", replacement: "matchCount >= 2*layout.RowCount-2",
	detectors: []string{"node/aggregator.TestWrongCodewordWithOneDigestTooFewIsRejected"},
}, {
	name: "a block is compared in its first stripe only", file: "node/aggregator/decode.go",
	original:    "slices.EqualFunc(current.stripes, current.candidate.codewords,",
	replacement: "slices.EqualFunc(current.stripes[:1], current.candidate.codewords[:1],",
	detectors:   []string{"node/aggregator.TestWrongCodewordWithOneDigestTooFewIsRejected"},
}, {
	name: "the result vote precedes the ordered shares", file: "node/aggregator/result.go",
	original: "&& isReleaseOrdered {", replacement: "&& (isReleaseOrdered || true) {",
	detectors: []string{"node/aggregator.TestUnmaskingDoesNotWaitForTheOrderOfTheSharesButTheVoteDoes"},
}, {
	name: "f announcements prove a stripe", file: "node/aggregator/stripes.go",
	original: "GetThreshold()-part.matchCount", replacement: "GetThreshold()-1-part.matchCount",
	detectors: []string{"node/aggregator.TestStripeThatOnlyFaultyValidatorsAnnounceIsNotUsed"},
}, {
	name: "a stripe need not match its digest", file: "node/aggregator/stripe_exchange.go",
	original: "if digest != fetched.digest {", replacement: "if digest == (wire.Digest{}) {",
	detectors: []string{"node/aggregator.TestStripeThatDiffersFromItsAnnouncementIsFetchedAgain"},
}}

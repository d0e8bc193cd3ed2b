package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a codeword needs one digest less", file: "node/aggregator/decode.go",
		original: "matchCount >= 2*layout.RowCount-1", replacement: "matchCount >= 2*layout.RowCount-2",
		detectors: []string{"node/aggregator.TestWrongCodewordWithOneDigestTooFewIsRejected"},
	}, bug{
		name: "faulty validators set the round trip", file: "ledger/round_trip.go",
		original: "roundTrips[quorum-1]", replacement: "roundTrips[quorum]",
		detectors: []string{"ledger.TestLeadersThatProposeAndStallCannotRaiseTheTimeout"},
	}, bug{
		name: "the view timeout ignores the round trip", file: "ledger/timeout.go",
		original: "max(afterFailures, instance.getNetworkTimeout())", replacement: "afterFailures",
		detectors: []string{"ledger.TestSuddenCongestionReplacesNoLeader"},
	}, bug{
		name: "faulty validators set the throughput", file: "transfer/pacing/sample.go",
		original: "throughputs[count/2]", replacement: "throughputs[count-1]",
		detectors: []string{"transfer/pacing.TestFaultyPeersCannotChangeTheRate"},
	}, bug{
		name: "the view timeout falls with the first fast pong", file: "ledger/round_trip.go",
		original: "return meter.peak", replacement: "return current",
		detectors: []string{"ledger.TestTimeoutOutlastsThePayloadQueueThatRaisedIt"},
	}, bug{
		name: "the result vote precedes the ordered shares", file: "node/aggregator/aggregator.go",
		original: "&& isReleaseOrdered {", replacement: "&& (isReleaseOrdered || true) {",
		detectors: []string{"node/aggregator.TestUnmaskingDoesNotWaitForTheOrderOfTheSharesButTheVoteDoes"},
	})
}

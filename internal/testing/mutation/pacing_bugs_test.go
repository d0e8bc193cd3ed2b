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
		name: "faulty validators set the queueing delay", file: "transport/pacing/probes.go",
		original: "open.delays[(len(open.delays)-1)/2]", replacement: "open.delays[len(open.delays)-1]",
		detectors: []string{"transport/pacing.TestFaultyPeersCannotChangeTheRate"},
	})
}

package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a probe needs more replies than a quorum has peers", file: "transport/pacing/probes.go",
		original: "identity.GetQuorum(peerCount+1)-1", replacement: "identity.GetQuorum(peerCount+1)",
		detectors: []string{"transport/pacing.TestSchedulerFindsTheRateWithExactlyAQuorum"},
	}, bug{
		name: "each late shard sum postpones the request for all", file: "node/aggregator/decode.go",
		original: "(isCandidateRefuted || waitTime >= 2*timeout)", replacement: "isCandidateRefuted",
		detectors: []string{"node/aggregator.TestStaggeredSumsPostponeTheRequestOnlyOnce"},
	})
}

package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a voter lags without limit", file: "ledger/voting.go",
		original: "!instance.hasCertifiedChain() ||", replacement: "",
		detectors: []string{"ledger.TestNoVoteForAnEmptyBlockWithoutThePayloadsOfItsParent"},
	}, bug{
		name: "a lagging validator blames the leader", file: "ledger/pacemaker.go",
		original: "reachedAt := pacemaker.watermark.reachedAt", replacement: "reachedAt := now",
		detectors: []string{"ledger.TestLaggingValidatorDoesNotBlameTheLeaderForAnObsoletePayload"},
	})
}

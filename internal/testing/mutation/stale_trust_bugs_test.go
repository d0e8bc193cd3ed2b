package mutation

func init() {
	bugs = append(bugs, bug{
		name: "blocks before the peers prove their epochs", file: "node/trust.go",
		original: " || guard.catchup.IsReturning()", replacement: "",
		detectors: []string{"node/catchup.TestReturningValidatorFinalizesNoBlockOfAnEndedEpoch"},
	}, bug{
		name: "a lagging validator votes in an ended epoch", file: "node/trust.go",
		original: " || kind == consensus.KindTimeout", replacement: "",
		detectors: []string{"node/catchup.TestLaggingValidatorDoesNotVoteInAnEpochProvenToHaveEnded"},
	})
}

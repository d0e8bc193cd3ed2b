package mutation

func init() {
	bugs = append(bugs, bug{
		name: "the proposer chooses a new validator's share key", file: "governance/change.go",
		original: "return change.verifyRequest()", replacement: "return nil",
		detectors: []string{"governance.TestProposerCannotSubstituteTheShareKey"},
	}, bug{
		name: "an ambiguous ID needs no digest", file: "cli/operator/approval.go",
		original: "len(awaitingIDs) > 1", replacement: "false",
		detectors: []string{"cli/operator.TestApprovalWithoutADigestMustBeUnambiguous"},
	}, bug{
		name: "a model of an ended epoch is exported", file: "cli/model_source.go",
		original: "&& source.opening.Domain.Epoch == verifier.GetEpoch()", replacement: "",
		detectors: []string{"cli.TestEndedEpochSuppliesNoModelIfOneValidatorIsHonest"},
	})
}

package mutation

func init() {
	bugs = append(bugs, bug{
		name: "the proposer chooses a new validator's share key", file: "governance/change.go",
		original: "return change.verifyRequest()", replacement: "return nil",
		detectors: []string{"governance.TestProposerCannotSubstituteTheShareKey"},
	})
}

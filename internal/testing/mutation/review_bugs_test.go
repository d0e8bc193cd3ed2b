package mutation

func init() {
	bugs = append(bugs, bug{
		name: "a sample needs more paths than a quorum has peers", file: "transfer/pacing/sample.go",
		original: "identity.GetQuorum(validatorCount)-1", replacement: "identity.GetQuorum(validatorCount)",
		detectors: []string{"transfer/pacing.TestRateIsFoundWithExactlyAQuorum"},
	})
}

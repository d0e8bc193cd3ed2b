package mutation

func init() {
	bugs = append(bugs, bug{
		name: "no noise by default", file: "membership/encoding.go",
		original: "defaultNoiseRatio      = 0.5", replacement: "defaultNoiseRatio = 0",
		detectors: []string{"testing/privacy.TestDifferencingAfterARollback"},
	}, bug{
		name: "any aggregate is applied", file: "model/budget.go",
		original: "norm <= maxNorm", replacement: "len(sketches) > 0",
		detectors: []string{"model.TestAggregateIsAppliedScaledOrSkipped"},
	}, bug{
		name: "an aggregate above its budget is not scaled", file: "model/aggregate.go",
		original: "if test.Norm > test.Budget {", replacement: "if false {",
		detectors: []string{"model.TestAggregateIsAppliedScaledOrSkipped"},
	}, bug{
		name: "rounding to nearest", file: "model/noise.go",
		original: "int64(fraction)", replacement: "int64(fraction&0|1<<31)",
		detectors: []string{"model.TestSmallStepsOfManyMembersAddUp"},
	}, bug{
		name: "one hospital sets the norm limit", file: "round/norm_limit.go",
		original: "levels[len(levels)-threshold]", replacement: "levels[len(levels)-1]",
		detectors: []string{"round.TestFalseReportsDoNotMoveTheNormLimitAwayFromTheHonestRange"},
	}, bug{
		name: "guests report norms", file: "node/norm_reports.go",
		original: "state.Directory.GetEligibleHospital(workstation) == int(self)", replacement: "true",
		detectors: []string{"node.TestGuestsDoNotMoveTheNormLimit"},
	}, bug{
		name: "a result vote without the seed", file: "node/aggregator/aggregator.go",
		original: "hasSeed := aggregator.masks != nil", replacement: "hasSeed := true",
		detectors: []string{"node/aggregator.TestValidatorThatExpandsNoStripeVotesForTheSameSeed"},
	})
}

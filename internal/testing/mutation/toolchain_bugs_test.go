package mutation

func init() {
	bugs = append(bugs, bug{
		name: "names follow the toolchain's Unicode tables", file: "membership/name.go",
		original: "canonical.IsPrintable(character)", replacement: "strconv.IsPrint(character)",
		detectors: []string{"membership.TestNameRuleDoesNotFollowTheUnicodeVersion"},
	}, bug{
		name: "variances have no floor", file: "model/aggregate.go",
		original: "if step.isVariance {", replacement: "if false {",
		detectors: []string{"model.TestVarianceFallsAtMostToAQuarterAndStaysPositive"},
	})
}

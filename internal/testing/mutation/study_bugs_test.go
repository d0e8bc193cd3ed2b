package mutation

func init() {
	bugs = append(bugs, []bug{
		{
			name: "study: one workstation's metric is published", file: "round/evaluation.go",
			original:    "mean.Coverage < (1+largestShare)/2",
			replacement: "mean.Coverage < largestShare/2",
			detectors:   []string{"node.TestMetricIsPublishedOnlyIfMostWorkstationsReportIt"},
		},
		{
			name: "study: metrics have no noise", file: "model/metrics.go",
			original:    "metricNoiseDeviation * math.Sqrt(drawCount)",
			replacement: "0 * math.Sqrt(drawCount)",
			detectors:   []string{"model.TestAggregatesExposeNoSingleMetric"},
		},
		{
			name: "study: negative votes count", file: "model/tally.go",
			original:    "count < 0 || ",
			replacement: "",
			detectors:   []string{"model.TestForgedVotesDiscardAMetric"},
		},
		{
			name: "study: the noise covers only the channels that have changed", file: "model/noise_allocation.go",
			original:    "gain*(value*value)",
			replacement: "0*value",
			detectors:   []string{"model.TestDifferencingExposesNoTensor"},
		},
		{
			name: "study: the best model is deleted", file: "round/retention.go",
			original:    "candidate.IsBest || ",
			replacement: "",
			detectors:   []string{"node.TestBestModelIsRetainedAndOnlyALastingDropAlerts"},
		},
		{
			name: "study: a rollback loses the optimizer state", file: "round/lineage.go",
			original:    "added.OptimizerState = target.OptimizerState",
			replacement: "",
			detectors: []string{
				"node.TestRollbackRestoresTheModelItsRulesAndItsOptimizer",
				"testing/simulation.TestMetricsAndRollbacksUnderGeneratedFaults",
			},
		},
	}...)
}

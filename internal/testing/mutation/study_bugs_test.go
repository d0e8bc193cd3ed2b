package mutation

func init() {
	bugs = append(bugs, []bug{
		{
			name: "study: one workstation's metric is published", file: "round/evaluation.go",
			original:    "mean.Coverage < (1+largestShare)/2",
			replacement: "mean.Coverage == 0",
			detectors:   []string{"node.TestMetricIsPublishedOnlyIfMostWorkstationsReportIt"},
		},
		{
			name: "study: metrics have no noise", file: "model/metrics.go",
			original:    "factor * encoding.GetMetricDeviation()",
			replacement: "0.0",
			detectors:   []string{"model.TestMetricsHaveNoiseAndFitTheBudgetBesideAClippedUpdate"},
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
			detectors:   []string{"node.TestRollbackRestoresTheModelItsRulesAndItsOptimizer"},
		},
	}...)
}

package mutation

func init() {
	bugs = append(bugs, bug{
		name: "one inflated variance takes a statistic's noise", file: "model/noise_allocation.go",
		original:    "float64(difference*difference)) / 2",
		replacement: "0*difference)",
		detectors:   []string{"model.TestInflatedVarianceDoesNotTakeTheNoiseOfOtherChannels"},
	})
}

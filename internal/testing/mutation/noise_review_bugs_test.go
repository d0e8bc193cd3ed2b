package mutation

func init() {
	bugs = append(bugs, bug{
		name: "one inflated channel takes the noise of the others", file: "model/noise_allocation.go",
		original:    "float64(difference*difference)",
		replacement: "0*difference",
		detectors:   []string{"model.TestInflatedChannelDoesNotTakeTheNoiseOfOthers"},
	})
}

package mutation

func init() {
	bugs = append(bugs, bug{
		name: "another hospital may report failures", file: "node/failure_reports.go",
		original: "!session.isOwnWorkstation()", replacement: "false",
		detectors: []string{"node/statistics.TestValidatorKeepsOnlyLatestValidReportOfOwnWorkstation"},
	}, bug{
		name: "the message of a trainer reaches the dashboard", file: "agent/failure_report.go",
		original: "record.Reason = withheldTrainerReason", replacement: "record.Reason += withheldTrainerReason",
		detectors: []string{"agent.TestFailureOnTheSocketIsRecordedAndCostsOneRound"},
	})
}

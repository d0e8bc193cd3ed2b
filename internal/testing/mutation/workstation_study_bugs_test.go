package mutation

// workstationStudyBugs let a workstation take part in a study without consent, budget or a current result.
var workstationStudyBugs = []bug{{
	name: "study: a consent needs no signature", file: "client/submission/task.go",
	original:    "consent.Terms != terms.ComputeDigest(ledger) || !consent.Verify(ledger)",
	replacement: "consent.Terms != terms.ComputeDigest(ledger)",
	detectors:   []string{"client/submission.TestQuorumCannotJoinAStudyForAHospital"},
}, {
	name: "study: any key joins for a hospital", file: "client/submission/task.go",
	original: "case !isKnownKey", replacement: "case false && !isKnownKey",
	detectors: []string{"client/submission.TestQuorumCannotJoinAStudyForAHospital"},
}, {
	name: "study: any delivered trainer runs", file: "agent/study.go",
	original: "agent.AllowedTrainer != digest", replacement: `digest == ""`,
	detectors: []string{"agent.TestDeliveredCodeRunsOnlyWithItsAllowedDigest"},
}, {
	name: "study: a second directory has a new budget", file: "../workstation/mask.go",
	original:    "round.participation.GetCharges()",
	replacement: "round.participation.GetCharges().Subtract(round.participation.GetCharges())",
	detectors:   []string{"agent.TestSecondDirectoryWithTheSameKeyHasNoNewBudget"},
}, {
	name: "study: a withdrawn task's run goes on", file: "agent/advance_run.go",
	original: " || !agent.advance.task.IsSame(task)", replacement: "",
	detectors: []string{"agent.TestResultOutlastsAPostponedRoundButNotAPause"},
}}

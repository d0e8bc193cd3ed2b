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
}, {
	name: "agent: a stored result is submitted for a later task", file: "agent/advance_result_file.go",
	original:    " && stored.Round == source.GetTaskNumber()",
	replacement: "",
	detectors:   []string{"agent.TestStoredResultOfAWithdrawnTaskIsDiscarded"},
}, {
	name: "agent: a gateway's list certifies any name", file: "../workstation/certified_name.go",
	original:    "index < 0 || digest != opening.GetEnrollmentDigest(client.hospital)",
	replacement: "index < 0",
	detectors:   []string{"../workstation.TestOnlyGatewayCannotDenyAReplacedKeysCreditBeforeTheFirstCredit"},
}, {
	name: "agent: one validator ends a backoff for all hospitals", file: "node/awaited_studies.go",
	original:    "bypassedCount = 1",
	replacement: "bypassedCount++",
	detectors:   []string{"node.TestOneValidatorDoesNotEndABackoffForHospitalsInService"},
}}

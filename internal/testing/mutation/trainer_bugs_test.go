package mutation

func init() { bugs = append(bugs, trainerBugs...) }

var trainerBugs = []bug{{
	name: "trainer: gets a task that it cannot finish", file: "agent/socket_handlers.go",
	original:    "afterRound = max(afterRound, offered.round)",
	replacement: "",
	detectors:   []string{"agent.TestSlowRunCostsOnlyTheRoundsThatItOverlaps"},
}, {
	name: "trainer: gets a task after the roster is sealed", file: "agent/round.go",
	original:    "if isCountUsable && hasReturned {",
	replacement: "if false {",
	detectors:   []string{"agent.TestTrainerThatReturnsAfterTheRosterGetsTheNextRound"},
}, {
	name: "trainer: gets a partial download unverified", file: "../workstation/download.go",
	original:    "err = round.SetModel(model)",
	replacement: "_ = round.SetModel(model)",
	detectors:   []string{"../workstation.TestPartialDownloadIsVerifiedAndFallsBackToTheWholeModel"},
}}

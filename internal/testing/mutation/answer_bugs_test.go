package mutation

func init() { bugs = append(bugs, answerBugs...) }

var answerBugs = []bug{{
	name: "answer: update is uploaded although it is not stored", file: "../workstation/update_store.go",
	original:    "return nil, failure",
	replacement: "return &obligation{round: round}, nil",
	detectors:   []string{"../workstation.TestUpdateIsStoredBeforeItCanBeUploaded"},
}, {
	name: "answer: validator may repeat its question", file: "../workstation/answer.go",
	original:    "sent == protocol.SubmitAnswer && standing.Question != nil",
	replacement: "false",
	detectors:   []string{"../workstation.TestRepeatedDemandIsAFailureOfTheValidator"},
}, {
	name: "answer: agent ends without its last one", file: "agent/agent.go",
	original:    "return agent.waitForLastAnswers(ctx)",
	replacement: "return nil",
	detectors:   []string{"agent.TestAgentAnswersBeforeItEndsAfterLastRound"},
}, {
	name: "answer: wait for sketch shards follows that for sums", file: "node/aggregator/sketches.go",
	original:    "collector.requestedAt = aggregator.closedAt",
	replacement: "collector.requestedAt = aggregator.Host.Now()",
	detectors:   []string{"testing/simulation.TestInvestigatedRoundsEndDespiteStallsAndRestarts"},
}}

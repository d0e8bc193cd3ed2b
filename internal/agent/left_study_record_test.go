package agent

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// checkInterruptedRecord stops an agent during a round, and restarts it after the round's end.
func checkInterruptedRecord(t *testing.T, hasLeft bool) error {
	const index = 3
	cluster := newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, index)
	_, stopAgent := cluster.startStudyAgent(index, Options{Study: "lung"})
	round, _, err := cluster.connectTrainer(index, "lung").fetchTask(t.Context(), 0)
	requireNoError(t, err)
	stopAgent()
	var stopOtherAgents []func()
	for otherIndex := range index {
		_, stop := cluster.startStudyAgent(otherIndex, Options{Study: "lung"})
		stopOtherAgents = append(stopOtherAgents, stop)
		cluster.startStudyTrainer(otherIndex, "lung", func() {})
	}
	cluster.waitForCredits(0, "lung", 2)
	for _, stop := range stopOtherAgents {
		stop()
	}
	if hasLeft {
		cluster.submitConsent("lung", index, true)
	}
	time.Sleep(longTimeout)
	checkRecord := func() error {
		record, err := cluster.getDirectory(index).GetStudyDirectory("lung").LoadRecord(round)
		requireNoError(t, err)
		if record.Outcome == workstation.OutcomeUnknown {
			return fmt.Errorf("round %d has outcome %q, expected a final one", round, record.Outcome)
		}
		return nil
	}
	if checkRecord() == nil {
		t.Fatalf("round %d has a final outcome before the restart, expected none", round)
	}
	cluster.startStudyAgent(index, Options{Study: "lung"})
	if hasLeft {
		cluster.waitForState(index, "lung", "has left")
	}
	time.Sleep(longTimeout)
	return checkRecord()
}

func TestRestartCompletesTheRecordOfAJoinedStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkInterruptedRecord(t, false)) })
}

func TestRestartCompletesTheRecordOfALeftStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) { requireNoError(t, checkInterruptedRecord(t, true)) })
}

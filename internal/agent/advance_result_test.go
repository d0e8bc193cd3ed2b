package agent

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// stopAgentWithResult returns once agent 0 has stopped between a run and its round, which waits for workstation 3.
func stopAgentWithResult(t *testing.T, update []byte) (cluster *studyCluster, number uint64) {
	cluster = newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "60s"}, nil, 0, 1, 2, 3)
	cluster.createStudy(membership.Plan{Name: "heart"}, nil, nil, 1, 2, 3)
	for index := 1; index < hospitalCount; index++ {
		cluster.appendConfig(index, "[studies.lung]\n[studies.heart]\n")
		cluster.startStudyAgent(index, Options{})
		cluster.startStudyTrainer(index, "lung", func() {})
		cluster.startStudyTrainer(index, "heart", func() { time.Sleep(2 * time.Second) })
	}
	cluster.waitForCredits(1, "heart", 1)
	_, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
	client := cluster.connectTrainer(0, "lung")
	number, _, err := client.fetchTask(t.Context(), 0)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, _ = client.sendUpdate(ctx, number, update)
	stop()
	return cluster, number
}

func TestResultThatWasTrainedInAdvanceOutlastsARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		update := encodeModel("", 1, 1)
		cluster, number := stopAgentWithResult(t, update)
		path := cluster.getDirectory(0).GetStudyDirectory("lung").getAdvanceResultPath()
		if content, err := os.ReadFile(path); err != nil || bytes.Contains(content, update) {
			t.Errorf("the file has error %v or the plaintext, expected the encrypted result", err)
		}
		cluster.startStudyAgent(0, Options{Study: "lung"})
		client := cluster.connectTrainer(0, "lung")
		client.requireOutcome(t, number, encodeModel("", 2, 2), workstation.OutcomeRefused)
		client.requireOutcome(t, number, update, workstation.OutcomeFinalized)
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s outlasts the credit", path)
		}
	})
}

// With one study, the round opens at once, so the agent checks in long before the others have trained.
func TestRestartAfterAnEarlyCheckInKeepsTheCredit(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"before the roster": 0, "after the roster": 16 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newStudyCluster(t)
				settings := map[string]string{"training_time": "30s", "submit_timeout": "10s"}
				cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
				for index := 1; index < hospitalCount; index++ {
					cluster.startStudyAgent(index, Options{Study: "lung"})
					cluster.startStudyTrainer(index, "lung", func() { time.Sleep(20 * time.Second) })
				}
				_, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
				cluster.startStudyTrainer(0, "lung", func() {})
				cluster.waitForCredits(0, "lung", 1)
				time.Sleep(5 * time.Second)
				stop()
				time.Sleep(downtime)
				cluster.startStudyAgent(0, Options{Study: "lung"})
				if result := cluster.waitForCredits(0, "lung", 2)[1].Result; result != nil && result.DropoutCount > 0 {
					t.Errorf("the result is %+v, expected no dropout", result)
				}
			})
		})
	}
}

func TestStoredResultOfAWithdrawnTaskIsDiscarded(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, number := stopAgentWithResult(t, encodeModel("", 1, 1))
		cluster.submitLeadChange("lung", governance.PauseTraining)
		cluster.waitForState(1, "lung", statePaused)
		cluster.submitLeadChange("lung", governance.ResumeTraining)
		cluster.waitForState(1, "lung", stateActive)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		cluster.waitForCredits(1, "lung", 1)
		if records := cluster.listRecords(0, "lung", workstation.OutcomeFinalized); len(records) > 0 {
			t.Errorf("round %d has credited the result of the withdrawn task %d", records[0].Round, number)
		}
		if _, err := os.Stat(cluster.getDirectory(0).GetStudyDirectory("lung").getAdvanceResultPath()); err == nil {
			t.Error("the result of the withdrawn task is still stored")
		}
	})
}

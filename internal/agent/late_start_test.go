package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/workstation"
)

// The trainer needs 15 s of 16, cannot be interrupted, and starts 13 s after the first task.
func TestLateStartOfATrainerCostsFewRounds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{"training_time": "16s", "check_in_timeout": "2s"}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		first := cluster.waitForCredits(1, "lung", 1)[0].Round
		time.Sleep(11 * time.Second)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		client := cluster.connectTrainer(0, "lung")
		cluster.startInBackground(func(ctx context.Context) (err error) {
			for number := uint64(0); err == nil; {
				if number, _, err = client.fetchTask(ctx, number); err == nil {
					time.Sleep(15 * time.Second)
					_, err = client.sendUpdate(ctx, number, encodeModel("", 1, 1))
				}
			}
			return nil
		})
		credited := cluster.waitForCredits(0, "lung", 1)[0].Round
		lostCount := 0
		for _, record := range cluster.listRecords(1, "lung", workstation.OutcomeFinalized) {
			if first < record.Round && record.Round < credited {
				lostCount++
			}
		}
		if lostCount > 2 {
			t.Errorf("the workstation has lost %d rounds, expected at most 2", lostCount)
		}
		knownissue.ExpectFailure(t, "the first run overlaps the next task", func() error {
			if lostCount > 1 {
				return fmt.Errorf("the workstation has lost %d rounds, expected 1", lostCount)
			}
			return nil
		})
	})
}

func TestPunctualTrainerOfAWithdrawnTaskGetsTheNextOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{"training_time": "40s", "check_in_timeout": "2s"}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		cluster.startDeadlineTrainer("lung", 5*time.Second)
		time.Sleep(5 * time.Second)
		cluster.submitLeadChange("lung", governance.PauseTraining)
		cluster.waitForState(0, "lung", statePaused)
		cluster.submitLeadChange("lung", governance.ResumeTraining)
		expected := cluster.waitForCredits(1, "lung", 1)[0].Round
		if actual := cluster.waitForCredits(0, "lung", 1)[0].Round; actual != expected {
			t.Errorf("the first credit is in round %d, expected %d", actual, expected)
		}
	})
}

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
		knownissue.ExpectFailure(t, "the first run of an unknown trainer overlaps the next task", func() error {
			if lostCount > 1 {
				return fmt.Errorf("the workstation has lost %d rounds, expected 1", lostCount)
			}
			return nil
		})
	})
}

// The trainer needs 14 s of 16 and cannot be interrupted. Its workstation restarts 13 s into a task.
func TestRestartOfAKnownTrainerCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{"training_time": "16s", "check_in_timeout": "2s"}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		startWorkstation := func() (stop func()) {
			_, stop = cluster.startStudyAgent(0, Options{Study: "lung"})
			cluster.startStudyTrainer(0, "lung", func() { time.Sleep(14 * time.Second) })
			return stop
		}
		stop := startWorkstation()
		cluster.waitForCredits(0, "lung", 1)
		time.Sleep(time.Second)
		stop()
		time.Sleep(11 * time.Second)
		startWorkstation()
		credits := cluster.waitForCredits(0, "lung", 2)
		lostCount := 0
		for _, record := range cluster.listRecords(1, "lung", workstation.OutcomeFinalized) {
			if credits[0].Round < record.Round && record.Round < credits[1].Round {
				lostCount++
			}
		}
		if lostCount != 1 {
			t.Errorf("the workstation has lost %d rounds, expected 1", lostCount)
		}
	})
}

// The trainer needs 15 s of 16, and its workstation restarts 13 s into its first run.
func TestRestartInTheFirstRunCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{"training_time": "16s", "check_in_timeout": "2s"}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		_, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
		_, _, err := cluster.connectTrainer(0, "lung").fetchTask(t.Context(), 0)
		requireNoError(t, err)
		time.Sleep(13 * time.Second)
		stop()
		cluster.startStudyAgent(0, Options{Study: "lung"})
		cluster.startStudyTrainer(0, "lung", func() { time.Sleep(15 * time.Second) })
		credited := cluster.waitForCredits(0, "lung", 1)[0].Round
		if expected := cluster.waitForCredits(1, "lung", 2)[1].Round; credited != expected {
			t.Errorf("the first credit is in round %d, expected %d", credited, expected)
		}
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

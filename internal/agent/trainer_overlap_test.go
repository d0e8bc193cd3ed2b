package agent

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// forbidTrainerOverlap removes the key, as in the file of an earlier release.
func (cluster *studyCluster) forbidTrainerOverlap(index int) {
	path := cluster.getDirectory(index).joinPath(config.FileName)
	content, err := os.ReadFile(path)
	content = bytes.Replace(content, []byte("allow_trainer_overlap = true"), nil, 1)
	requireNoError(cluster.t, errors.Join(err, os.WriteFile(path, content, 0o600)))
}

// startSharedWorkstation returns a cluster whose workstation 0 serves two studies, and has no trainer yet. The others
// earn a credit in each round, and their trainers of heart take a second.
func startSharedWorkstation(t *testing.T, lungTime, heartTime string, allowsOverlap bool) *studyCluster {
	cluster := newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": lungTime}, nil, 0, 1, 2, 3)
	cluster.createStudy(membership.Plan{Name: "heart"}, map[string]string{
		"training_time": heartTime, "check_in_timeout": "4s", "submit_timeout": "8s",
	}, nil, 0, 1, 2, 3)
	if !allowsOverlap {
		cluster.forbidTrainerOverlap(0)
	}
	for index := range hospitalCount {
		cluster.appendConfig(index, "[studies.lung]\n[studies.heart]\n")
		cluster.startStudyAgent(index, Options{})
		if index > 0 {
			cluster.startStudyTrainer(index, "lung", func() {})
			cluster.startStudyTrainer(index, "heart", func() { time.Sleep(time.Second) })
		}
	}
	return cluster
}

// countLostRounds counts the rounds of study after the first credit of workstation 0 in which it has none.
func (cluster *studyCluster) countLostRounds(study string) (lostCount int) {
	firstRound := cluster.waitForCredits(0, study, 1)[0].Round
	for _, outcome := range []workstation.Outcome{OutcomeAbsent, workstation.OutcomeLate} {
		for _, record := range cluster.listRecords(0, study, outcome) {
			if record.Round > firstRound {
				lostCount++
			}
		}
	}
	return lostCount
}

func TestRunOfAnotherStudyCostsARoundOnlyWithoutOverlap(t *testing.T) {
	for _, test := range []struct {
		name, heartTime string
		allowsOverlap   bool
	}{{"no training time", "0s", true}, {"short training time", "10s", true}, {"strict limit", "0s", false}} {
		t.Run(test.name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := startSharedWorkstation(t, "50s", test.heartTime, test.allowsOverlap)
				cluster.startStudyTrainer(0, "heart", func() { time.Sleep(5 * time.Second) })
				cluster.waitForCredits(0, "heart", 1)
				cluster.startStudyTrainer(0, "lung", func() { time.Sleep(35 * time.Second) })
				cluster.waitForCredits(0, "lung", 2)
				lostCount := cluster.countLostRounds("heart") + cluster.countLostRounds("lung")
				if (lostCount == 0) != test.allowsOverlap {
					t.Errorf("%d rounds are lost with allow_trainer_overlap=%t", lostCount, test.allowsOverlap)
				}
			})
		})
	}
}

func TestRunsThatFitOneAfterTheOtherDoNotOverlap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startSharedWorkstation(t, "30s", "30s", true)
		var runningCount, overlapCount atomic.Int32
		startTrainer := func(study string, duration time.Duration) {
			cluster.startStudyTrainer(0, study, func() {
				overlapCount.Add(runningCount.Add(1) - 1)
				time.Sleep(duration)
				runningCount.Add(-1)
			})
			cluster.waitForCredits(0, study, 1)
		}
		startTrainer("heart", 2*time.Second)
		startTrainer("lung", 21*time.Second)
		cluster.waitForCredits(0, "lung", 3)
		if actual := overlapCount.Load(); actual > 0 {
			t.Errorf("%d runs have overlapped, expected 0", actual)
		}
	})
}

// The trainer of lung fetches its task and exits. It has never waited for the task's end, so the agent cannot notice.
func TestTrainerThatExitsUnnoticedCostsNoRoundOfAnotherStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startSharedWorkstation(t, "1h", "10s", true)
		cluster.startStudyTrainer(0, "heart", func() {})
		cluster.waitForCredits(0, "heart", 1)
		_, _, err := cluster.connectTrainer(0, "lung").fetchTask(t.Context(), 0)
		requireNoError(t, err)
		cluster.waitForCredits(0, "heart", 4)
		if lostCount := cluster.countLostRounds("heart"); lostCount > 0 {
			t.Errorf("the other study has lost %d rounds, expected 0", lostCount)
		}
	})
}

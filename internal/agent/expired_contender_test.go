package agent

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
)

// Hospital 3 has no agent, so each round of lung waits for its whole checkInTimeout.
func checkShorterStudyLosesNoRound(t *testing.T, checkInTimeout string) (err error) {
	cluster := newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{
		"training_time": "40s", "check_in_timeout": checkInTimeout, "min_survivor_fraction": "0.5",
	}, nil, 0, 1, 2, 3)
	cluster.createStudy(membership.Plan{Name: "heart"}, map[string]string{"training_time": "12s"}, nil, 0, 1, 2)
	for index := range 3 {
		cluster.forbidTrainerOverlap(index)
		cluster.appendConfig(index, "[studies.lung]\n[studies.heart]\n")
		cluster.startStudyAgent(index, Options{})
	}
	for index := 1; index < 3; index++ {
		cluster.startStudyTrainer(index, "lung", func() {})
		cluster.startStudyTrainer(index, "heart", func() {})
	}
	cluster.startDeadlineTrainer("heart", 0)
	cluster.waitForCredits(0, "heart", 1)
	cluster.startDeadlineTrainer("lung", 0)
	time.Sleep(6 * time.Minute)
	if lost := cluster.listRecords(0, "heart", OutcomeAbsent); len(lost) > 0 {
		err = fmt.Errorf("the shorter study has lost a round: %s", lost[0].Reason)
	}
	return err
}

func TestShorterStudyKeepsItsTurnAfterAShortRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		if err := checkShorterStudyLosesNoRound(t, "20s"); err != nil {
			t.Error(err)
		}
	})
}

func TestShorterStudyKeepsItsTurnAfterALongRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		requireNoError(t, checkShorterStudyLosesNoRound(t, "80s"))
	})
}

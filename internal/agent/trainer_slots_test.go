package agent

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

// startTwoStudies returns a cluster whose workstation 0 serves both with one slot, and has no trainer yet.
func startTwoStudies(t *testing.T, lungTime, heartTime string) *studyCluster {
	cluster := newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": lungTime}, nil, 0, 1, 2)
	cluster.createStudy(membership.Plan{Name: "heart"}, map[string]string{"training_time": heartTime}, nil, 0, 1, 2)
	for index := range 3 {
		cluster.forbidTrainerOverlap(index)
		cluster.appendConfig(index, "[studies.lung]\n[studies.heart]\n")
		cluster.startStudyAgent(index, Options{})
	}
	for index := 1; index < 3; index++ {
		cluster.startStudyTrainer(index, "lung", func() {})
		cluster.startStudyTrainer(index, "heart", func() {})
	}
	return cluster
}

func TestSocketTrainerThatHasExitedBlocksNoOtherStudy(t *testing.T) {
	for _, exitsDuringRun := range []bool{false, true} {
		t.Run(fmt.Sprint("exitsDuringRun=", exitsDuringRun), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := startTwoStudies(t, "1h", "20s")
				lung := cluster.connectTrainer(0, "lung")
				number, _, err := lung.fetchTask(t.Context(), 0)
				requireNoError(t, err)
				if exitsDuringRun {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					_, _, _ = lung.call(ctx, http.MethodGet, fmt.Sprintf("/v1/rounds/%d/end", number), nil)
					cancel()
				} else {
					cluster.submitLeadChange("lung", governance.PauseTraining)
					cluster.waitForState(0, "lung", statePaused)
					cluster.submitLeadChange("lung", governance.ResumeTraining)
					cluster.waitForState(0, "lung", stateActive)
					time.Sleep(2 * time.Second) // The next task is on offer.
				}
				ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
				defer cancel()
				if _, _, err := cluster.connectTrainer(0, "heart").fetchTask(ctx, 0); err != nil {
					t.Fatalf("the other study's trainer gets no task: %v", err)
				}
				// A restarted trainer gets its task once the other one has lost its round.
				_, _, err = lung.fetchTask(t.Context(), 0)
				requireNoError(t, err)
			})
		})
	}
}

func TestStudiesThatShareATrainerSlotShareItsTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const runCount = 4
		cluster := startTwoStudies(t, "20s", "20s")
		var trainers sync.WaitGroup
		for _, study := range []string{"lung", "heart"} {
			client := cluster.connectTrainer(0, study)
			trainers.Go(func() {
				var total time.Duration
				var number uint64
				for range runCount {
					var header http.Header
					number, header, _ = client.fetchTask(t.Context(), number)
					deadline, _ := strconv.ParseInt(header.Get("Fedledger-Deadline"), 10, 64)
					available := max(0, time.Until(time.Unix(deadline, 0)))
					total += available
					time.Sleep(available)
					record, err := client.sendUpdate(t.Context(), number, encodeModel("", 1, 1))
					if record.Receipt == nil {
						t.Errorf("%s has the record %+v and error %v, expected a credit", study, record, err)
					}
				}
				if expected := (runCount - 1) * 8 * time.Second; total < expected {
					t.Errorf("%s has trained for %v, expected at least %v", study, total, expected)
				}
			})
		}
		trainers.Wait()
	})
}

func TestLongerStudyTakesNoRoundOfAShorterOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startTwoStudies(t, "90s", "12s")
		cluster.startDeadlineTrainer("heart", 0)
		cluster.waitForCredits(0, "heart", 1)
		cluster.startDeadlineTrainer("lung", 0)
		cluster.waitForCredits(0, "lung", 1)
		cluster.waitForCredits(0, "lung", 2)
		if lost := cluster.listRecords(0, "heart", OutcomeAbsent); len(lost) > 0 {
			t.Errorf("the shorter study has lost a round: %s", lost[0].Reason)
		}
	})
}

// startDeadlineTrainer starts a trainer of workstation 0 that sends lead before each deadline, and not earlier.
func (cluster *studyCluster) startDeadlineTrainer(study string, lead time.Duration) {
	client := cluster.connectTrainer(0, study)
	cluster.startInBackground(func(ctx context.Context) error {
		for number := uint64(0); ; {
			fetched, header, err := client.fetchTask(ctx, number)
			if err != nil {
				return nil
			}
			number = fetched
			deadline, _ := strconv.ParseInt(header.Get("Fedledger-Deadline"), 10, 64)
			time.Sleep(time.Until(time.Unix(deadline, 0)) - lead)
			_, _ = client.sendUpdate(ctx, number, encodeModel("", 1, 1))
		}
	})
}

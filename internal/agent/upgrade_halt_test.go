package agent

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

func (cluster *testCluster) endHalt() {
	for index := 1; index <= 3; index++ {
		cluster.submitAction(index, governance.Action{EndHalt: true})
	}
}

func TestResultOutlastsAHalt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "60s"}, nil, 0, 1, 2)
		cluster.startStudyWorkstations("lung", 1, 2)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		client := cluster.connectTrainer(0, "lung")
		const haltDuration = 2 * time.Minute
		client.Timeout += haltDuration
		number, _, err := client.fetchTask(t.Context(), 0)
		requireNoError(t, err)
		cluster.applyChange(governance.Change{Kind: governance.HaltLedger})
		outcome := make(chan Record)
		go func() {
			record, _ := client.sendUpdate(t.Context(), number, encodeModel("", 1, 1))
			outcome <- record
		}()
		cluster.waitForState(0, "lung", stateHalted)
		time.Sleep(haltDuration)
		cluster.endHalt()
		if record := <-outcome; record.Outcome != workstation.OutcomeFinalized || record.TaskNumber != number {
			t.Fatalf("the record is %+v, expected a credit for task %d after the halt", record, number)
		}
		cluster.waitForState(0, "lung", stateActive)
	})
}

func TestAgentsOfAllStudiesReportAHaltAndMissNoRoundAfterIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		names := []string{"lung", "heart"}
		for _, name := range names {
			cluster.createStudy(membership.Plan{Name: name}, nil, nil, 0, 1, 2)
		}
		for index := range 3 {
			cluster.appendConfig(index, "[studies.lung]\n[studies.heart]\n")
			cluster.startStudyAgent(index, Options{})
			for _, name := range names {
				cluster.startStudyTrainer(index, name, func() { time.Sleep(time.Second) })
			}
		}
		for _, name := range names {
			cluster.waitForCredits(0, name, 1)
		}
		cluster.applyChange(governance.Change{Kind: governance.HaltLedger})
		creditCounts := map[string]int{}
		for _, name := range names {
			cluster.waitForState(0, name, stateHalted)
			creditCounts[name] = len(cluster.waitForCredits(0, name, 1))
		}
		cluster.endHalt()
		for _, name := range names {
			credits := cluster.waitForCredits(0, name, creditCounts[name]+1)
			cluster.waitForState(0, name, stateActive)
			// The halted round belongs to one of the studies, and the other's round follows it.
			lastRound := credits[creditCounts[name]-1].Round
			for _, aborted := range cluster.listRecords(0, name, workstation.OutcomeRoundAborted) {
				lastRound = max(lastRound, aborted.Round)
			}
			if next := credits[creditCounts[name]]; next.getStudyRoundBefore() != lastRound {
				t.Errorf("study %q has no credit in round %d, expected one in its first round after %d",
					name, next.getStudyRoundBefore(), lastRound)
			}
		}
	})
}

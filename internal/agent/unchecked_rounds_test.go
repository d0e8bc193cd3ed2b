package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

func TestAgentThatRunsOneDayAWeekChecksEveryMissedRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundsPerWeek, uptime, checkDuration, weekCount = 1008, 8 * time.Hour, 200 * time.Millisecond, 12
		const missedCount = uint64(roundsPerWeek - uptime/(10*time.Minute))
		var missed missedRounds
		for week := range uint64(weekCount) {
			first := 1 + week*roundsPerWeek
			result := &workstation.Result{Round: first + missedCount, ContributionCount: 2400}
			missed.scheduleChecks(result, []RoundInterval{{first, first + missedCount - 1}})
			for end := time.Now().Add(uptime); time.Now().Before(end); time.Sleep(checkDuration) {
				intervals := missed.listIntervals()
				if len(intervals) == 0 {
					return
				}
				time.Sleep(missed.getCheckDelay())
				round := intervals[len(intervals)-1].Last
				missed.removeRounds(round, round)
				missed.delayNextCheck(result, checkDuration)
			}
		}
		t.Errorf("after %d weeks, the rounds %v are unchecked, expected none", weekCount, missed.listIntervals())
	})
}

// The agent finds a gap, and is stopped before it has checked that. The study then has no further round.
func TestMissedRoundsAreCheckedWithoutAFurtherRound(t *testing.T) {
	for name, stopStudy := range map[string]func(*studyCluster){
		"paused": func(cluster *studyCluster) { cluster.submitLeadChange("lung", governance.PauseTraining) },
		"left":   func(cluster *studyCluster) { cluster.submitConsent("lung", 0, true) },
		"ended": func(cluster *studyCluster) {
			cluster.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
		},
		"left with a changed enrollment": func(cluster *studyCluster) {
			cluster.submitConsent("lung", 0, true)
			genesis, err := cluster.layout.LoadGenesis()
			requireNoError(cluster.t, err)
			own := genesis.Membership.Workstations[0]
			enrollment := governance.Enrollment{Name: own.Name, Key: own.Key, MaxSampleCount: own.MaxSampleCount - 1}
			cluster.submitAction(0, governance.Action{Enroll: []governance.Enrollment{enrollment}})
			cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newStudyCluster(t)
				cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
				var stopOtherAgents []func()
				for index := 1; index < hospitalCount; index++ {
					_, stop := cluster.startStudyAgent(index, Options{Study: "lung"})
					stopOtherAgents = append(stopOtherAgents, stop)
					cluster.startStudyTrainer(index, "lung", func() {})
				}
				for creditCount := 1; creditCount <= 2; creditCount++ {
					cluster.waitForCredits(1, "lung", 4*creditCount-3)
					_, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
					client := cluster.connectTrainer(0, "lung")
					number, _, err := client.fetchTask(t.Context(), 0)
					requireNoError(t, err)
					_, _ = client.sendUpdate(t.Context(), number, encodeModel("", 1, 1))
					stop()
				}
				for _, stop := range stopOtherAgents {
					stop()
				}
				stopStudy(cluster)
				time.Sleep(10 * time.Second)
				if len(cluster.listRecords(0, "lung", workstation.OutcomeUnknown)) == 0 {
					t.Fatal("no round is unknown before the restart, expected the missed ones")
				}
				cluster.startStudyAgent(0, Options{Study: "lung"})
				waitUntil(t, "no round is unknown", func() bool {
					time.Sleep(time.Second)
					return len(cluster.listRecords(0, "lung", workstation.OutcomeUnknown)) == 0
				})
			})
		})
	}
}

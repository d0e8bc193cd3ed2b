package agent

import (
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// startOutcomeTest returns the trainer's client of workstation 0 with its first task. The others never train, so the
// task's round stays open for its whole training time.
func startOutcomeTest(t *testing.T) (cluster *studyCluster, client *socketClient, number uint64) {
	cluster = newStudyCluster(t)
	cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "60s"}, nil, 0, 1, 2, 3)
	cluster.startStudyAgent(0, Options{Study: "lung"})
	client = cluster.connectTrainer(0, "lung")
	number, _, err := client.fetchTask(t.Context(), 0)
	requireNoError(t, err)
	return cluster, client, number
}

func (client *socketClient) startUpdate(t *testing.T, number uint64, trained []byte) <-chan Record {
	outcome := make(chan Record, 1)
	go func() {
		record, _ := client.sendUpdate(t.Context(), number, trained)
		outcome <- record
	}()
	time.Sleep(time.Second) // The agent accepts it.
	return outcome
}

func TestTaskThatIsOfferedAgainHasTheOutcomeOfItsNewUpdate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, client, number := startOutcomeTest(t)
		cluster.submitConsent("lung", 0, true)
		cluster.waitForState(0, "lung", stateRefusedPrefix)
		cluster.submitConsent("lung", 0, false)
		client.requireTask(t, number)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		client.requireOutcome(t, number, encodeModel("", 1, 1), workstation.OutcomeFinalized)
	})
}

func TestUpdateOfAWithdrawnTaskDoesNotGetAnEarlierRoundsRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, client, number := startOutcomeTest(t)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining}) // It postpones the task's round.
		cluster.submitConsent("lung", 0, true)
		cluster.waitForState(0, "lung", stateRefusedPrefix)
		record := client.requireOutcome(t, number, encodeModel("", 1, 1), OutcomeAbsent)
		if !strings.Contains(record.Reason, "withdrawn") {
			t.Errorf("the reason is %q, expected the withdrawal", record.Reason)
		}
	})
}

func TestSecondUpdateOfATaskDoesNotGetTheReceiptOfTheFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, client, number := startOutcomeTest(t)
		first, second := encodeModel("", 1, 1), encodeModel("", 1, 2)
		firstOutcome := client.startUpdate(t, number, first)
		secondOutcome := client.startUpdate(t, number, second)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		if record := <-firstOutcome; record.Outcome != workstation.OutcomeFinalized {
			t.Fatalf("the first update has the record %+v, expected a credit", record)
		}
		if record := <-secondOutcome; record.Outcome != workstation.OutcomeRefused || record.Receipt != nil {
			t.Errorf("the second update has the record %+v, expected a refusal", record)
		}
		_, _, err := client.fetchTask(t.Context(), number)
		requireNoError(t, err)
		client.requireOutcome(t, number, first, workstation.OutcomeFinalized)
		client.requireOutcome(t, number, second, workstation.OutcomeRefused)
	})
}

// A restarted agent can offer a task whose round has credited, or may credit, the update of its earlier process.
func TestUnsubmittedUpdateDoesNotGetTheOutcomeOfAnEarlierProcess(t *testing.T) {
	for stored, expected := range map[workstation.Outcome]workstation.Outcome{
		workstation.OutcomeFinalized: workstation.OutcomeRefused,
		workstation.OutcomeUnknown:   OutcomeAbsent,
		workstation.OutcomeLate:      workstation.OutcomeLate,
	} {
		directory := Directory(t.TempDir())
		release, err := directory.acquire()
		requireNoError(t, err)
		defer release()
		requireNoError(t, directory.saveRecord(&Record{Version: recordVersion, Round: 7, Outcome: stored}))
		offered := offerState{number: 7, isFetched: true, hasUpdate: true, use: &resultUse{task: 7, round: 7}}
		record, err := directory.loadOutcome(7, offered)
		if err != nil || record.Outcome != expected {
			t.Errorf("with a record of %q, the answer is %+v with error %v, expected %q", stored, record, err, expected)
		}
	}
}

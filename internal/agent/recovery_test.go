package agent

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/workstation"
)

func TestFirstRunLongerThanARoundFinishesInALaterRound(t *testing.T) {
	const runDuration = 50 * time.Second
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, 10*time.Second, 20*time.Second)
		cluster.removeSampleCounts()
		for index := range hospitalCount {
			cluster.startAgent(index)
			client := cluster.newSocketClient(index)
			cluster.startInBackground(func(ctx context.Context) (err error) {
				duration := runDuration
				for round := uint64(0); err == nil; {
					round, _, err = client.fetchTask(ctx, round)
					if err != nil {
						break
					}
					runContext, cancel := context.WithTimeout(ctx, duration)
					target := fmt.Sprintf("/v1/rounds/%d/end", round)
					_, _, waitErr := client.call(runContext, http.MethodGet, target, nil)
					cancel()
					if waitErr != nil { // The run has finished before the agent ended it.
						duration = time.Second
						_, err = client.sendUpdate(ctx, round, encodeModel("25", 1, 2))
					}
				}
				return err
			})
		}
		time.Sleep(runDuration)
		cluster.waitForRecord(0, 2, workstation.OutcomeFinalized, "")
	})
}

func TestTrainerThatHangsAfterItsUpdateIsNotifiedByARestartedAgent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		client, stopAgent := startSocketTest(cluster)
		client.requireTask(t, 1)
		client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
		stopAgent()
		cluster.startAgent(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _, err := client.call(ctx, http.MethodGet, "/v1/task/end?after_round=1", nil)
		requireNoError(t, err)
	})
}

func TestLostNewestRecordsAreNotReportedAsAbsent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const roundCount = 3
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		client, stopAgent := startSocketTest(cluster)
		runRound := func(round uint64) {
			client.requireTask(t, round)
			client.requireOutcome(t, round, encodeModel("", float64(round), 2), workstation.OutcomeFinalized)
			cluster.waitForResult(0, round)
		}
		for round := uint64(1); round <= roundCount; round++ {
			runRound(round)
		}
		stopAgent()
		directory := cluster.getDirectory(0)
		for round := uint64(2); round <= roundCount+1; round++ {
			requireNoError(t, os.RemoveAll(directory.getRecordPath(round)))
		}
		cluster.startTrainingAgent(0)
		waitUntil(t, "a new record", func() bool { return len(listRecords(t, directory, 0)) > roundCount })
		cluster.waitForRecord(0, roundCount, workstation.OutcomeFinalized, "")
		if record := listRecords(t, directory, 0)[1]; record.Outcome != workstation.OutcomeUnknown {
			t.Errorf("round %d: outcome is %s, expected unknown", record.Round, record.Outcome)
		}
	})
}

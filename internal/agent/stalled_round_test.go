package agent

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/workstation"
)

// removeSampleCounts gives each workstation the default configuration, which has no sample_count.
func (cluster *testCluster) removeSampleCounts() {
	for index := range hospitalCount {
		directory := cluster.getDirectory(index)
		requireNoError(cluster.t, os.Remove(directory.joinPath(config.FileName)))
		configuration := GetDefaultConfig()
		configuration.GenesisPath = cluster.layout.GetGenesisPath()
		_, _, err := directory.Initialize(configuration)
		requireNoError(cluster.t, err)
	}
}

func TestRoundResumesAfterAllAgentsRestartBeforeTheFirstCheckIn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		var stopAgents []func()
		for index := range hospitalCount {
			stopAgents = append(stopAgents, cluster.startAgent(index))
		}
		time.Sleep(2 * shortTimeout) // Each agent gets the opening, and waits for its trainer.
		for _, stop := range cluster.stopValidators {
			stop()
		}
		for index, stopAgent := range stopAgents {
			client := cluster.newSocketClient(index)
			go func() { _, _, _ = client.fetchTask(t.Context(), 0) }() // The agent's stop ends the request.
			waitUntil(t, "round 1 is recorded", func() bool {
				_, err := cluster.getDirectory(index).LoadRecord(1)
				return err == nil
			})
			stopAgent()
		}
		for index := range hospitalCount {
			cluster.startValidator(index)
			cluster.startTrainingAgent(index)
		}
		for index := range hospitalCount {
			cluster.waitForRecord(index, 1, workstation.OutcomeFinalized, "")
		}
	})
}

func TestRoundsResumeAfterAllFirstRunsFailWithoutSampleCount(t *testing.T) {
	for _, fault := range []string{"failure", "hang"} {
		t.Run(fault, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
				cluster.removeSampleCounts()
				for index := range hospitalCount {
					cluster.startAgent(index)
					client := cluster.newSocketClient(index)
					client.requireTask(t, 1)
					if fault == "failure" {
						_, _, err := client.call(t.Context(), http.MethodPut, "/v1/rounds/1/failure", nil)
						requireNoError(t, err)
					}
					cluster.startTimedTrainer(index, 1, time.Second)
				}
				for index := range hospitalCount {
					receipt := cluster.waitForRecord(index, 2, workstation.OutcomeFinalized, "").Receipt
					if receipt.SampleCount != 25 {
						t.Errorf("workstation %d: sample count is %d, expected 25", index, receipt.SampleCount)
					}
				}
			})
		})
	}
}

func TestRestartRepeatsAFailedRunWhileCheckInIsOpen(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.removeSampleCounts()
		trainedPath := filepath.Join(t.TempDir(), "trained")
		requireNoError(t, os.WriteFile(trainedPath, encodeModel("25", 1, 2), 0o600))
		for index := range hospitalCount {
			stopAgent := cluster.startAgent(index, "false")
			cluster.waitForLog(index, "outcome=trainer_failed")
			stopAgent()
			cluster.startAgent(index, "sh", "-c", `cp "$0" "$FEDLEDGER_OUTPUT"`, trainedPath)
		}
		cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "")
	})
}

func TestRestartAfterAFinalizedCheckInKeepsTheOutcomeAndMasksNothing(t *testing.T) {
	for outcome, reason := range map[workstation.Outcome]string{
		workstation.OutcomeLate: "interrupted", OutcomeTrainerFailed: "no dataset",
	} {
		t.Run(string(outcome), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
				stopAgent := cluster.startAgent(0)
				client := cluster.newSocketClient(0)
				client.requireTask(t, 1)
				if outcome == OutcomeTrainerFailed {
					_, _, err := client.call(t.Context(), http.MethodPut, "/v1/rounds/1/failure", []byte(reason))
					requireNoError(t, err)
				}
				time.Sleep(shortTimeout) // The check-in is finalized, and the roster waits for the other workstations.
				stopAgent()
				cluster.startAgent(0)
				time.Sleep(shortTimeout)
				for index := 1; index < hospitalCount; index++ {
					cluster.startTrainingAgent(index)
				}
				round, _, err := client.fetchTask(t.Context(), 0)
				if err != nil || round != 2 {
					t.Fatalf("round=%d, error=%v, expected the task of round 2", round, err)
				}
				cluster.waitForRecord(0, 1, outcome, reason)
				client.requireOutcome(t, 2, encodeModel("", 1, 2), workstation.OutcomeFinalized)
			})
		})
	}
}

// Another hospital's phase is not believed, so the restarted agent checks in for a round that has credited it.
func TestRestartDuringAFailoverKeepsTheCredit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, time.Minute)
		cluster.firewalls[0].AllowedAddresses = cluster.addresses
		stopAgent := cluster.startAgent(0)
		for index := 1; index < hospitalCount; index++ {
			cluster.startAgent(index)
			cluster.newSocketClient(index).requireTask(t, 1)
		}
		client := cluster.newSocketClient(0)
		client.requireTask(t, 1)
		record := client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
		stopAgent()
		cluster.stopValidators[0]()
		record.Outcome = workstation.OutcomeUnknown
		record.Receipt = nil
		requireNoError(t, cluster.getDirectory(0).saveRecord(&record))
		cluster.startTrainingAgent(0)
		cluster.waitForRecord(0, 1, workstation.OutcomeFinalized, "")
	})
}

package agent

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/workstation"
)

// startSocketTest returns the client of workstation 0. The other workstations train by themselves.
func startSocketTest(cluster *testCluster) (client *socketClient, stopAgent func()) {
	stopAgent = cluster.startAgent(0)
	for index := 1; index < hospitalCount; index++ {
		cluster.startTrainingAgent(index)
	}
	return cluster.newSocketClient(0), stopAgent
}

func TestRetriesGetTheSameTaskAndReceipt(t *testing.T) {
	cluster := newRealTimeCluster(t, longTimeout)
	client, _ := startSocketTest(cluster)
	seed := client.requireTask(t, 1).Get("Fedledger-Seed")
	if actual := client.requireTask(t, 1).Get("Fedledger-Seed"); actual != seed {
		t.Errorf("a restarted trainer got seed %s, expected %s", actual, seed)
	}
	// The length of a MultiReader is unknown, so the request has no Content-Length.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://agent/v1/rounds/1/update",
		io.MultiReader(bytes.NewReader(encodeModel("", 1, 2))))
	requireNoError(t, err)
	response, err := client.Do(request)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("an update without Content-Length gets %s, expected 400", response.Status)
	}
	client.requireOutcome(t, 9, encodeModel("", 1, 2), OutcomeAbsent)
	first := client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	if client.requireTask(t, 2).Get("Fedledger-Seed") == seed {
		t.Errorf("round 2 has the seed %s of round 1", seed)
	}
	if second := client.requireOutcome(t, 1, encodeModel("", 1, 2),
		workstation.OutcomeFinalized); second.Receipt.ProvenEntry != first.Receipt.ProvenEntry {
		t.Errorf("the retry's receipt is %+v, expected %+v", second.Receipt, first.Receipt)
	}

	directory := cluster.getDirectory(0)
	for path, expected := range map[string]os.FileMode{
		directory.GetSocketPath(): 0o600, filepath.Dir(directory.GetSocketPath()): 0o700,
	} {
		if information, err := os.Stat(path); err != nil || information.Mode().Perm() != expected {
			t.Errorf("%s: %v (error %v), expected mode %v", path, information, err, expected)
		}
	}
	if err := Run(t.Context(), Options{Directory: directory, Stderr: io.Discard}); err == nil ||
		!strings.Contains(err.Error(), "another agent") {
		t.Errorf("second agent: error is %v, expected a refused lock", err)
	}
}

func TestOverrunningTrainerCostsOneRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, shortTimeout)
		client, _ := startSocketTest(cluster)
		client.requireTask(t, 1)
		waitUntil(t, "the agent checks in for round 2 while its trainer is busy", func() bool {
			_, err := cluster.getDirectory(0).LoadRecord(2)
			return err == nil
		})
		client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeLate)
		client.requireTask(t, 2)
		client.requireOutcome(t, 2, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	})
}

func TestAgentWithoutTrainerDoesNotCheckIn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, shortTimeout, longTimeout)
		startSocketTest(cluster)
		if result := cluster.waitForRecord(0, 1, OutcomeAbsent, "no trainer").Result; result.DropoutCount != 0 {
			t.Errorf("result is %+v, expected no dropout", result)
		}
	})
}

func TestReportedSampleCountAppliesFromTheNextRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		client, _ := startSocketTest(cluster)
		for index, step := range []struct {
			reportedCount string
			expectedCount uint32
			expectsReason bool
		}{
			{"30", testSampleCount, true},
			{"101", 30, true},
			// 101 exceeds the enrolled maximum, so the agent checks in with that.
			{"40", 100, true},
			{"", 40, false},
		} {
			round := uint64(index + 1)
			client.requireTask(t, round)
			record := client.requireOutcome(t, round, encodeModel(step.reportedCount, float64(round), 2),
				workstation.OutcomeFinalized)
			if record.Receipt.SampleCount != step.expectedCount || (record.Reason != "") != step.expectsReason {
				t.Errorf("round %d: sample count %d and reason %q, expected %+v",
					round, record.Receipt.SampleCount, record.Reason, step)
			}
		}
	})
}

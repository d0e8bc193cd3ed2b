package agent

import (
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/workstation"
)

const lastOutageRound = 4

// newClusterAfterOutage returns a cluster whose stopped agent 0 has missed rounds 2 to lastOutageRound.
// stopFunctions stop the other trainers and agents.
func newClusterAfterOutage(t *testing.T) (cluster *testCluster, stopFunctions []func()) {
	cluster = newTestCluster(t, 2, shortTimeout, shortTimeout)
	stopAgent := cluster.startAgent(0)
	for index := 1; index < 2*hospitalCount; index++ {
		stopOtherAgent := cluster.startAgent(index)
		stopFunctions = append(stopFunctions, cluster.startTrainer(index), stopOtherAgent)
	}
	client := cluster.newSocketClient(0)
	client.requireTask(t, 1)
	client.requireOutcome(t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	stopAgent()
	for round := uint64(2); round <= lastOutageRound; round++ {
		cluster.waitForResult(1, round)
	}
	return cluster, stopFunctions
}

type delayedRoundTripper struct {
	inner http.RoundTripper
	delay time.Duration
}

func (delayed delayedRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(delayed.delay)
	return delayed.inner.RoundTrip(request)
}

func TestChecksOfAHospitalDoNotFillASlowLink(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const requestDelay, workstationCount = 200 * time.Millisecond, 40
		cluster, _ := newClusterAfterOutage(t)
		options := Options{
			Directory: cluster.getDirectory(0), Stdout: io.Discard, Stderr: io.Discard,
			WrapRoundTripper: func(inner http.RoundTripper) http.RoundTripper {
				return delayedRoundTripper{inner, requestDelay}
			},
			listen: cluster.newTrainerListener(0),
		}
		cluster.startInBackground(func(ctx context.Context) error { return Run(ctx, options) })
		cluster.waitForRecord(0, lastOutageRound, OutcomeAbsent, "")
		checkedAt := time.Now()
		cluster.waitForRecord(0, lastOutageRound-1, OutcomeAbsent, "")
		if interval, expected := time.Since(checkedAt), workstationCount*requestDelay; interval < expected {
			t.Errorf("the interval between two checks is %s, expected at least %s", interval, expected)
		}
	})
}

func TestFailedCheckDelaysAllChecksAndIsRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, stopFunctions := newClusterAfterOutage(t)
		cluster.startAgent(0)
		cluster.waitForRecord(0, lastOutageRound, OutcomeAbsent, "")
		for _, stop := range stopFunctions {
			stop()
		}
		for index := range hospitalCount {
			cluster.stopValidators[index]()
		}
		time.Sleep(1900 * time.Second)
		content, err := os.ReadFile(cluster.getLogPath(0))
		requireNoError(t, err)
		// They take 20 s each, and are 1, 2, 4, 8 and 16 minutes apart.
		if failureCount := strings.Count(string(content), "the record is incomplete"); failureCount != 5 {
			t.Fatalf("%d checks have failed, expected 5", failureCount)
		}
		for index := range hospitalCount {
			cluster.startValidator(index)
		}
		for round := uint64(lastOutageRound); round >= 2; round-- {
			cluster.waitForRecord(0, round, OutcomeAbsent, "")
		}
	})
}

func TestLastRoundIsCheckedBeforeTheAgentExits(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2, shortTimeout, shortTimeout)
		for index := hospitalCount; index < 2*hospitalCount; index++ {
			cluster.startTrainingAgent(index)
		}
		requireNoError(t, Run(t.Context(), Options{
			Directory: cluster.getDirectory(0), LastRound: 1, Stdout: io.Discard, Stderr: io.Discard,
			listen: cluster.newTrainerListener(0),
		}))
		if outcome := listRecords(t, cluster.getDirectory(0), 0)[0].Outcome; outcome != OutcomeAbsent {
			t.Errorf("round 1 is %s, expected absent", outcome)
		}
	})
}

func TestSuspensionDuringACheckCountsAsATimeout(t *testing.T) {
	var missed missedRounds
	missed.delayNextCheck(nil, time.Hour)
	if delay, maxDelay := time.Until(missed.nextCheckAt), checkDurationFactor*backlogTimeout; delay > maxDelay {
		t.Errorf("delay is %v, expected at most %v", delay, maxDelay)
	}
}

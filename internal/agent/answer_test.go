package agent

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/workstation"
)

// newInvestigatedCluster investigates every round.
func newInvestigatedCluster(t *testing.T, timeout time.Duration) *testCluster {
	return newTestCluster(t, 1, timeout, timeout, func(settings *membership.Settings) {
		settings.InvestigationInterval = 1
	})
}

func (cluster *testCluster) listStoredUpdates(index int) []string {
	paths, err := filepath.Glob(filepath.Join(cluster.getDirectory(index).getUpdatesPath(), "*"))
	requireNoError(cluster.t, err)
	return paths
}

func (cluster *testCluster) waitForAnswer(index int, expected workstation.AnswerState) (reason string) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("the answer of workstation %d for round 1 is %s", index, expected), func() bool {
		record, _ := cluster.getDirectory(index).LoadRecord(1)
		if record == nil || record.Answer == nil {
			return false
		}
		reason = record.Answer.Reason
		return record.Answer.State == expected
	})
	return reason
}

// stopAgentBeforeResult has all workstations credited in round 1, and stops the agent of workstation 0 before its end.
func (cluster *testCluster) stopAgentBeforeResult() {
	stopAgent := cluster.startAgent(0)
	cluster.startAgent(1)
	cluster.startTrainingAgent(2)
	cluster.startTrainingAgent(3)
	first := cluster.newSocketClient(0)
	last := cluster.newSocketClient(1)
	first.requireTask(cluster.t, 1)
	last.requireTask(cluster.t, 1)
	first.requireOutcome(cluster.t, 1, encodeModel("", 1, 2), workstation.OutcomeFinalized)
	stopAgent()
	cluster.startTrainer(1)
	cluster.waitForAnswer(1, workstation.AnswerReleased)
}

func TestAgentAnswersBeforeItEndsAfterLastRound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newInvestigatedCluster(t, longTimeout)
		cluster.startOtherAgents(0)
		requireNoError(t, Run(t.Context(), Options{
			Directory: cluster.getDirectory(0), LastRound: 1, Stdout: io.Discard, Stderr: io.Discard,
			Command:          []string{"sh", "-c", copyInputScript},
			WrapRoundTripper: cluster.firewalls[0].WrapRoundTripper,
		}))
		if paths := cluster.listStoredUpdates(0); len(paths) != 0 {
			t.Fatalf("the stored updates are %v, expected none", paths)
		}
		cluster.waitForAnswer(0, workstation.AnswerReleased)
	})
}

func TestCorruptUpdateIsReportedAndItsRestorationEndsTheExclusion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newInvestigatedCluster(t, shortTimeout)
		cluster.stopAgentBeforeResult()
		path := cluster.listStoredUpdates(0)[0]
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		content[0] ^= 1
		requireNoError(t, os.WriteFile(path, content, 0o600))
		cluster.waitForRecord(1, 2, workstation.OutcomeFinalized, "")

		cluster.startTrainingAgent(0)
		reason := cluster.waitForAnswer(0, workstation.AnswerFailed)
		if !strings.Contains(reason, "corrupt") || !strings.Contains(reason, "new key") {
			t.Errorf("the reason is %q, expected the corruption and the remedy", reason)
		}
		cluster.waitForLog(0, "owes an answer for round 1")

		content[0] ^= 1
		requireNoError(t, os.WriteFile(path, content, 0o600))
		cluster.waitForAnswer(0, workstation.AnswerReleased)
		waitUntil(t, "workstation 0 is credited again", func() bool {
			for record, err := range cluster.getDirectory(0).IterateRecords(0) {
				if err == nil && record.Round > 1 && record.Receipt != nil {
					return true
				}
			}
			return false
		})
	})
}

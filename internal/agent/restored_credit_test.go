package agent

import (
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/internal/keyfile"
)

// A check that searches for other gateways delays the next one by checkDurationFactor times that search.
func TestRestartedAgentWithANewKeyChecksMissedRoundsWithoutASearch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const missedCount, maxDuration = 3, 30 * time.Second
		cluster := newTestCluster(t, 1, shortTimeout, shortTimeout)
		cluster.startOtherAgents(0)
		directory := cluster.getDirectory(0)
		requireNoError(t, os.Remove(directory.joinPath(keyfile.IdentityFileName)))
		_, err := keyfile.CreateIdentity(string(directory))
		requireNoError(t, err)
		cluster.enrollWorkstation(0)
		cluster.configureWorkstation(0, "")
		stopAgent, stopTrainer := cluster.startAgent(0), cluster.startTrainer(0)
		cluster.waitForCredit(0)
		stopTrainer()
		stopAgent()
		firstMissed := listRecords(t, directory, 1)[0].Round + 1
		requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), firstMissed+missedCount-1))
		startedAt := time.Now()
		cluster.startAgent(0)
		for offset := range uint64(missedCount) {
			if outcome := cluster.waitForResult(0, firstMissed+offset).Outcome; outcome != OutcomeAbsent {
				t.Errorf("round %d is %s, expected %s", firstMissed+offset, outcome, OutcomeAbsent)
			}
		}
		if duration := time.Since(startedAt); duration > maxDuration {
			t.Errorf("the checks took %v, expected at most %v", duration, maxDuration)
		}
	})
}

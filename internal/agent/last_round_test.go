package agent

import (
	"io"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
)

func TestRecordAfterTheLastRoundDoesNotDelayTheExit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		const pausedRound = 2
		stopAgent := cluster.startAgent(0)
		waitUntil(t, "the paused round has a record", func() bool {
			record, _ := cluster.getDirectory(0).LoadRecord(pausedRound)
			return record != nil
		})
		stopAgent()
		startedAt := time.Now()
		requireNoError(t, Run(t.Context(), Options{
			Directory: cluster.getDirectory(0), LastRound: pausedRound - 1, Stdout: io.Discard, Stderr: io.Discard,
			listen: cluster.newTrainerListener(0),
		}))
		if delay := time.Since(startedAt); delay >= backlogTimeout {
			t.Errorf("the agent exits after %v, expected less than %v", delay, backlogTimeout)
		}
	})
}

package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// One flooder of scenarios/floods.json stops reading when check-in opens, and its workstations never check in.
func TestFlooderThatStopsReadingAtMostDoublesFourRounds(t *testing.T) {
	t.Parallel()
	// With max_slowdown=2, the four flooded rounds may add the time of four others on 32 idle cores.
	const maxHold = 4 * 2200 * time.Millisecond
	const flooderIndex = 3
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = envelope.To == flooderIndex }
	cluster.RunRound(cluster.Workstations[:flooderIndex]...)
	node := cluster.Validators[0].Node
	cluster.WaitUntil("round 2", func() bool { return node.GetStatus().Round == 2 })
	record := node.GetStatus().Rounds[0]
	knownissue.ExpectFailure(t, "a flooder holds check-in like a gateway that has failed", func() error {
		if hold := record.RosterAt.Sub(record.CheckInDueAt); hold > maxHold {
			return fmt.Errorf("check-in ends %v after its deadline, expected at most %v", hold, maxHold)
		}
		return nil
	})
}

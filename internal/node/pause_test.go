package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestPausedLedgerLogsItsTimeOnceAnHour(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	listResults := func() []auditlog.RoundResult {
		return nodetest.ListEntries[auditlog.RoundResult](cluster.Validators[0], auditlog.TypeRoundResult)
	}
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	cluster.WaitUntil("the pause applies", func() bool { return len(listResults()) == 1 })
	periodEnd := cluster.GetTime().Add(59 * time.Minute)
	cluster.RunFor(65 * time.Minute)
	if results := listResults(); len(results) != 2 || results[1].Time.Before(periodEnd) {
		t.Fatalf("results are %+v, expected a second and last one after %v", results, periodEnd)
	}
	cluster.ApproveChange(governance.Change{Kind: governance.ResumeTraining})
	cluster.RunFor(time.Minute)
	cluster.RunRound(cluster.Workstations...)
}

package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/nodetest"
)

// Each honest validator sees what a departed one with a single remaining peer sees.
func TestRejectionsByOneFaultyPeerDuringAPartitionCostNoRound(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 1)
	directories := attachDirectories(cluster)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[1:]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) { envelope.IsDropped = true }
	for _, validator := range cluster.Validators[1:] {
		rejectDials(cluster, validator, cluster.Validators[:1], time.Minute)
		if len(directories[validator.Index].keys) == 0 {
			t.Errorf("validator %d has deleted its share key after the rejections of one peer", validator.Index)
		}
	}
	cluster.Intercept = nil
	waitForOpenRound(cluster, 1)
	cluster.RequirePublished(cluster.Workstations[1:]...)
}

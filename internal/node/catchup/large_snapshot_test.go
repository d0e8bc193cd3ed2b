package catchup_test

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestValidatorCatchesUpFromASnapshotAboveTheDefaultLimit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	// One long name stands for the consents and proposals of a large ledger.
	cluster.Genesis.Membership.Auditors = []membership.Auditor{{Name: strings.Repeat("a", core.MinBodyBytes+1<<20)}}
	cluster.RestartWithGenesisVersion(cluster.Genesis.Version)
	lagging := cluster.Validators[3]
	cluster.WaitForAll("readiness", func(validator *nodetest.Validator) bool { return validator.Node.IsReady() })
	lagging.Stop()
	for range 4 {
		cluster.RunRound(cluster.Workstations[:6]...)
	}
	transferCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		sizeBytes := len(envelope.Message.Body)
		if envelope.Message.Kind != wire.KindSnapshot || sizeBytes == 0 {
			return
		}
		transferCount++
		for _, index := range []int{envelope.From, envelope.To} {
			if limit := cluster.Validators[index].Access.MaxBodyBytes; sizeBytes > limit {
				t.Fatalf("the snapshot has %d bytes, but the transport of validator %d accepts %d",
					sizeBytes, index, limit)
			}
		}
	}
	lagging.Start()
	requireCaughtUp(t, cluster, lagging, nil)
	if transferCount == 0 {
		t.Fatal("no snapshot was sent")
	}
}

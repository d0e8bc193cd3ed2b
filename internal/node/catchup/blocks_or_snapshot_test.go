package catchup_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestWipedValidatorFetchesEitherBlocksOrASnapshot(t *testing.T) {
	t.Parallel()
	cluster, snapshotBytes := newLargeStudyCluster(t)
	lagging := cluster.Validators[3]
	lagging.Stop()
	lagging.Disk = memorystore.New()
	downlink := cluster.LimitDownlink(wire.KindSnapshot, 1_250_000, lagging)
	cluster.Delivered = nil
	lagging.Start()
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, 30*time.Second))
	ledgerBytes := 0
	for _, envelope := range cluster.Delivered {
		if envelope.To == lagging.Index && envelope.Message.Kind.IsLedger() {
			ledgerBytes += envelope.Message.GetSize()
		}
	}
	if limit := snapshotBytes * 5 / 4; ledgerBytes+downlink.TotalBytes > limit {
		t.Errorf("the ledger's messages have %d bytes and the snapshot's %d, expected at most %d together",
			ledgerBytes, downlink.TotalBytes, limit)
	}
}

func TestWipedValidatorFetchesBlocksIfNoSnapshotArrives(t *testing.T) {
	t.Parallel()
	for bytesPerSecond, timeout := range map[int]time.Duration{0: 5 * time.Second, 1: 32 * time.Second} {
		cluster := nodetest.NewCluster(t, 4, 2)
		lagging := cluster.Validators[3]
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			envelope.IsDropped = envelope.Message.Kind == wire.KindSnapshot
		}
		cluster.CountReceivedBytes = func(_ identity.PublicKey, _ int, kind wire.Kind) int {
			if kind != wire.KindSnapshot {
				return 0
			}
			return bytesPerSecond * int(cluster.Elapsed/time.Second)
		}
		for range 2 {
			cluster.RunRound(cluster.Workstations...)
		}
		lagging.Stop()
		lagging.Disk = memorystore.New()
		lagging.Start()
		if cluster.RunFor(timeout); lagging.Node.GetStatus().Round < 3 {
			t.Errorf("with %d bytes a second of snapshots, the validator is in round %d after %v, expected round 3",
				bytesPerSecond, lagging.Node.GetStatus().Round, timeout)
		}
	}
}

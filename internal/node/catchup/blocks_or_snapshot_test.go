package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func checkWipedValidatorFetchesOnce(t *testing.T, bytesPerSecond int, timeout time.Duration) error {
	cluster, snapshotBytes := newLargeStudyCluster(t)
	lagging := cluster.Validators[3]
	lagging.Stop()
	lagging.Disk = memorystore.New()
	downlink := cluster.LimitDownlink(wire.KindSnapshot, bytesPerSecond, lagging)
	cluster.Delivered = nil
	lagging.Start()
	cluster.RequireNoError(runUntilCaughtUp(cluster, lagging, timeout))
	ledgerBytes := 0
	for _, envelope := range cluster.Delivered {
		if envelope.To == lagging.Index && envelope.Message.Kind.IsLedger() {
			ledgerBytes += envelope.Message.GetSize()
		}
	}
	if limit := snapshotBytes * 5 / 4; ledgerBytes+downlink.TotalBytes > limit {
		return fmt.Errorf("the ledger's messages have %d bytes and the snapshot's %d, expected at most %d together",
			ledgerBytes, downlink.TotalBytes, limit)
	}
	return nil
}

func TestWipedValidatorFetchesEitherBlocksOrASnapshot(t *testing.T) {
	t.Parallel()
	if err := checkWipedValidatorFetchesOnce(t, 1_250_000, 30*time.Second); err != nil {
		t.Error(err)
	}
}

func TestWipedValidatorOnASlowLinkFetchesEitherBlocksOrASnapshot(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "blocks are fetched too once an answer takes 30 s", func() error {
		return checkWipedValidatorFetchesOnce(t, 100_000, 5*time.Minute)
	})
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

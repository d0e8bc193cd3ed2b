package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/memorystore"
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
	knownissue.ExpectFailure(t, "a validator fetches blocks and a snapshot at once", func() error {
		if limit := snapshotBytes * 5 / 4; ledgerBytes+downlink.TotalBytes > limit {
			return fmt.Errorf("the ledger's messages have %d bytes and the snapshot's %d, expected at most %d together",
				ledgerBytes, downlink.TotalBytes, limit)
		}
		return nil
	})
}

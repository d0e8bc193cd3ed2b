package operator

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// A power loss keeps the synced blocks, and loses the entries, checkpoint and snapshot that follow from the last one.
func TestCountsIncludeEntriesThatOnlyTheBlocksHold(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.RunRound(cluster.Workstations...)
	validator := cluster.Validators[0]
	validator.Stop()
	expectedCount := logstore.New(validator.Disk).GetSize()
	validator.Disk.Crash()
	if size := logstore.New(validator.Disk).GetSize(); size >= expectedCount {
		t.Fatalf("the log has %d entries after the power loss, expected fewer than %d", size, expectedCount)
	}

	export, err := exportStoredLog(t.Context(), &store.View{Store: validator.Disk}, t.TempDir())
	if err != nil || export.EntryCount+export.UncertifiedCount != expectedCount {
		t.Errorf("the export is %+v with error %v, expected %d exported or omitted entries", export, err, expectedCount)
	}
	files := &serviceFiles{
		key: validator.Key.GetPublicKey(), genesis: cluster.Genesis, trusted: auditlog.NewVerifier(cluster.Committee),
	}
	stored, err := files.readLedger(validator.Disk)
	if expected := (BackupContents{Round: 2, EntryCount: expectedCount}); err != nil || stored.contents != expected {
		t.Errorf("a backup holds %v with error %v, expected %v", stored.contents, err, expected)
	}
}

package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestIdleStoreFlushesItsMemTable(t *testing.T) {
	disk := openTestDisk(t, vfs.NewMem())
	defer closeTestDisk(t, disk)
	// The batch is below half of a memtable, from which Pebble flushes by itself.
	disk.WriteSynced(new(Batch).Set(NewKey("table"), makeRandomBytes(minIdleFlushBytes)))
	deadline := time.Now().Add(time.Minute)
	for disk.database.Metrics().Levels[0].TableBytesFlushed < minIdleFlushBytes {
		if time.Now().After(deadline) {
			t.Fatalf("a record of %d bytes is not flushed after a minute without writes", minIdleFlushBytes)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestIdleFlushAfterCloseHasNoEffect(t *testing.T) {
	disk := openTestDisk(t, vfs.NewMem())
	closeTestDisk(t, disk)
	if failure := disk.runGuarded("flush records", disk.startFlush); failure != nil {
		t.Fatal(failure)
	}
}

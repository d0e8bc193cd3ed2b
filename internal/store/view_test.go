package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The writers fill the memtable many times, so views coincide with flushes, compactions and reused write-ahead logs.
func TestViewOfARunningStoreHoldsAllConfirmedRecords(t *testing.T) {
	t.Parallel()
	const recordCount, valueLength = 600, 50_000
	directory := t.TempDir()
	disk, err := Open(directory)
	requireNoError(t, err)
	defer closeTestDisk(t, disk)
	var confirmedCounts [2]atomic.Uint64
	var writers sync.WaitGroup
	defer writers.Wait()
	for index := range uint64(len(confirmedCounts)) {
		writers.Go(func() {
			for number := range uint64(recordCount) {
				disk.WriteSynced(new(Batch).Set(NewKey("table", index, number), makeRandomBytes(valueLength)))
				confirmedCounts[index].Add(1)
			}
		})
	}
	for minCount := uint64(0); minCount < recordCount; {
		minCount = confirmedCounts[0].Load()
		disk.SaveBatchCount()
		view, err := OpenView(directory)
		requireNoError(t, err)
		var count uint64
		view.Scan(NewKey("table", 0), NewKey("table", 1), func(key, _ []byte) bool {
			if string(key) != string(NewKey("table", 0, count)) {
				t.Errorf("record %d has key %x", count, key)
			}
			count++
			return !t.Failed()
		})
		err = view.VerifyBatches()
		view.Close()
		if err != nil || count < minCount {
			t.Fatalf("the view has %d records and error %v, expected at least %d records", count, err, minCount)
		}
	}
	if _, err := Quarantine(directory); err == nil {
		t.Error("Quarantine moved the records of an open store")
	}
}

func TestViewKeepsDeletedFilesAndDeletesNone(t *testing.T) {
	directory := t.TempDir()
	disk, err := Open(directory)
	requireNoError(t, err)
	defer closeTestDisk(t, disk)
	for _, name := range []string{"deleted", "damaged", "secret/share"} {
		disk.WriteBlob(name, []byte(name))
	}
	requireNoError(t, os.Truncate(disk.getBlobPath("damaged"), BlobHeaderSize))
	view, err := OpenView(directory)
	requireNoError(t, err)
	defer view.Close()
	requireNoError(t, view.PinBlobs([]string{"deleted"}))
	disk.DeleteBlob("deleted")
	if data, _ := view.ReadBlob("deleted"); string(data) != "deleted" {
		t.Errorf("the deleted blob is %q in the view, expected its content", data)
	}
	if _, isFound := view.ReadBlob("damaged"); isFound || len(disk.ListBlobs("")) != 1 {
		t.Errorf("isFound = %v and blobs are %q, expected false and the damaged blob", isFound, disk.ListBlobs(""))
	}
	requireNoError(t, view.CopyFiles("secret", func(name string, _ io.Reader) error {
		if filepath.Join(directory, name) == disk.getBlobPath("secret/share") {
			t.Errorf("the copy holds the excluded file %s", name)
		}
		return nil
	}))
}

func TestViewSeesTheLastUnsyncedWriteOfAnIdleStore(t *testing.T) {
	directory := t.TempDir()
	disk, err := Open(directory)
	requireNoError(t, err)
	defer closeTestDisk(t, disk)
	disk.Write(new(Batch).Set([]byte("key"), nil))
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(SyncDelay) {
		view, err := OpenView(directory)
		requireNoError(t, err)
		_, isFound := view.Get([]byte("key"))
		view.Close()
		if isFound {
			return
		}
	}
	t.Fatal("no view has the record")
}

func TestOnlyReplacedTablesLeaveTheQuarantine(t *testing.T) {
	directory := t.TempDir()
	disk, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, keys := range [][]string{{"a", "b"}, {"c", "d"}} {
		for _, key := range keys {
			err = errors.Join(err, disk.database.Set([]byte(key), []byte("value "+key), nil))
		}
		err = errors.Join(err, disk.database.Flush())
	}
	closeTestDisk(t, disk)
	path, quarantineError := Quarantine(directory)
	before, _ := filepath.Glob(filepath.Join(path, "*.sst"))
	if err := errors.Join(err, quarantineError); err != nil || len(before) != 3 {
		t.Fatalf("the tables are %q with error %v, expected one of batch markers and two others", before, err)
	}
	DeleteReplacedTables(directory, func(key, value []byte) bool {
		return string(key) < "d" && string(value) == "value "+string(key)
	})
	if after, _ := filepath.Glob(filepath.Join(path, "*.sst")); !slices.Equal(after, []string{before[0], before[2]}) {
		t.Errorf("of the tables %q, %q remain, expected all but the second", before, after)
	}
}

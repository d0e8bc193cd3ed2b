package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createStoppedStore returns the files and the records of a store with two tables and a write-ahead log. The
// write-ahead logs of the tables are deleted, as after any restart.
func createStoppedStore(t *testing.T) (*vfs.MemFS, map[string]string) {
	files := vfs.NewCrashableMem()
	var records map[string]string
	for run := range uint64(3) {
		disk := openTestDisk(t, files)
		for number := range uint64(10) {
			disk.WriteSynced(new(Batch).Set(NewKey("table", run, number), makeRandomBytes(50)))
		}
		records = readRecords(disk, "a", "z")
		closeTestDisk(t, disk)
	}
	return files, records
}

// listDamagedContents returns damaged versions of content by their descriptions. nil stands for a deleted file.
func listDamagedContents(content []byte) map[string][]byte {
	const positionCount = 40
	damaged := map[string][]byte{"deleted": nil}
	for offset := 0; offset < len(content); offset += 1 + len(content)/positionCount {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		damaged[fmt.Sprint("bit flipped at ", offset)] = flipped
		damaged[fmt.Sprint("truncated to ", offset)] = content[:offset]
	}
	return damaged
}

func cloneWithFile(t *testing.T, files *vfs.MemFS, path string, content []byte) vfs.FS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(files, clone, testDirectory, testDirectory)
	requireNoError(t, err)
	requireNoError(t, clone.Remove(path))
	if content != nil {
		file, err := clone.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = io.Copy(file, bytes.NewReader(bytes.Clone(content)))
		requireNoError(t, err)
		requireNoError(t, file.Close())
	}
	return clone
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoDamagedFileLosesRecordsSilently(t *testing.T) {
	t.Parallel()
	files, expected := createStoppedStore(t)
	names, err := files.List(files.PathJoin(testDirectory, "records"))
	requireNoError(t, err)
	for _, kind := range []string{"MANIFEST-", "OPTIONS-", "marker.manifest", "marker.format", ".sst", ".log"} {
		if !strings.Contains(strings.Join(names, " "), kind) {
			t.Fatalf("files are %q, expected one of kind %q", names, kind)
		}
	}
	for _, name := range append(names, "../"+batchCountFileName) {
		path := files.PathJoin(testDirectory, "records", name)
		original, _ := files.UnsafeGetFileDataBuffer(path)
		for description, content := range listDamagedContents(original) {
			damaged := cloneWithFile(t, files, path, content)
			actual, err := readAllRecords(damaged)
			if err == nil && !maps.Equal(actual, expected) {
				t.Errorf("%s %s: %d of %d records and no error", name, description, len(actual), len(expected))
			}
			if err != nil && !errors.Is(err, ErrRolledBack) {
				requireQuarantine(t, damaged, name+" "+description)
			}
		}
	}
}

func readAllRecords(files vfs.FS) (records map[string]string, err error) {
	disk, err := openDisk(files, testDirectory)
	if err != nil {
		return nil, err
	}
	_ = captureFailure(func() { records = readRecords(disk, "a", "z") }) // Close returns the failure.
	if disk.GetFailure() != nil {
		defer func() { _ = disk.database.Close() }() // The exit of the process would release the lock.
	}
	return records, cmp.Or(disk.Close(), disk.GetRollback())
}

// requireQuarantine requires that the store refuses to open, and opens empty once its files have been moved aside.
func requireQuarantine(t *testing.T, files vfs.FS, description string) {
	t.Helper()
	expectedNames, _ := files.List(files.PathJoin(testDirectory, recordDirectoryName))
	if _, err := openDisk(files, testDirectory); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("%s: the next Open returns %v, expected ErrCorrupt", description, err)
	}
	path, err := quarantineRecords(files, testDirectory)
	requireNoError(t, err)
	if names, _ := files.List(path); len(names) < len(expectedNames) {
		t.Errorf("%s: quarantined files are %q, expected %q", description, names, expectedNames)
	}
	if records, err := readAllRecords(files); err != nil || len(records) > 0 {
		t.Errorf("%s: %d records and error %v after the quarantine, expected none", description, len(records), err)
	}
}

func TestVerifyTablesFindsAFlippedBitInDeletedRecords(t *testing.T) {
	files := vfs.NewMem()
	disk := openTestDisk(t, files)
	writeNumberedRecords(disk, 100, 1000)
	requireNoError(t, disk.database.Flush())
	disk.Write(new(Batch).DeleteRange([]byte("a"), []byte("z")))
	closeTestDisk(t, disk)
	for _, expected := range []error{nil, ErrCorrupt} {
		view, err := openView(files, testDirectory)
		requireNoError(t, err)
		if err := view.VerifyTables(t.Context().Err); !errors.Is(err, expected) {
			t.Errorf("VerifyTables returns %v, expected %v", err, expected)
		}
		view.Close()
		findFileData(t, files, recordDirectoryName, ".sst")[50_000] ^= 1
	}
}

// The loss of the batch that deletes a marker leaves that marker beside the latest one.
func TestLostBatchBeforeTheLatestIsDetected(t *testing.T) {
	files, _ := createStoppedStore(t)
	disk := openTestDisk(t, files)
	requireNoError(t, disk.database.Set(NewKey(markerTable, 5), nil, nil))
	closeTestDisk(t, disk)
	requireQuarantine(t, files, "batch 6 lost")
}

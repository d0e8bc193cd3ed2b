package store

import (
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testDirectory = "/validator/data"

type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func openTestDisk(t testingT, files vfs.FS) *Disk {
	t.Helper()
	disk, err := openDisk(files, testDirectory)
	if err != nil {
		t.Fatalf("openDisk: %v", err)
	}
	return disk
}

func closeTestDisk(t testingT, disk *Disk) {
	t.Helper()
	if err := disk.Close(); err != nil {
		t.Fatalf("Close: %v", err)
	}
}

func readRecords(store Store, start, end string) map[string]string {
	records := map[string]string{}
	store.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	})
	return records
}

func selectRecords(records map[string]string, isKept func(key string) bool) map[string]string {
	selected := maps.Clone(records)
	maps.DeleteFunc(selected, func(key, _ string) bool { return !isKept(key) })
	return selected
}

// TestingT and the variables below serve the tests that import memorystore, and so cannot be in this package.
type TestingT = testingT

var (
	OpenTestDisk  = openTestDisk
	CloseTestDisk = closeTestDisk
	ReadRecords   = readRecords
	SelectRecords = selectRecords
)

package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// createObserver calls afterCreate, if set, once after the next file is created.
type createObserver struct {
	vfs.FS
	afterCreate func()
}

func (observer *createObserver) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := observer.FS.Create(path, category)
	if afterCreate := observer.afterCreate; afterCreate != nil {
		observer.afterCreate = nil
		afterCreate()
	}
	return file, err
}

func TestAbandonedOpenDoesNotRemoveTheCorruptionMarker(t *testing.T) {
	files := &createObserver{FS: vfs.NewMem()}
	closeTestDisk(t, openTestDisk(t, files))
	disk := newDisk(files, testDirectory)
	if err := disk.checkRecords(); err != nil {
		t.Fatalf("checkRecords: %v", err)
	}
	files.afterCreate = func() {
		if err := errors.Join(disk.open(), disk.database.Close()); err != nil {
			t.Errorf("open: %v", err)
		}
	}
	if err := disk.markIfCorrupt(&Failure{Operation: "compact", Cause: ErrCorrupt}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("markIfCorrupt = %v, expected ErrCorrupt", err)
	}
	if _, err := openDisk(files, testDirectory); !errors.Is(err, ErrCorrupt) {
		t.Errorf("openDisk = %v, expected ErrCorrupt", err)
	}
}

// A job that outlives a failed pebble.Open uses its closed file cache, which is a data race and often a panic.
func TestFailedOpenLeavesNoBackgroundJob(t *testing.T) {
	files := vfs.NewMem()
	// Each iteration adds a table, so that some find a compaction due.
	for iteration := range 20 {
		value := fmt.Sprint(iteration)
		disk := openTestDisk(t, files)
		disk.WriteSynced((&Batch{}).Set([]byte("key"), []byte(value)))
		closeTestDisk(t, disk)

		// The first and the third write-ahead log are those of the two calls of pebble.Open.
		var logCount atomic.Int32
		_, err := openDisk(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isNewLog := operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".log")
			if isNewLog && int(logCount.Add(1)) == 1+iteration%2*2 {
				return errorfs.ErrInjected
			}
			return nil
		})), testDirectory)
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("iteration %d: openDisk = %v, expected the injected error", iteration, err)
		}

		disk = openTestDisk(t, files)
		if actual, _ := disk.Get([]byte("key")); string(actual) != value {
			t.Errorf("the value is %q after a failed open, expected %q", actual, value)
		}
		closeTestDisk(t, disk)
	}
}

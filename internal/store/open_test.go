package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		if err := errors.Join(disk.open(testDirectory), disk.database.Close()); err != nil {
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

package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestEachFailedSyncOfTheRecordDirectoryIsAFailure(t *testing.T) {
	stored := vfs.NewCrashableMem()
	disk := openTestDisk(t, stored)
	defer closeTestDisk(t, disk)
	disk.WriteSynced(new(Batch).Set([]byte("key"), nil))
	for failedNumber := int64(1); ; failedNumber++ {
		var syncCount atomic.Int64
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, recordDirectoryName)
			if isSync && syncCount.Add(1) == failedNumber {
				return syscall.ENOSPC
			}
			return nil
		})
		reopened, err := openDisk(errorfs.Wrap(stored.CrashClone(vfs.CrashCloneCfg{}), injector), testDirectory)
		if err == nil && failedNumber > max(syncCount.Load(), 1) {
			closeTestDisk(t, reopened)
			return
		}
		if _, isFailure := errors.AsType[*Failure](err); !isFailure || !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("sync %d: error is %v, expected a Failure with %v", failedNumber, err, syscall.ENOSPC)
		}
	}
}

// mountedSegments refuses a rename between the segments and another directory, as between two file systems.
type mountedSegments struct{ vfs.FS }

func (files mountedSegments) Rename(oldPath, newPath string) error {
	if strings.Contains(oldPath, SegmentDirectoryName) != strings.Contains(newPath, SegmentDirectoryName) {
		return syscall.EXDEV
	}
	return files.FS.Rename(oldPath, newPath)
}

func TestSegmentsOnTheirOwnFileSystem(t *testing.T) {
	files := mountedSegments{vfs.NewMem()}
	disk := openTestDisk(t, files)
	if failure := captureFailure(func() { disk.WriteSegment("first", []byte("content")) }); failure != nil {
		t.Fatal(failure)
	}
	unfinished, err := files.Create(disk.getSegmentPath("second"+temporarySuffix), vfs.WriteCategoryUnspecified)
	requireNoError(t, errors.Join(err, unfinished.Close()))
	listed := disk.ListSegments()
	closeTestDisk(t, disk)
	closeTestDisk(t, openTestDisk(t, files))
	remaining, _ := files.List(disk.segmentDirectory)
	if expected := []string{"first"}; !slices.Equal(listed, expected) || !slices.Equal(remaining, expected) {
		t.Errorf("the segments are %q, and the files after a restart %q, expected %q", listed, remaining, expected)
	}
}

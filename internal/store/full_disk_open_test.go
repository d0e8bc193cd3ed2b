package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFullDiskAtEachLogOperationOfAnOpeningIsFailure(t *testing.T) {
	t.Parallel()
	stored := vfs.NewCrashableMem()
	disk := openTestDisk(t, stored)
	disk.WriteSynced(new(Batch).Set([]byte("key"), []byte("value")))
	closeTestDisk(t, disk)
	for allowedCount := int32(0); ; allowedCount++ {
		files := stored.CrashClone(vfs.CrashCloneCfg{})
		var operationCount atomic.Int32
		disk, err := openDisk(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isLogWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(operation.Path, ".log")
			if isLogWrite && operation.Kind != errorfs.OpRemove && operationCount.Add(1) > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		})), testDirectory)
		if err == nil {
			_ = disk.Close() // The disk is still full.
			if allowedCount < 3 {
				t.Fatalf("the opening succeeds after %d operations, expected it to create 3 logs", allowedCount)
			}
			return
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("after %d operations: openDisk = %v, expected ENOSPC", allowedCount, err)
		}
		reopened := openTestDisk(t, files.CrashClone(vfs.CrashCloneCfg{}))
		if _, isFound := reopened.Get([]byte("key")); !isFound {
			t.Errorf("after %d operations: the record is lost", allowedCount)
		}
		closeTestDisk(t, reopened)
	}
}

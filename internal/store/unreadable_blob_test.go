package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestUnreadableBlobIsDamageAndNotAFailure(t *testing.T) {
	var failingReadCount atomic.Int64
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isBlobRead := operation.Kind == errorfs.OpFileRead && strings.HasSuffix(operation.Path, blobSuffix)
		if isBlobRead && failingReadCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))
	disk := openTestDisk(t, files)
	defer closeTestDisk(t, disk)
	disk.WriteBlob("model", []byte("content"))
	view, err := openView(files, testDirectory)
	requireNoError(t, err)
	defer view.Close()
	failingReadCount.Store(1)
	if isDamaged, err := view.VerifyBlob("model"); !isDamaged || err != nil {
		t.Fatalf("isDamaged is %t with error %v, expected true", isDamaged, err)
	}
	failingReadCount.Store(1)
	if _, isFound := disk.ReadBlob("model"); !isFound {
		t.Error("one failed read has lost the blob")
	}
	failingReadCount.Store(2)
	if _, isFound := disk.ReadBlob("model"); isFound || len(disk.ListBlobs("")) > 0 {
		t.Error("the unreadable blob remains, so no refill would replace it")
	}
}

package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failSegmentListing returns files on which each listing of the segments fails with cause.
func failSegmentListing(files vfs.FS, cause error) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, SegmentDirectoryName) {
			return cause
		}
		return nil
	}))
}

func TestUnreadableSegmentDirectoryIsDamageAndNotAFailure(t *testing.T) {
	const content = "content"
	files := vfs.NewMem()
	disk := openTestDisk(t, files)
	disk.WriteSegment("first", []byte(content))
	closeTestDisk(t, disk)

	disk = openTestDisk(t, failSegmentListing(files, syscall.EIO))
	if failure := captureFailure(func() { disk.ListSegments() }); failure != nil {
		t.Fatal(failure)
	}
	buffer := make([]byte, len(content))
	if disk.ReadSegment("first", buffer, 0); string(buffer) != content {
		t.Errorf("the segment is %q, expected %q", buffer, content)
	}
	closeTestDisk(t, disk)

	// No refill repairs a wrong permission, so the operator must learn of it.
	if _, err := openDisk(failSegmentListing(files, syscall.EACCES), testDirectory); !errors.Is(err, syscall.EACCES) {
		t.Errorf("error is %v, expected %v", err, syscall.EACCES)
	}
}

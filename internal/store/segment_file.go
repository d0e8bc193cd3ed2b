package store

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SegmentDirectoryName is the subdirectory of a store that holds the segments of the log. It is apart from the
// records, so that Quarantine keeps them, and apart from the blobs, which every check of a View reads.
const SegmentDirectoryName = "segments"

func (disk *Disk) getSegmentPath(name string) string {
	return disk.segmentFiles.PathJoin(disk.segmentDirectory, name)
}

// WriteSegment implements Store.
func (disk *Disk) WriteSegment(name string, content []byte) {
	disk.requireHealthy()
	// A killed process may have created the directory without syncing its parent.
	err := errors.Join(disk.files.MkdirAll(disk.segmentDirectory, 0o700), disk.syncDirectory(disk.directory))
	disk.requireSuccess("create "+disk.segmentDirectory, err)
	err = disk.replaceFileFrom(disk.segmentDirectory, disk.getSegmentPath(name), content)
	disk.requireSuccess("write segment "+name, err)
}

// ReadSegment implements Store.
func (disk *Disk) ReadSegment(name string, buffer []byte, offset int64) (byteCount int) {
	return disk.readRange(disk.segmentFiles, disk.getSegmentPath(name), buffer, offset)
}

func (disk *Disk) readRange(files vfs.FS, path string, buffer []byte, offset int64) (byteCount int) {
	file, err := files.Open(path)
	if err == nil {
		byteCount, err = file.ReadAt(buffer, offset)
		_ = file.Close() // It was only read.
	}
	if !errors.Is(err, io.EOF) {
		disk.requireSuccess("read "+path, ignoreSegmentDamage(err))
	}
	return byteCount
}

// ignoreSegmentDamage returns nil for an absent file or an unreadable sector, which a refill from the peers repairs. As
// a Failure, either would stop each restart.
func ignoreSegmentDamage(err error) error {
	if errors.Is(err, syscall.EIO) {
		return nil
	}
	return ignoreAbsence(err)
}

// ListSegments implements Store. It omits the names that an unreadable sector of the directory hides.
func (disk *Disk) ListSegments() []string {
	names, err := disk.segmentFiles.List(disk.segmentDirectory)
	disk.requireSuccess("list segments", ignoreSegmentDamage(err))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, temporarySuffix) })
}

// DeleteSegment implements Store.
func (disk *Disk) DeleteSegment(name string) {
	disk.requireHealthy()
	disk.requireSuccess("delete segment "+name, ignoreAbsence(disk.files.Remove(disk.getSegmentPath(name))))
}

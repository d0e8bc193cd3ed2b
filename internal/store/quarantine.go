package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrMayStayLocked accompanies an ErrCorrupt of Open after which Quarantine may succeed only in a new process.
var ErrMayStayLocked = errors.New("the records may stay locked until the process exits")

const (
	// corruptionMarkerName makes the next Open fail, which would not otherwise read the damaged part of a table.
	corruptionMarkerName = recordDirectoryName + "/CORRUPT"
	// QuarantinePrefix starts the name of each directory of corrupt records in a data directory.
	QuarantinePrefix = "corrupt-records-"
	// maxQuarantineCount keeps a disk that damages each refill from being filled with copies.
	maxQuarantineCount = 8
)

// ErrCorrupt reports records that are damaged or have a gap, as opposed to a disk that is full or refuses access.
// Open returns it until Quarantine has been called.
var ErrCorrupt = errors.New("the records are corrupt")

// ReportCorruption makes cause, which wraps ErrCorrupt, the Failure of the store.
func (disk *Disk) ReportCorruption(cause error) { disk.recordFailure("scrub records", cause) }

// Quarantine moves the records in directory to a new subdirectory, whose path it returns. The store then opens with
// its blobs and no records. It fails if the store is open.
func Quarantine(directory string) (string, error) { return quarantineRecords(vfs.Default, directory) }

func quarantineRecords(files vfs.FS, directory string) (string, error) {
	recordDirectory := files.PathJoin(directory, recordDirectoryName)
	lock, err := files.Lock(files.PathJoin(recordDirectory, lockFileName))
	if err != nil {
		return "", fmt.Errorf("lock %s, which a running validator may hold: %w", recordDirectory, err)
	}
	defer func() { _ = lock.Close() }()
	for number := 1; number <= maxQuarantineCount; number++ {
		path := files.PathJoin(directory, fmt.Sprint(QuarantinePrefix, number))
		if _, err := files.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := files.Rename(recordDirectory, path); err != nil {
			return "", err
		}
		err := ignoreAbsence(files.Remove(files.PathJoin(directory, batchCountFileName)))
		return path, errors.Join(err, newDisk(files, directory).syncDirectory(directory))
	}
	return "", fmt.Errorf("%s already holds %d directories %s*; replace the disk, or move them away",
		directory, maxQuarantineCount, QuarantinePrefix)
}

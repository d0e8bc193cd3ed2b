package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RestoringFileName is in a data directory from before a restore's first file until after its last.
const RestoringFileName = "RESTORING"

// ErrUnfinishedRestore reports a data directory with RestoringFileName. Its files may be a consistent part of the
// backup, so nothing else would show the loss.
var ErrUnfinishedRestore = errors.New("holds an unfinished restore; repeat 'fedledger validator restore' with the " +
	"same backup, or delete that directory")

// CheckRestoreIsFinished returns an error that wraps ErrUnfinishedRestore, or nil.
func CheckRestoreIsFinished(directory string) error {
	return checkRestoreIsFinished(vfs.Default, directory)
}

func checkRestoreIsFinished(files vfs.FS, directory string) error {
	if _, err := files.Stat(files.PathJoin(directory, RestoringFileName)); err != nil {
		return nil //nolint:nilerr // The next access reports an unreadable directory.
	}
	return fmt.Errorf("the data directory %s %w", directory, ErrUnfinishedRestore)
}

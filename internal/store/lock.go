package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockRecords fails if a process has the store in directory open, and otherwise keeps Open from succeeding until
// unlock. A store that does not exist yet is not locked.
func LockRecords(directory string) (unlock func(), err error) {
	lock, err := vfs.Default.Lock(filepath.Join(directory, recordDirectoryName, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	}
	if err != nil {
		return nil, err
	}
	return func() { _ = lock.Close() }, nil
}

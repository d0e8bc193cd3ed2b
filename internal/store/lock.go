package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tavora.example/fedledger/internal/durable"
)

// LockRecords fails if a process has the store in directory open, and otherwise keeps Open from succeeding until
// unlock. A store that does not exist yet is not locked.
func LockRecords(directory string) (unlock func(), err error) {
	path := filepath.Join(directory, recordDirectoryName, lockFileName)
	lock, err := vfs.Default.Lock(path)
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	}
	if err != nil {
		return nil, err
	}
	// A restored store has no lock file, so Lock may have created it for root.
	durable.InheritOwner(path)
	return func() { _ = lock.Close() }, nil
}

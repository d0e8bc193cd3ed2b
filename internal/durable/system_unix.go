//go:build unix

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

func replaceFile(path string, content []byte, mode fs.FileMode) error {
	// renameio syncs the file but not the rename, and by default puts the temporary file in $TMPDIR.
	return renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path)))
}

func renameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// restrictAccess does nothing, because the mode applies from the creation.
func restrictAccess(string, fs.FileMode) error { return nil }

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

func lockDirectory(directory string, mode LockMode) (unlock func(), err error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	operation := syscall.LOCK_SH
	if mode == ExclusiveLock {
		operation = syscall.LOCK_EX
	}
	err = syscall.Flock(int(handle.Fd()), operation|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return func() {
		// Close alone leaves the lock with a child that is between fork and exec.
		_ = syscall.Flock(int(handle.Fd()), syscall.LOCK_UN)
		_ = handle.Close()
	}, nil
}

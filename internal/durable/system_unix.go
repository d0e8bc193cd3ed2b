//go:build unix

package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner calls chown with the owner of sourcePath, if this process is root and that owner is not.
func copyOwner(sourcePath string, chown func(userID, groupID int) error) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var source syscall.Stat_t
	err := syscall.Stat(sourcePath, &source)
	if err != nil || source.Uid == 0 {
		return err
	}
	return chown(int(source.Uid), int(source.Gid))
}

func renameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// restrictAccess does nothing, because the mode applies from the creation.
func restrictAccess(string, fs.FileMode) error { return nil }

// SyncDirectory makes the creations, renames and removals in directory durable. It does nothing if the directory admits
// no reading, or if its file system has no such operation, as one whose server commits each change.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return ignoreRefusal(err)
	}
	return errors.Join(ignoreRefusal(handle.Sync()), handle.Close())
}

// LockDirectory takes an advisory lock on directory without waiting. It lasts until unlock or the end of the process.
func LockDirectory(directory string, mode LockMode) (unlock func(), err error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	return lockHandle(handle, mode)
}

// lockFile takes an exclusive lock on the file at path without waiting. unlock is never nil.
func lockFile(path string) (unlock func(), err error) {
	// NFS grants an exclusive lock only on a descriptor for writing.
	handle, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err == nil {
		unlock, err = lockHandle(handle, ExclusiveLock)
	}
	if err != nil {
		return func() {}, err
	}
	return unlock, nil
}

// lockHandle closes handle after a failure, and in unlock.
func lockHandle(handle *os.File, mode LockMode) (unlock func(), err error) {
	operation := syscall.LOCK_SH
	if mode == ExclusiveLock {
		operation = syscall.LOCK_EX
	}
	err = syscall.Flock(int(handle.Fd()), operation|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	} else if errors.Is(err, syscall.ENOLCK) || errors.Is(err, syscall.EBADF) {
		// NFS gives these without its lock service, and for an exclusive lock on a descriptor for reading.
		err = fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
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

package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"
)

const (
	// lockFileName stands for its directory, which Windows cannot lock.
	lockFileName = ".lock"
	// renameTimeout bounds the wait for a reader, such as `workstation status` or a virus scanner. Windows does not
	// replace a file that is open.
	renameTimeout    = 10 * time.Second
	renameRetryDelay = 10 * time.Millisecond
)

// copyOwner does nothing, because access lists decide who can use a file.
func copyOwner(string, func(userID, groupID int) error) error { return nil }

func renameFile(oldPath, newPath string) error {
	oldName, oldErr := windows.UTF16PtrFromString(oldPath)
	newName, newErr := windows.UTF16PtrFromString(newPath)
	if oldErr != nil || newErr != nil {
		return errors.Join(oldErr, newErr)
	}
	deadline := time.Now().Add(renameTimeout)
	for {
		err := windows.MoveFileEx(oldName, newName, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		if err == nil {
			return nil
		}
		isOpen := errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
		if !isOpen || time.Now().After(deadline) {
			return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
		}
		time.Sleep(renameRetryDelay)
	}
}

// restrictAccess limits path to this user and the system if mode excludes other users. Windows ignores those bits.
func restrictAccess(path string, mode fs.FileMode) error {
	if mode&0o077 != 0 {
		return nil
	}
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	// The list inherits nothing (P), gives full access (FA), and is inherited by files and directories (OICI).
	descriptor, err := windows.SecurityDescriptorFromString(
		fmt.Sprintf("D:P(A;OICI;FA;;;%v)(A;OICI;FA;;;SY)", user.User.Sid))
	if err != nil {
		return err
	}
	accessList, _, err := descriptor.DACL()
	if err != nil {
		return err
	}
	err = windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT,
		windows.DACL_SECURITY_INFORMATION|windows.PROTECTED_DACL_SECURITY_INFORMATION, nil, nil, accessList, nil)
	if err != nil {
		return &fs.PathError{Op: "restrict access to", Path: path, Err: err}
	}
	return nil
}

// SyncDirectory only checks that directory exists. Windows documents no sync of a directory, so renames are written
// through instead.
func SyncDirectory(directory string) error {
	_, err := os.Stat(directory)
	return err
}

// LockDirectory takes an advisory lock on directory without waiting. It lasts until unlock or the end of the process.
func LockDirectory(directory string, mode LockMode) (unlock func(), err error) {
	openFlags := os.O_RDONLY
	lockFlags := uint32(windows.LOCKFILE_FAIL_IMMEDIATELY)
	if mode == ExclusiveLock {
		openFlags = os.O_RDWR | os.O_CREATE
		lockFlags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), openFlags, 0o644)
	if mode == SharedLock && errors.Is(err, fs.ErrNotExist) {
		// No writer has used this directory, which may be on a read-only medium.
		_, err = os.Stat(directory)
		return func() {}, err
	}
	if err != nil {
		return nil, err
	}
	err = windows.LockFileEx(windows.Handle(file.Fd()), lockFlags, 0, 1, 0, &windows.Overlapped{})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		// Windows may release the lock of a closed file late.
		_ = windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, &windows.Overlapped{})
		_ = file.Close()
	}, nil
}

// lockFile does nothing, because Windows deletes no file that its writer has open.
func lockFile(string) (unlock func(), err error) { return func() {}, nil }

// Package durable writes files that survive a power loss. A file appears under its name only when it is complete and
// synced, and each function syncs the directory before it returns.
//
// When root writes, a replaced file keeps its owner and a new one gets that of its directory, so that an
// administrator's command does not lock out the service user.
package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ReplaceFile atomically sets the content of path. mode applies if the file is new.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	previous, err := os.Lstat(path)
	isReplaced := err == nil && previous.Mode().IsRegular()
	// The umask only removes permissions, so the file is no more readable than the previous one if Chmod is refused.
	creationMode := mode
	if isReplaced {
		creationMode &= previous.Mode().Perm() | 0o600
	}
	file, err := createPartialFile(path, "", creationMode)
	if err != nil {
		return err
	}
	defer file.discardFile()
	if isReplaced {
		err = errors.Join(ignoreRefusal(file.Chmod(previous.Mode().Perm())), ignoreRefusal(copyOwner(path, file.Chown)))
		if err != nil {
			return err
		}
	} else {
		file.inheritOwner()
	}
	_, err = file.Write(content)
	if err != nil {
		return err
	}
	return file.commitFile()
}

// ignoreRefusal drops the errors with which a file system, such as a network share, refuses a kind of operation.
func ignoreRefusal(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// WriteOutputFile is ReplaceFile for a path that a user gave. It writes in place and without a sync through a symbolic
// link, device or pipe, such as /dev/stdout, and to a file that is a mount point or in a read-only directory.
func WriteOutputFile(path string, content []byte) error {
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		err = ReplaceFile(path, content, 0o644)
		if !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return os.WriteFile(path, content, 0o644)
}

// CreateFile atomically creates path, and deletes what a killed call for path has left. The error wraps fs.ErrExist if
// path exists. Of concurrent calls, at most one succeeds.
func CreateFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := createPartialFile(path, "", mode)
	if err != nil {
		return err
	}
	file.inheritOwner()
	return file.commitNewFile(write)
}

// commitNewFile does without a hard link, which many file systems of backup media lack.
func (file partialFile) commitNewFile(write func(io.Writer) error) error {
	defer file.discardFile()
	// After this step, each earlier call has either renamed its file, which the check below sees, or lost it.
	file.removeOtherPartialFiles()
	err := requireAbsence(file.finalPath)
	if err == nil {
		err = write(file)
	}
	if err == nil {
		err = requireAbsence(file.finalPath)
	}
	if err != nil {
		return err
	}
	return file.commitFile()
}

func requireAbsence(path string) error {
	_, err := os.Lstat(path)
	switch {
	case err == nil:
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// partialFile is a hidden file in the directory of finalPath.
type partialFile struct {
	*os.File
	finalPath string
}

func getPartialPrefix(path string) string { return "." + filepath.Base(path) + ".partial-" }

func createPartialFile(path, suffix string, mode fs.FileMode) (partialFile, error) {
	partialPath := filepath.Join(filepath.Dir(path), getPartialPrefix(path)+rand.Text()+suffix)
	handle, err := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return partialFile{}, &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	file := partialFile{File: handle, finalPath: path}
	err = restrictAccess(partialPath, mode)
	if err != nil {
		file.discardFile()
	}
	return file, err
}

// inheritOwner ignores a failure, because root may lack the right in a container or on a network file system.
func (file partialFile) inheritOwner() { _ = copyOwner(filepath.Dir(file.finalPath), file.Chown) }

// removeOtherPartialFiles ignores failures, because a directory for backups may admit new files but no listing.
func (file partialFile) removeOtherPartialFiles() {
	directory := filepath.Dir(file.finalPath)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if strings.HasPrefix(entry.Name(), getPartialPrefix(file.finalPath)) && path != file.Name() {
			_ = os.Remove(path)
		}
	}
}

// RemovePartialFiles deletes what killed calls have left for the names in directory that match namePattern, as in
// filepath.Match. The caller must exclude concurrent writers. It ignores failures, because nothing reads such files.
func RemovePartialFiles(directory, namePattern string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if isPartial, _ := filepath.Match(getPartialPrefix(namePattern)+"*", entry.Name()); isPartial {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

func (file partialFile) commitFile() error {
	err := errors.Join(file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return RenameFile(file.Name(), file.finalPath)
}

// discardFile has no effect after commitFile.
func (file partialFile) discardFile() {
	_ = file.Close()
	_ = os.Remove(file.Name())
}

// RenameFile moves a synced file to newPath on the same file system. It syncs only the directory of newPath.
func RenameFile(oldPath, newPath string) error {
	err := renameFile(oldPath, newPath)
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

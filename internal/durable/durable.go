// Package durable writes files that survive a power loss. Each function syncs the file and its directory before it
// returns. CreateDirectory creates that directory.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ReplaceFile atomically sets the content of path. mode applies if the file is new.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	err := replaceFile(path, content, mode)
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteOutputFile is ReplaceFile for a path that a user gave. It writes through a symbolic link, device or pipe, such
// as /dev/stdout, without a sync.
func WriteOutputFile(path string, content []byte) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o644)
	}
	return ReplaceFile(path, content, 0o644)
}

// CreateFile creates path, which must not exist, and removes it if write fails. A crash may leave a prefix of it.
func CreateFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	err = restrictAccess(path, mode)
	if err == nil {
		err = write(file)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncDirectory(filepath.Dir(path))
}

// Package durable writes files that survive a power loss. Each function syncs the file and its directory before it
// returns. CreateDirectory creates that directory.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// ReplaceFile atomically sets the content of path. mode applies if the file is new.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	// renameio syncs the file but not the rename, and by default puts the temporary file in $TMPDIR.
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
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
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

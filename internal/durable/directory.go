package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CreateDirectory creates directory and its missing parents with mode, and syncs the parent of each that it creates.
func CreateDirectory(directory string, mode fs.FileMode) error {
	return createDirectory(directory, mode, SyncDirectory)
}

// CreateSubdirectory is CreateDirectory for a directory that belongs to serviceDirectory, which it creates too.
// When root calls it, each new directory gets the owner of serviceDirectory.
func CreateSubdirectory(serviceDirectory, directory string, mode fs.FileMode) error {
	err := CreateDirectory(serviceDirectory, mode)
	if err != nil {
		return err
	}
	newPaths := listMissingDirectories(directory)
	err = CreateDirectory(directory, mode)
	for _, path := range newPaths {
		assignOwner(serviceDirectory, path)
	}
	return err
}

// InheritOwner gives path the owner of its directory, if this process is root and has the right to.
func InheritOwner(path string) { assignOwner(filepath.Dir(path), path) }

// assignOwner ignores a failure, as inheritOwner does.
func assignOwner(sourcePath, path string) {
	_ = copyOwner(sourcePath, func(userID, groupID int) error { return os.Lchown(path, userID, groupID) })
}

// listMissingDirectories returns those of directory and its parents that do not exist, deepest first.
func listMissingDirectories(directory string) (paths []string) {
	for path := filepath.Clean(directory); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		paths = append(paths, path)
	}
	return paths
}

func createDirectory(directory string, mode fs.FileMode, syncDirectory func(string) error) error {
	newPaths := listMissingDirectories(directory)
	if err := os.MkdirAll(directory, mode); err != nil {
		return err
	}
	if len(newPaths) > 0 {
		err := restrictAccess(directory, mode)
		if err != nil {
			return errors.Join(err, os.Remove(directory))
		}
	}
	for _, path := range newPaths {
		if err := syncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveFile removes path if it exists.
func RemoveFile(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

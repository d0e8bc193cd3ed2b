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

func createDirectory(directory string, mode fs.FileMode, syncDirectory func(string) error) error {
	var changedParents []string
	for path := filepath.Clean(directory); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		changedParents = append(changedParents, filepath.Dir(path))
	}
	if err := os.MkdirAll(directory, mode); err != nil {
		return err
	}
	if len(changedParents) > 0 {
		err := restrictAccess(directory, mode)
		if err != nil {
			return errors.Join(err, os.Remove(directory))
		}
	}
	for _, parent := range changedParents {
		if err := syncDirectory(parent); err != nil {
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

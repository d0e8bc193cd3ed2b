package durable

import "path/filepath"

// RenameFile moves a synced file to newPath in the same directory.
func RenameFile(oldPath, newPath string) error {
	err := renameFile(oldPath, newPath)
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

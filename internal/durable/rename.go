package durable

import "path/filepath"

// RenameFile moves a synced file to newPath on the same file system. It syncs only the directory of newPath.
func RenameFile(oldPath, newPath string) error {
	err := renameFile(oldPath, newPath)
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

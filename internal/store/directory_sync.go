package store

import "github.com/cockroachdb/pebble/v2/vfs"

// guardedDirectories reports a failed sync of a directory as fatal. Pebble would panic after the sync of a marker file,
// on a goroutine of its own where nothing recovers.
type guardedDirectories struct {
	vfs.FS
	logger pebbleLogger
}

// OpenDir implements vfs.FS.
func (files guardedDirectories) OpenDir(path string) (vfs.File, error) {
	directory, err := files.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{directory, files.logger}, nil
}

type guardedDirectory struct {
	vfs.File
	logger pebbleLogger
}

// Sync implements vfs.File. It does not return after a failure.
func (directory guardedDirectory) Sync() error {
	err := directory.File.Sync()
	if err != nil {
		directory.logger.Fatalf("%v", err)
	}
	return err
}

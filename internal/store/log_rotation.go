package store

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedLogs reports a failed write of a write-ahead log as fatal while isFlushing is set. In DB.Flush, Pebble would
// panic with its mutex released, and its deferred unlock would then end the process without naming the cause.
type guardedLogs struct {
	vfs.FS
	logger     pebbleLogger
	isFlushing *atomic.Bool
}

// Create implements vfs.FS.
func (files guardedLogs) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := files.FS.Create(path, category)
	return files.guardFile(path, file, err)
}

// ReuseForWrite implements vfs.FS.
func (files guardedLogs) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := files.FS.ReuseForWrite(oldPath, newPath, category)
	return files.guardFile(newPath, file, err)
}

func (files guardedLogs) guardFile(path string, file vfs.File, err error) (vfs.File, error) {
	if !strings.HasSuffix(path, ".log") {
		return file, err
	}
	if err != nil {
		return nil, files.guardError(err)
	}
	return guardedLog{file, files}, nil
}

// guardError does not return after a failure in a flush.
func (files guardedLogs) guardError(err error) error {
	if err != nil && files.isFlushing.Load() {
		files.logger.Fatalf("%v", err)
	}
	return err
}

type guardedLog struct {
	vfs.File
	files guardedLogs
}

// Write implements vfs.File.
func (log guardedLog) Write(data []byte) (int, error) {
	count, err := log.File.Write(data)
	return count, log.files.guardError(err)
}

// Sync implements vfs.File.
func (log guardedLog) Sync() error { return log.files.guardError(log.File.Sync()) }

// SyncData implements vfs.File.
func (log guardedLog) SyncData() error { return log.files.guardError(log.File.SyncData()) }

// Close implements vfs.File.
func (log guardedLog) Close() error { return log.files.guardError(log.File.Close()) }

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// preallocationStepBytes replaces the 18 MB that Pebble reserves at once for each write-ahead log. Those were most of
// the space that a repair of the records needed, and without any a sync takes a fifth longer (journal/log-segments.md).
const preallocationStepBytes = 1 << 20

// stepwiseFiles creates files that reserve their space in steps of preallocationStepBytes.
type stepwiseFiles struct{ vfs.FS }

// Create implements vfs.FS.
func (files stepwiseFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newStepwiseFile(files.FS.Create(path, category))
}

// ReuseForWrite implements vfs.FS.
func (files stepwiseFiles) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newStepwiseFile(files.FS.ReuseForWrite(oldPath, newPath, category))
}

func newStepwiseFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &stepwiseFile{File: file}, nil
}

type stepwiseFile struct {
	vfs.File
	writtenBytes, reservedBytes, requestedBytes int64
}

// Preallocate implements vfs.File.
func (file *stepwiseFile) Preallocate(offset, length int64) error {
	file.requestedBytes = offset + length
	return nil
}

// Write implements vfs.File.
func (file *stepwiseFile) Write(data []byte) (int, error) {
	file.writtenBytes += int64(len(data))
	for file.reservedBytes < min(file.writtenBytes, file.requestedBytes) {
		_ = file.File.Preallocate(file.reservedBytes, preallocationStepBytes) // The write reports a full disk.
		file.reservedBytes += preallocationStepBytes
	}
	return file.File.Write(data)
}

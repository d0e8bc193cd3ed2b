// Package memoryspool implements gateway.Spool in memory, for tests in virtual time.
package memoryspool

import (
	"bytes"
	"io/fs"
	"slices"

	"tavora.example/fedledger/internal/core/gateway"
)

// Spool is not safe for concurrent use, except for reads of its files.
type Spool struct {
	// OpenFiles is in order of creation.
	OpenFiles []*File
	// WriteError, if not nil, is the result of each write.
	WriteError error
}

// File implements gateway.SpoolFile.
type File struct {
	Content      []byte
	MinFreeBytes int64
	spool        *Spool
	isClosed     bool
}

// NewFile implements gateway.Spool.
func (spool *Spool) NewFile(minFreeBytes int64) gateway.SpoolFile {
	file := &File{MinFreeBytes: minFreeBytes, spool: spool}
	spool.OpenFiles = append(spool.OpenFiles, file)
	return file
}

// Write implements io.Writer.
func (file *File) Write(content []byte) (int, error) {
	if file.spool.WriteError != nil {
		return 0, file.spool.WriteError
	}
	file.Content = append(file.Content, content...)
	return len(content), nil
}

// ReadAt implements io.ReaderAt.
func (file *File) ReadAt(buffer []byte, offset int64) (int, error) {
	if file.isClosed {
		return 0, fs.ErrClosed
	}
	return bytes.NewReader(file.Content).ReadAt(buffer, offset)
}

// Close implements io.Closer.
func (file *File) Close() error {
	file.isClosed = true
	file.spool.OpenFiles = slices.DeleteFunc(file.spool.OpenFiles, func(other *File) bool { return other == file })
	return nil
}

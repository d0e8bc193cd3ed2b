package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"unsafe"
)

// directAlignment is the multiple that the address, length and offset of a transfer past the page cache must have.
const directAlignment = 4096

// UnlinkedFile is a file without a name, safe for concurrent use. Its aligned transfers bypass the page cache, because
// filling fresh cache pages costs several times the processor time of the disk (journal/update-spool.md).
type UnlinkedFile struct {
	// mutex is held exclusively while direct I/O is off or handle closes.
	mutex  sync.RWMutex
	handle *os.File
}

// CreateUnlinkedFile returns a file on the file system of the store in directory. If a crash leaves the name behind,
// Open removes it like that of an incomplete blob.
func CreateUnlinkedFile(directory string) (*UnlinkedFile, error) {
	handle, err := os.CreateTemp(filepath.Join(directory, blobDirectoryName), "*"+temporarySuffix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(handle.Name()); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	_ = setDirect(handle.Fd(), true) // A file system without direct I/O uses the page cache.
	return &UnlinkedFile{handle: handle}, nil
}

// WriteAt implements io.WriterAt.
func (file *UnlinkedFile) WriteAt(content []byte, offset int64) (int, error) {
	return file.transferBytes(file.handle.WriteAt, content, offset)
}

// ReadAt implements io.ReaderAt.
func (file *UnlinkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return file.transferBytes(file.handle.ReadAt, buffer, offset)
}

func (file *UnlinkedFile) transferBytes(
	transfer func([]byte, int64) (int, error), buffer []byte, offset int64,
) (int, error) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	if (address|uintptr(len(buffer))|uintptr(offset))%directAlignment == 0 {
		file.mutex.RLock()
		defer file.mutex.RUnlock()
		return transfer(buffer, offset)
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	// If the flag stays set or the file is closed, the transfer fails.
	_ = setDirect(file.handle.Fd(), false)
	defer func() { _ = setDirect(file.handle.Fd(), true) }()
	return transfer(buffer, offset)
}

// Close deletes the file.
func (file *UnlinkedFile) Close() error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.handle.Close()
}

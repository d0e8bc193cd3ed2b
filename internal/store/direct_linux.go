package store

import (
	"errors"
	"io"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directChunkBytes is the size of one direct write of a blob.
const directChunkBytes = 2 << 20

var directBuffers = sync.Pool{New: func() any {
	memory := make([]byte, directChunkBytes+directAlignment)
	padding := -uintptr(unsafe.Pointer(&memory[0])) % directAlignment
	return (*[directChunkBytes]byte)(memory[padding:])
}}

// writeDirect writes the whole chunks among the first sizeBytes of source past the page cache, and returns their size.
// A large blob is rarely read again, and filling fresh cache pages costs more than the disk (journal/storage.md).
// It writes nothing on a file system without direct I/O.
func writeDirect(file vfs.File, source io.Reader, sizeBytes int64) (offset int64, err error) {
	if sizeBytes < directChunkBytes || setDirect(file.Fd(), true) != nil {
		return 0, nil
	}
	defer func() { err = errors.Join(err, setDirect(file.Fd(), false)) }()
	buffer := directBuffers.Get().(*[directChunkBytes]byte)
	defer directBuffers.Put(buffer)
	for ; offset+directChunkBytes <= sizeBytes; offset += directChunkBytes {
		if _, err := io.ReadFull(source, buffer[:]); err != nil {
			return offset, err
		}
		if _, err := file.WriteAt(buffer[:], offset); err != nil {
			return offset, err
		}
	}
	return offset, nil
}

func setDirect(descriptor uintptr, isDirect bool) error {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}

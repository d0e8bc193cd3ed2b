package store

import (
	"fmt"
	"io"
	"net/url"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const lockPath = recordDirectoryName + "/" + lockFileName

// IsBackedUp reports whether a copy of a store without the blobs of excludedBlobDirectory holds the file name, a
// slash-separated path inside the store. It omits the lock, which a process loses when it closes that file.
func IsBackedUp(name, excludedBlobDirectory string) bool {
	return name != lockPath && !strings.HasSuffix(name, temporarySuffix) && !strings.HasPrefix(path.Base(name), url.PathEscape(excludedBlobDirectory+"/"))
}

// LockDirectory keeps the store in directory closed, so that its files can be copied. It fails if the store is open.
func LockDirectory(directory string) (io.Closer, error) {
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockPath))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which needs a validator that has run and is stopped: %w", directory, err)
	}
	return lock, nil
}

package store

import (
	"errors"
	"os"
	"path/filepath"
)

// CreateUnlinkedFile returns a file without a name on the file system of the store in directory. If a crash leaves the
// name behind, Open removes it like that of an incomplete blob.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(filepath.Join(directory, blobDirectoryName), "*"+temporarySuffix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

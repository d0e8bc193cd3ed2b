package operator

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/store"
)

// readCopyNames returns the list that addList has written as listName, or nil if the archive has none.
func (archive *backupArchive) readCopyNames(listName string) (copyNames map[string]string, err error) {
	list, err := fs.ReadFile(archive, listName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(list, &copyNames)
	for path, copyName := range copyNames {
		if !filepath.IsLocal(path) || !filepath.IsLocal(copyName) {
			return nil, fmt.Errorf("%s maps %q to %q, expected local paths", listName, path, copyName)
		}
	}
	return copyNames, err
}

// indexFiles returns the archive's files below prefix whose path parsePath accepts, and the shared copies in copyNames,
// by the name that parsePath returns.
func (archive *backupArchive) indexFiles(
	prefix string, copyNames map[string]string, parsePath func(path string) (name string, isValid bool),
) (map[string]io.ReaderAt, error) {
	files := map[string]io.ReaderAt{}
	for _, file := range archive.File {
		path, hasPrefix := strings.CutPrefix(file.Name, prefix)
		if name, isValid := parsePath(path); hasPrefix && isValid && file.Method == zip.Store {
			offset, err := file.DataOffset()
			if err != nil {
				return nil, err
			}
			files[name] = io.NewSectionReader(archive.plaintext, offset, int64(file.CompressedSize64))
		}
	}
	for path, copyName := range copyNames {
		name, isValid := parsePath(path)
		if !isValid {
			return nil, fmt.Errorf("the copy %q is listed for %q, expected a file of %s", copyName, path, prefix)
		}
		files[name] = archive.openSharedCopy(copyName)
	}
	return files, nil
}

// restoreFile writes content to path, which is below the validator's directory.
func restoreFile(directory, path string, content []byte) error {
	if err := durable.CreateSubdirectory(directory, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o600)
}

// sharedCopy reads a file that the archives of an incremental backup share, without holding a descriptor.
type sharedCopy struct {
	archive *backupArchive
	path    string
}

func (archive *backupArchive) openSharedCopy(name string) sharedCopy {
	return sharedCopy{archive, filepath.Join(filepath.Dir(archive.file.Name()), store.SegmentDirectoryName, name)}
}

func (source sharedCopy) readAll() ([]byte, error) {
	file, err := os.Stat(source.path)
	if err != nil {
		return nil, err
	}
	// The plaintext is no longer than the file.
	content := make([]byte, file.Size())
	length, err := source.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:length], err
}

// ReadAt implements io.ReaderAt.
func (source sharedCopy) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(source.path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	plaintext, err := source.archive.keyring.Decrypt(file)
	if err != nil {
		return 0, err
	}
	return plaintext.ReadAt(buffer, offset)
}

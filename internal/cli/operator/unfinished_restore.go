package operator

import (
	"archive/zip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/store"
)

// beginDataRestore keeps each program from opening dataDirectory until finishDataRestore.
func beginDataRestore(directory, dataDirectory string) error {
	const content = "The restore of this directory has not finished. Repeat 'fedledger validator restore'.\n"
	err := restoreFile(directory, filepath.Join(dataDirectory, store.RestoringFileName), []byte(content))
	if err != nil {
		return err
	}
	return config.MarkRestored(directory, dataDirectory)
}

// finishDataRestore does nothing without beginDataRestore.
func finishDataRestore(dataDirectory string) error {
	if store.CheckRestoreIsFinished(dataDirectory) == nil {
		return nil
	}
	return durable.RemoveFile(filepath.Join(dataDirectory, store.RestoringFileName))
}

// listRestoredFiles returns the names in archive that an unfinished restore has already put into dataDirectory. It
// refuses any other file there, which may be the only copy of something.
func (archive *backupArchive) listRestoredFiles(dataDirectory string) (isRestored map[string]bool, err error) {
	// The restore writes these files again.
	isRewritten := map[string]bool{store.RestoringFileName: true, config.RestoredFileName: true}
	for name := range archive.segments {
		start, _ := segment.ParseName(name)
		isRewritten[store.SegmentDirectoryName+"/"+segment.FormatName(start)] = true
	}
	for blobPath := range archive.keptCopyNames {
		isRewritten[blobPath] = true
	}
	filesByName := map[string]*zip.File{}
	for _, file := range archive.File {
		filesByName[file.Name] = file
	}
	isRestored = map[string]bool{}
	err = fs.WalkDir(os.DirFS(dataDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(dataDirectory, name)
		switch isSystemEntry := name != "." && durable.IsSystemName(entry.Name()); {
		case isSystemEntry && entry.IsDir():
			return fs.SkipDir
		case err != nil:
			return err
		case entry.IsDir():
			durable.RemovePartialFiles(path, "*")
			return nil
		case isSystemEntry || isRewritten[name]:
			return nil
		}
		isEqual, err := hasContentOf(path, filesByName[dataPrefix+name])
		if err == nil && !isEqual {
			err = fmt.Errorf("%s is not from this backup, and the data directory %s %w",
				path, dataDirectory, store.ErrUnfinishedRestore)
		}
		isRestored[dataPrefix+name] = true
		return err
	})
	return isRestored, err
}

// hasContentOf compares the size and the checksum of path with those of expected, which may be nil.
func hasContentOf(path string, expected *zip.File) (bool, error) {
	if expected == nil {
		return false, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	hasher := crc32.NewIEEE()
	sizeBytes, err := io.Copy(hasher, file)
	isEqual := uint64(sizeBytes) == expected.UncompressedSize64 && hasher.Sum32() == expected.CRC32
	return isEqual, errors.Join(err, file.Close())
}

package operator

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
)

// loadSegmentList finds the segments in the archive, or beside it.
func (archive *backupArchive) loadSegmentList() error {
	copyNames, err := archive.readCopyNames(segmentListName)
	if err != nil {
		return err
	}
	archive.segments, err = archive.indexFiles(segmentPrefix, copyNames, func(name string) (string, bool) {
		return name, true // restoreSegments counts a segment with a damaged name as lost.
	})
	return err
}

// restoreSegments omits and counts the segments that are absent or damaged. Peers can supply those, so they must not
// keep the key and the rest of the ledger from being restored.
func (archive *backupArchive) restoreSegments(directory, dataDirectory string) (lostCount int, err error) {
	for _, name := range slices.Sorted(maps.Keys(archive.segments)) {
		start, _ := segment.ParseName(name)
		content, err := segment.ReadFile(archive.segments[name], start)
		if errors.Is(err, fs.ErrPermission) {
			return 0, err
		} else if err != nil {
			lostCount++
			continue
		}
		path := filepath.Join(dataDirectory, store.SegmentDirectoryName, segment.FormatName(start))
		if err := restoreFile(directory, path, content); err != nil {
			return 0, err
		}
	}
	return lostCount, nil
}

// openView extracts the records into a new subdirectory of parentDirectory, which closeView deletes. The view lists
// no blobs, and reads their ranges and the segments from the backup.
func (archive *backupArchive) openView(parentDirectory string) (view *store.View, closeView func(), err error) {
	dataDirectory, err := os.MkdirTemp(parentDirectory, ".fedledger-records-*")
	if err != nil {
		return nil, nil, err
	}
	for _, file := range archive.File {
		name, isData := strings.CutPrefix(file.Name, dataPrefix)
		if err == nil && isData && !store.IsBlobFile(name) && !strings.HasPrefix(file.Name, segmentPrefix) {
			err = archive.extractFile(file.Name, dataDirectory, filepath.Join(dataDirectory, name))
		}
	}
	if err == nil {
		view, err = store.OpenView(dataDirectory)
	}
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(dataDirectory))
	}
	view.Store = backupStore{view.Store, archive.segments, archive.blobs}
	return view, func() {
		view.Close()
		_ = os.RemoveAll(dataDirectory)
	}, nil
}

// backupStore is a Store for reading whose segments are those of a backup.
type backupStore struct {
	store.Store
	segments, blobs map[string]io.ReaderAt
}

// ListSegments implements store.Store.
func (backup backupStore) ListSegments() []string { return slices.Sorted(maps.Keys(backup.segments)) }

// ReadSegment implements store.Store.
func (backup backupStore) ReadSegment(name string, buffer []byte, offset int64) (byteCount int) {
	file := backup.segments[name]
	if file == nil {
		return 0
	}
	byteCount, err := file.ReadAt(buffer, offset)
	// The caller takes a short read as damage, which a refused or failed read does not show.
	if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		panic(&store.Failure{Operation: "read segment " + name, Cause: err})
	}
	return byteCount
}

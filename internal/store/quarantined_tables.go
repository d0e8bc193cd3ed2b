package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// DeleteReplacedTables frees the space of the tables that Quarantine has moved aside in directory, if they are intact
// and isReplaced holds for each of their records.
func DeleteReplacedTables(directory string, isReplaced func(key, value []byte) bool) {
	names, _ := fs.Glob(os.DirFS(directory), QuarantinePrefix+"*/*.sst") // The pattern is valid.
	for _, name := range names {
		path := filepath.Join(directory, name)
		if isTableReplaced(path, isReplaced) {
			_ = os.Remove(path) // The doctor reports what remains.
		}
	}
}

func isTableReplaced(path string, isReplaced func(key, value []byte) bool) bool {
	reader, err := openTable(vfs.Default, path)
	if err != nil {
		return false
	}
	defer func() { _ = reader.Close() }()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	defer func() { _ = iterator.Close() }()
	for record := iterator.First(); record != nil; record = iterator.Next() {
		value, _, err := record.Value(nil)
		if err != nil || !isReplaced(record.K.UserKey, value) {
			return false
		}
	}
	return iterator.Error() == nil
}

func openTable(files vfs.FS, path string) (*sstable.Reader, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tavora.example/fedledger/internal/durable/descriptors"
)

// A running validator can change the MANIFEST during an attempt to open a View, or extend a write-ahead log so that
// its copy looks corrupt. Real corruption is the same in each attempt.
const (
	maxChangedAttemptCount = 100
	maxCorruptAttemptCount = 3
)

// ErrRolledBack reports records that are consistent, but lack their latest synced batches.
var ErrRolledBack = errors.New("the latest records are lost")

// View is the content of a data directory at one time, as a Store for reading. A validator may be running in that
// directory: a View takes no lock and changes no file. A blob that the validator deletes stays in the View's lists, but
// remains readable only after PinBlobs.
type View struct {
	Store
	disk   *Disk
	pinned *pinnedFiles
	// minBatchCount is the content of the file batchCountFileName.
	minBatchCount uint64
}

// OpenView opens the store in directory. An absent directory is an empty store. It returns ErrCorrupt only if the
// records cannot be read at all; VerifyBatches tells whether they are complete.
func OpenView(directory string) (*View, error) {
	if err := CheckRestoreIsFinished(directory); err != nil {
		return nil, err
	}
	return openView(vfs.Default, directory)
}

// OpenRestoredView is OpenView for the restore that has written directory, and has yet to remove RestoringFileName.
func OpenRestoredView(directory string) (*View, error) { return openView(vfs.Default, directory) }

func openView(files vfs.FS, directory string) (view *View, err error) {
	corruptCount := 0
	for range maxChangedAttemptCount {
		view, err = openViewOnce(files, directory)
		if errors.Is(err, ErrCorrupt) {
			corruptCount++
		} else if !errors.Is(err, errChanged) {
			break
		}
		if corruptCount == maxCorruptAttemptCount {
			break
		}
	}
	return view, err
}

func openViewOnce(files vfs.FS, directory string) (*View, error) {
	// The bound is read first, because a running validator may raise it.
	minBatchCount, err := loadBatchCount(files, directory)
	if err != nil {
		return nil, err
	}
	if err := ignoreAbsence(checkFormatVersion(files, directory)); err != nil {
		return nil, err
	}
	pinned, err := pinFiles(files, directory)
	if err != nil {
		return nil, err
	}
	disk := newDisk(pinned, pinnedRoot)
	disk.segmentFiles = files
	disk.segmentDirectory = files.PathJoin(directory, SegmentDirectoryName)
	options := disk.newPebbleOptions()
	// Without a table or a write-ahead log there are no records, and Pebble creates an empty database in memory.
	options.ReadOnly = slices.ContainsFunc(pinned.names, func(name string) bool {
		return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log")
	})
	disk.database, err = pebble.Open(pinnedRoot+recordDirectoryName, options)
	if err != nil {
		pinned.close()
		return nil, classifyReadError(err)
	}
	return &View{Store: disk, disk: disk, pinned: pinned, minBatchCount: minBatchCount}, nil
}

// classifyReadError wraps ErrCorrupt unless the operating system refused a read, which a refill would not cure.
func classifyReadError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// FindUnreadableRecordFile returns the path in err if that is EIO in a file of the records of directory, or else "".
func FindUnreadableRecordFile(directory string, err error) string {
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	if !hasPath || !errors.Is(pathError, syscall.EIO) ||
		filepath.Dir(pathError.Path) != filepath.Join(directory, recordDirectoryName) {
		return ""
	}
	return pathError.Path
}

// Close releases the files. No other call may be in progress or follow.
func (view *View) Close() {
	_ = view.disk.database.Close() // Nothing was written.
	view.pinned.close()
}

// VerifyBatches returns ErrCorrupt if batches are missing or the validator has reported corruption, and otherwise
// ErrRolledBack if the latest ones are missing. Its time does not depend on the size of the store.
func (view *View) VerifyBatches() error {
	_, err := view.verifyBatches()
	return err
}

func (view *View) verifyBatches() (batchCount uint64, err error) {
	defer RecoverFailure(&err)
	if cause, err := readFile(view.pinned, pinnedRoot+corruptionMarkerName); err == nil {
		return 0, fmt.Errorf("%w: the validator stopped after %q", ErrCorrupt, cause)
	}
	batchCount, err = view.disk.countBatches()
	if err == nil && batchCount < view.minBatchCount {
		err = fmt.Errorf("%w: the batch count is %d, expected at least %d",
			ErrRolledBack, batchCount, view.minBatchCount)
	}
	return batchCount, err
}

// VerifyTables checks each block of each table, also those of deleted records, which only a compaction would read.
// It calls yield after each table, and stops at its first error.
func (view *View) VerifyTables(yield func() error) error {
	levels, err := view.disk.database.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		name := recordDirectoryName + "/" + table.BackingSSTNum.String() + ".sst"
		if err := view.verifyTable(name); err != nil {
			return classifyReadError(fmt.Errorf("%s: %w", name, err))
		}
		if err := yield(); err != nil {
			return err
		}
	}
	return nil
}

func (view *View) verifyTable(name string) error {
	reader, err := openTable(view.pinned, pinnedRoot+name)
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// CopyFiles passes visit each file of a copy of the store, by its slash-separated path in the store. It omits the
// segments, the blobs of excludedBlobDirectory, and those that are no longer readable.
func (view *View) CopyFiles(excludedBlobDirectory string, visit func(name string, content io.Reader) error) error {
	for _, name := range slices.Sorted(slices.Values(view.pinned.names)) {
		if strings.HasPrefix(name, blobDirectoryName+"/"+url.PathEscape(excludedBlobDirectory+"/")) {
			continue
		}
		file, err := view.pinned.Open(pinnedRoot + name)
		if IsBlobFile(name) && errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		if err := errors.Join(visit(name, file), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// PinBlobs keeps the first of the distinct names open, up to a quarter of the limit on open files. It removes those
// that are already deleted from the View's lists. No other call may be in progress.
func (view *View) PinBlobs(names []string) error {
	for _, name := range names[:min(len(names), descriptors.GetShares().Limit/4)] {
		path := view.disk.getBlobPath(name)
		err := view.pinned.pinFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = ignoreAbsence(view.pinned.Remove(path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyBlob reports whether name exists and fails its checksum. It removes such a blob from the View's lists.
func (view *View) VerifyBlob(name string) (isDamaged bool, err error) {
	_, err = view.disk.readBlobFile(name)
	if errors.Is(err, errCorruptBlob) {
		return true, view.pinned.Remove(view.disk.getBlobPath(name))
	}
	return false, ignoreAbsence(err)
}

// ListAllBlobs returns the sorted names of the blobs in all directories.
func (view *View) ListAllBlobs() []string {
	return slices.Sorted(slices.Values(view.disk.listBlobNames()))
}

// IsBlobFile reports whether name, a path from CopyFiles, is that of a blob.
func IsBlobFile(name string) bool { return strings.HasPrefix(name, blobDirectoryName+"/") }

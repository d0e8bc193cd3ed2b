package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tavora.example/fedledger/internal/durable/descriptors"
)

// FormatVersion is the version of the data directory's layout.
const FormatVersion = "6"

// Names in a data directory. lockFileName is inside recordDirectoryName.
const (
	formatFileName      = "FORMAT"
	recordDirectoryName = "records"
	blobDirectoryName   = "blobs"
	lockFileName        = "LOCK"
)

const (
	cacheSizeBytes = 8 << 20
	// memTableSizeBytes holds the records of a round with 2,400 workstations.
	memTableSizeBytes = 16 << 20
	// A Pebble batch needs this much beyond its keys and values, including the markers of applyNumbered.
	batchOverheadBytes     = 128
	operationOverheadBytes = 16
	// Each blob write in progress holds a thread and delays the sync of a vote; see journal/storage.md.
	maxBlobWriterCount = 4
)

// Disk is the Store of a running validator. Its directory holds the files FORMAT and BATCH_COUNT, a Pebble database in
// records/, and a file for each blob in blobs/ and each segment in segments/. After its first Failure, every method
// panics with that Failure.
type Disk struct {
	*failureLatch
	files     vfs.FS
	directory string
	database  *pebble.DB
	// isFlushing is that of guardedLogs.
	isFlushing atomic.Bool

	// batchMutex makes batches commit in the order of their numbers. batchCount is the latest committed number.
	batchMutex  sync.Mutex
	batchCount  atomic.Uint64
	delayedSync delayedSync
	rollback    error
	// isRollbackPending preserves the evidence of rollback in BATCH_COUNT until the first SaveBatchCount.
	isRollbackPending atomic.Bool

	blobDirectory string
	// blobWriters is a semaphore of maxBlobWriterCount.
	blobWriters chan struct{}
	// renameMutex keeps the deletion of a corrupt blob from removing its replacement.
	renameMutex sync.Mutex

	// segmentFiles reads segmentDirectory. It differs from files in a View, which pins no segment.
	segmentFiles     vfs.FS
	segmentDirectory string
}

// Open opens or creates the store in directory. It fails if another process has it open, and with
// ErrCorrupt if batches are missing.
func Open(directory string) (*Disk, error) { return openDisk(vfs.Default, directory) }

func newDisk(files vfs.FS, directory string) *Disk {
	return &Disk{
		failureLatch: newFailureLatch(), files: files, directory: directory,
		blobDirectory: files.PathJoin(directory, blobDirectoryName),
		blobWriters:   make(chan struct{}, maxBlobWriterCount),
		segmentFiles:  files, segmentDirectory: files.PathJoin(directory, SegmentDirectoryName),
	}
}

func openDisk(files vfs.FS, directory string) (*Disk, error) {
	disk := newDisk(files, directory)
	if failure := disk.runGuarded("open "+directory, disk.checkRecords); failure != nil {
		return nil, failure
	}
	failure := disk.runGuarded("open "+directory, disk.open)
	if failure == nil {
		// A killed process may have renamed a blob without syncing the directory, and callers take a listed blob as
		// durable.
		err := errors.Join(disk.removeTemporaryFiles(disk.blobDirectory), disk.syncDirectory(disk.blobDirectory),
			ignoreSegmentDamage(disk.removeTemporaryFiles(disk.segmentDirectory)))
		if err != nil {
			return nil, errors.Join(&Failure{Operation: "open " + directory, Cause: err}, disk.Close())
		}
		return disk, nil
	}
	// A compaction can find corruption while the records open, and Pebble then keeps its lock.
	err := disk.markIfCorrupt(failure)
	if errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("%w; %w", err, ErrMayStayLocked)
	}
	return nil, err
}

func (disk *Disk) newPebbleOptions() *pebble.Options {
	logger := pebbleLogger{disk.failureLatch}
	return &pebble.Options{
		FS:           guardedDirectories{guardedLogs{stepwiseFiles{disk.files}, logger, &disk.isFlushing}, logger},
		CacheSize:    cacheSizeBytes,
		MemTableSize: memTableSizeBytes,
		MaxOpenFiles: descriptors.GetShares().RecordFiles,
		// Most records are deleted after two rounds. With the default of 4, a compaction copies them before that.
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 24,
		// From this version on, Pebble can often tell a corrupt write-ahead log from one with a torn tail. Where it
		// cannot, the records return to an earlier state, as on a rolled-back disk; see journal/storage.md.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		Logger:             logger,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { disk.recordFailure("flush or compact records", err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				disk.recordFailure("read "+info.Path, fmt.Errorf("%w: %w", ErrCorrupt, info.Details))
			},
		},
	}
}

// checkRecords precedes the opening for writing, in which Pebble deletes the tables that a damaged MANIFEST omits.
func (disk *Disk) checkRecords() error {
	if err := disk.prepareDirectory(disk.directory); err != nil {
		return err
	}
	view, err := openView(disk.files, disk.directory)
	if err != nil {
		return err
	}
	defer view.Close()
	batchCount, err := view.verifyBatches()
	disk.batchCount.Store(batchCount)
	if errors.Is(err, ErrRolledBack) {
		disk.rollback = err
		disk.isRollbackPending.Store(true)
		return nil
	}
	return err
}

// GetRollback returns an ErrRolledBack if Open found the records in an earlier state than they had reached, or nil.
// Each Open finds that again until the caller has recorded it and called SaveBatchCount.
func (disk *Disk) GetRollback() error { return disk.rollback }

// open must remove no temporary file: after a failure it runs on, beside markIfCorrupt, which writes one.
func (disk *Disk) open() error {
	// pebble.Open flushes the write-ahead log, which starts background jobs. If it then fails, it closes its file cache
	// without waiting for them. So the log is flushed with those jobs disabled, and the second call finds it empty.
	options := disk.newPebbleOptions()
	options.DisableTableStats = true
	options.DisableAutomaticCompactions = true
	if err := disk.openDatabase(options); err != nil {
		return err
	}
	// The lock shows that no validator of version 1 is running, and the new version keeps one from starting.
	if err := disk.upgradeFormatVersion(); err != nil {
		return errors.Join(err, disk.database.Close())
	}
	err := errors.Join(disk.startNumbering(), disk.flushRecords(), disk.saveBatchCount(), disk.database.Close())
	if err != nil {
		return err
	}
	return disk.openDatabase(disk.newPebbleOptions())
}

func (disk *Disk) flushRecords() error {
	disk.isFlushing.Store(true)
	defer disk.isFlushing.Store(false)
	return disk.database.Flush()
}

func (disk *Disk) openDatabase(options *pebble.Options) (err error) {
	disk.database, err = pebble.Open(disk.files.PathJoin(disk.directory, recordDirectoryName), options)
	if errors.Is(err, syscall.EAGAIN) {
		return errors.New("another process holds the directory; is the validator running already?")
	} else if err != nil {
		return fmt.Errorf("records are corrupt, unwritable or in use: %w", err)
	}
	return nil
}

// Close syncs the records and releases the directory. No other call may be in progress or follow.
// After a Failure it returns that Failure and leaves Pebble open, because Pebble may never release its locks.
func (disk *Disk) Close() error {
	failure := disk.runGuarded("close records", func() error {
		disk.delayedSync.stop()
		return errors.Join(disk.saveBatchCount(), disk.database.Close())
	})
	if failure == nil {
		return nil
	}
	return disk.markIfCorrupt(failure)
}

// markIfCorrupt returns failure. If that is an ErrCorrupt, the next Open fails before it locks the records.
func (disk *Disk) markIfCorrupt(failure *Failure) error {
	if errors.Is(failure, ErrCorrupt) {
		err := disk.replaceFile(disk.files.PathJoin(disk.directory, corruptionMarkerName), []byte(failure.Error()))
		if err != nil {
			// This error is no ErrCorrupt, because a restart would not quarantine the records.
			return &Failure{Operation: fmt.Sprintf("mark the records after %q", failure.Error()), Cause: err}
		}
	}
	return failure
}

// Get implements Store.
func (disk *Disk) Get(key []byte) ([]byte, bool) {
	disk.requireHealthy()
	value, closer, err := disk.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	disk.requireSuccess("read record", err)
	value = bytes.Clone(value)
	disk.requireSuccess("read record", closer.Close())
	return value, true
}

// Scan implements Store. visit sees a snapshot and may use the store.
func (disk *Disk) Scan(start, end []byte, visit func(key, value []byte) bool) {
	disk.requireHealthy()
	if bytes.Compare(start, end) >= 0 {
		return
	}
	iterator, err := disk.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	disk.requireSuccess("scan records", err)
	defer func() { disk.requireSuccess("scan records", iterator.Close()) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		disk.requireSuccess("scan records", err)
		if !visit(bytes.Clone(iterator.Key()), bytes.Clone(value)) {
			return
		}
	}
}

// Write implements Store.
func (disk *Disk) Write(batch *Batch) { disk.write(batch, pebble.NoSync) }

// WriteSynced implements Store.
func (disk *Disk) WriteSynced(batch *Batch) { disk.write(batch, pebble.Sync) }

// CompactRange implements Store.
func (disk *Disk) CompactRange(start, end []byte) {
	failure := disk.runGuarded("compact records", func() error {
		return disk.database.Compact(context.Background(), start, end, false)
	})
	if failure != nil {
		panic(failure)
	}
}

func (disk *Disk) write(batch *Batch, options *pebble.WriteOptions) {
	if failure := disk.runGuarded("write records", func() error {
		return disk.commit(batch, options)
	}); failure != nil {
		panic(failure)
	}
}

func (disk *Disk) commit(batch *Batch, options *pebble.WriteOptions) error {
	sizeBytes := batchOverheadBytes
	for _, change := range batch.operations {
		sizeBytes += operationOverheadBytes + len(change.Key) + len(change.Value) + len(change.End)
	}
	changes := disk.database.NewBatchWithSize(sizeBytes)
	var err error
	for _, change := range batch.operations {
		if change.End == nil {
			err = errors.Join(err, changes.Set(change.Key, change.Value, nil))
		} else if bytes.Compare(change.Key, change.End) < 0 {
			err = errors.Join(err, changes.DeleteRange(change.Key, change.End, nil))
		}
	}
	if err != nil {
		return err
	}
	err = errors.Join(disk.applyNumbered(changes), changes.Close())
	if err != nil {
		return err
	}
	if !options.Sync {
		disk.scheduleSync()
		return nil
	}
	// The sync is a step of its own, so that no other batch waits for it under batchMutex.
	return disk.syncRecords()
}

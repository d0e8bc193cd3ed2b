package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged MANIFEST or a missing write-ahead log for an interrupted write, and opens without the batches
// concerned. The store therefore numbers its batches. Batch N sets marker N and deletes marker N-1, and marker 1 is
// permanent. If batches A+1 to B are lost, marker A remains beside the latest one, whatever the size of the store.
//
// The loss of the latest batches leaves valid markers, so a file outside Pebble holds a lower bound of their count.
const (
	markerTable        = "\xff\xffstore/batch"
	batchCountFileName = "BATCH_COUNT"
)

// applyNumbered commits changes, without a sync, as the next batch.
func (disk *Disk) applyNumbered(changes *pebble.Batch) error {
	disk.batchMutex.Lock()
	defer disk.batchMutex.Unlock()
	number := disk.batchCount.Load() + 1
	err := errors.Join(changes.Set(NewKey(markerTable, number), nil, nil),
		changes.Delete(NewKey(markerTable, number-1), nil))
	if err != nil {
		return err
	}
	if err := changes.Commit(pebble.NoSync); err != nil {
		return err
	}
	disk.batchCount.Store(number)
	return nil
}

// syncRecords makes all committed batches durable. Pebble would skip an empty batch, and its sync too.
func (disk *Disk) syncRecords() error {
	batchCount := disk.batchCount.Load()
	if err := disk.database.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	disk.delayedSync.syncedBatchCount.Store(batchCount)
	return nil
}

// countBatches returns the number of the latest batch, and ErrCorrupt if earlier ones are missing.
func (disk *Disk) countBatches() (batchCount uint64, err error) {
	var numbers []uint64
	disk.Scan(NewKey(markerTable, 0), NewKey(markerTable, math.MaxUint64), func(key, _ []byte) bool {
		numbers = append(numbers, binary.BigEndian.Uint64(key[len(key)-8:]))
		return true
	})
	if len(numbers) == 0 {
		return 0, nil // The store is new, or only format version 1 has written to it.
	}
	batchCount = numbers[len(numbers)-1]
	if numbers[0] != 1 || len(numbers) != 2 {
		return batchCount, fmt.Errorf("%w: batches are missing: the batch markers are %v, expected 1 and the latest",
			ErrCorrupt, numbers)
	}
	return batchCount, nil
}

// startNumbering sets the permanent marker and the first movable one, unless the store has markers.
func (disk *Disk) startNumbering() error {
	if disk.batchCount.Load() > 0 {
		return nil
	}
	disk.batchCount.Store(2)
	changes := disk.database.NewBatch()
	return errors.Join(changes.Set(NewKey(markerTable, 1), nil, nil), changes.Set(NewKey(markerTable, 2), nil, nil),
		changes.Commit(pebble.NoSync), changes.Close())
}

// SaveBatchCount syncs the records, so that a later View or Open notices if it lacks any of them.
func (disk *Disk) SaveBatchCount() {
	disk.isRollbackPending.Store(false)
	if failure := disk.runGuarded("write "+batchCountFileName, disk.saveBatchCount); failure != nil {
		panic(failure)
	}
}

func (disk *Disk) saveBatchCount() error {
	content := binary.BigEndian.AppendUint64(nil, disk.batchCount.Load())
	if err := disk.syncRecords(); err != nil {
		return err
	}
	if disk.isRollbackPending.Load() {
		return nil
	}
	path := disk.files.PathJoin(disk.directory, batchCountFileName)
	return disk.replaceFile(path, computeBlobHeader(batchCountFileName, content), content)
}

// loadBatchCount returns 0, which is a valid lower bound, if the file is absent or damaged.
func loadBatchCount(files vfs.FS, directory string) (uint64, error) {
	content, err := readFile(files, files.PathJoin(directory, batchCountFileName))
	if err != nil || len(content) != BlobHeaderSize+8 {
		return 0, ignoreAbsence(err)
	}
	if !bytes.Equal(content[:BlobHeaderSize], computeBlobHeader(batchCountFileName, content[BlobHeaderSize:])) {
		return 0, nil
	}
	return binary.BigEndian.Uint64(content[BlobHeaderSize:]), nil
}

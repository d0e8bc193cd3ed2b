package gateway

import (
	"io"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
)

// Spool holds the updates that exceed Config.UpdateMemoryBytes. It is safe for concurrent use.
type Spool interface {
	// NewFile returns an empty file without any I/O. A write to it fails unless it leaves minFreeBytes on the disk.
	NewFile(minFreeBytes int64) SpoolFile
}

// SpoolFile is a temporary file. Close deletes it, and may be called during the other methods, which then fail.
type SpoolFile = interface {
	io.WriteCloser
	io.ReaderAt
}

// uploadStorage tracks the memory and the files of a phase's uploads.
type uploadStorage struct {
	*environment
	submissions *submissionList
	bundles     *bundleList
	// uploads holds those whose memory or file is in use.
	uploads []*Upload
	// openSums holds, by hospital, the running sum that the next spooled update joins.
	openSums map[identity.HospitalIndex]*runningSum
	// hasJoinedSum is by workstation.
	hasJoinedSum map[uint32]bool
}

func (storage *uploadStorage) releaseAll() {
	for workstation := range storage.submissions.retainedUploads {
		storage.submissions.releaseRetainedUpload(workstation)
	}
	for _, upload := range storage.uploads {
		storage.deleteFile(upload.update)
	}
	storage.uploads = nil
	clear(storage.openSums)
}

// assignStorage gives the upload of submission a spool file unless it fits in memory. So no upload waits for the memory
// that a stalled one holds.
func (storage *uploadStorage) assignStorage(submission *Submission) {
	if storage.Spool == nil {
		return
	}
	// A remote workstation leaves room for the own hospital's updates, in memory and on the disk.
	var reservedCount int64
	if storage.isRemote(submission.hospital) {
		reservedCount = int64(storage.Progress.CountMissing(storage.Hospital))
	}
	updateBytes := int64(field.ElementSize * storage.Round.Layout.ParameterCount)
	capacity := storage.UpdateMemoryBytes / updateBytes
	freeCount := capacity - reservedCount
	for _, upload := range storage.uploads {
		if upload.update.file == nil {
			freeCount--
		}
	}
	if freeCount <= 0 {
		reservedBytes := max(0, reservedCount-capacity) * updateBytes
		submission.upload.update.file = storage.Spool.NewFile(minFreeDiskBytes + storage.computeBlobBytes() +
			reservedBytes)
		// Sealing reads the incomplete updates of a sum back, so their number is bounded. Others join once complete.
		if storage.countIncompleteUpdates(submission.hospital) < maxOwnUploadCount {
			storage.joinOpenSum(submission)
		}
	}
	storage.uploads = append(storage.uploads, submission.upload)
}

// computeBlobBytes returns the size of one shard for each chain that the validators' gateways may have, and of the
// round's aggregate, model and optimizer state.
func (storage *uploadStorage) computeBlobBytes() int64 {
	layout := storage.Round.Layout
	chainCount := layout.ShardCount * round.ChainsPerValidator
	return field.ElementSize * int64(chainCount*layout.GetShardLength()+3*layout.ParameterCount)
}

func (storage *uploadStorage) countIncompleteUpdates(hospital identity.HospitalIndex) (count int) {
	if sum := storage.openSums[hospital]; sum != nil {
		for _, update := range sum.updates {
			if !update.isComplete {
				count++
			}
		}
	}
	return count
}

// completeUpdate records that all bytes of the update of submission are read.
func (storage *uploadStorage) completeUpdate(submission *Submission) {
	submission.upload.update.isComplete = true
	if submission.upload.update.file != nil {
		storage.joinOpenSum(submission)
	}
}

func (storage *uploadStorage) joinOpenSum(submission *Submission) {
	// A dropped update keeps its file until it is subtracted, so repeated uploads could fill the disk.
	if storage.hasJoinedSum[submission.workstation] {
		return
	}
	storage.hasJoinedSum[submission.workstation] = true
	if storage.openSums[submission.hospital] == nil {
		storage.openSums[submission.hospital] = newRunningSum(storage.Round.Layout.ParameterCount)
	}
	storage.startMove(submission.upload.update, storage.openSums[submission.hospital])
}

func (storage *uploadStorage) startMove(update *maskedUpdate, target *runningSum) {
	move := update.assignSum(target)
	storage.Host.Go(func() func() {
		move()
		return nil
	})
}

// sealRunningSum separates the updates of a new batch from the others in the open sum of hospital. It must precede
// sumUpdates. The smaller part moves to a new sum, so a batch reads at most its own size from the disk.
func (storage *uploadStorage) sealRunningSum(hospital identity.HospitalIndex, batch []*maskedUpdate) {
	open := storage.openSums[hospital]
	if open == nil {
		return
	}
	target := newRunningSum(storage.Round.Layout.ParameterCount)
	moved, others := open.partitionUpdates(batch)
	if len(others) < len(moved) {
		moved = others
		storage.openSums[hospital] = target
	}
	for _, update := range moved {
		storage.startMove(update, target)
	}
}

// releaseUnusedStorage frees the memory and the files of the uploads that no submission, batch or connection needs.
func (storage *uploadStorage) releaseUnusedStorage() {
	storage.submissions.releaseExpiredUploads()
	if !slices.ContainsFunc(storage.uploads, func(upload *Upload) bool { return upload.isReleased.Load() }) {
		return
	}
	isNeeded := map[*Upload]bool{}
	isSumNeeded := map[*runningSum]bool{}
	for _, upload := range storage.listSummableUploads() {
		isNeeded[upload] = true
		sum := upload.update.assignedSum.Load()
		isSumNeeded[sum] = sum != nil
	}
	maps.DeleteFunc(storage.openSums, func(_ identity.HospitalIndex, sum *runningSum) bool { return !isSumNeeded[sum] })
	openSums := slices.Collect(maps.Values(storage.openSums))
	for _, upload := range storage.uploads {
		// Subtracting a dropped update now spares the next batch that wait.
		if upload.isReleased.Load() && slices.Contains(openSums, upload.update.assignedSum.Load()) {
			storage.startMove(upload.update, nil)
		}
	}
	storage.uploads = slices.DeleteFunc(storage.uploads, func(upload *Upload) bool {
		// A connection that is blocked in a read still holds its buffer, and may yet write upload.update.
		if !upload.isReleased.Load() || upload.isReading.Load() || isNeeded[upload] ||
			isSumNeeded[upload.update.assignedSum.Load()] {
			return false
		}
		storage.deleteFile(upload.update)
		upload.update = nil // An idle session may still point to upload.
		return true
	})
}

// listSummableUploads returns the uploads that a worker reads or may yet read.
func (storage *uploadStorage) listSummableUploads() (uploads []*Upload) {
	for _, submission := range storage.submissions.admitted {
		if submission.upload != nil {
			uploads = append(uploads, submission.upload)
		}
	}
	for _, retained := range storage.submissions.retainedUploads {
		uploads = append(uploads, retained.Upload)
	}
	for _, sealed := range storage.bundles.live {
		uploads = append(uploads, getBatch(sealed).uploads...)
	}
	return uploads
}

// deleteFile uses a worker, because the kernel takes milliseconds to free the pages of a large file.
func (storage *uploadStorage) deleteFile(update *maskedUpdate) {
	if update.file != nil {
		storage.Host.Go(func() func() {
			update.moveToAssignedSum() // The sum that it is leaving may still be needed.
			_ = update.file.Close()    // Its content is not needed.
			return nil
		})
	}
}

func refuseAsSpoolFailure(cause error) *protocol.Response {
	return refuseAsUnavailable("the gateway cannot keep the update on its disk: %v", cause)
}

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
	members *memberList
	bundles *bundleList
	// uploads holds those whose memory or file is in use.
	uploads []*Upload
	// openSums holds, by hospital, the running sum that the next spooled update joins.
	openSums map[identity.HospitalIndex]*runningSum
	// hasJoinedSum is by workstation.
	hasJoinedSum map[uint32]bool
}

func (storage *uploadStorage) releaseAll() {
	for _, upload := range storage.uploads {
		storage.deleteFile(upload)
	}
	storage.uploads = nil
	clear(storage.openSums)
}

// assignStorage gives the upload of member a spool file unless it fits in memory. So no upload waits for the memory
// that a stalled one holds.
func (storage *uploadStorage) assignStorage(member *Member) {
	if storage.Spool == nil {
		return
	}
	// A remote workstation leaves room for the own hospital's updates, in memory and on the disk.
	var reservedCount int64
	if storage.isRemote(member.hospital) {
		reservedCount = int64(storage.Progress.CountMissing(storage.Hospital))
	}
	updateBytes := int64(field.ElementSize * storage.Round.Layout.ParameterCount)
	capacity := storage.UpdateMemoryBytes / updateBytes
	freeCount := capacity - reservedCount
	for _, upload := range storage.uploads {
		if upload.file == nil {
			freeCount--
		}
	}
	if freeCount <= 0 {
		reservedBytes := max(0, reservedCount-capacity) * updateBytes
		member.upload.file = storage.Spool.NewFile(minFreeDiskBytes + storage.computeBlobBytes() + reservedBytes)
	}
	storage.uploads = append(storage.uploads, member.upload)
}

// computeBlobBytes returns the size of one shard for each chain that the validators' gateways may have, and of the
// round's aggregate, model and optimizer state.
func (storage *uploadStorage) computeBlobBytes() int64 {
	layout := storage.Round.Layout
	chainCount := layout.ShardCount * (1 + round.MaxRemoteChainCount)
	return field.ElementSize * int64(chainCount*layout.GetShardLength()+3*layout.ParameterCount)
}

// addToRunningSum starts to add the update of member, if it is spooled, while its file is still in the page cache.
func (storage *uploadStorage) addToRunningSum(member *Member) {
	update := member.upload.update
	// A running sum keeps the files of dropped members, so a workstation that repeats its upload could fill the disk.
	if update.file == nil || storage.hasJoinedSum[member.workstation] {
		return
	}
	storage.hasJoinedSum[member.workstation] = true
	if storage.openSums[member.hospital] == nil {
		storage.openSums[member.hospital] = newRunningSum(storage.Round.Layout.ParameterCount)
	}
	storage.openSums[member.hospital].includeUpdate(update)
	storage.Host.Go(func() func() {
		_ = update.finishAddition() // sumUpdates gets the same error.
		return nil
	})
}

// releaseUnusedStorage frees the memory and the files of the uploads that no member, batch or connection needs.
func (storage *uploadStorage) releaseUnusedStorage() {
	if !slices.ContainsFunc(storage.uploads, func(upload *Upload) bool { return upload.isReleased.Load() }) {
		return
	}
	isNeeded := map[*Upload]bool{}
	isSumNeeded := map[*runningSum]bool{}
	for _, upload := range storage.listSummableUploads() {
		isNeeded[upload] = true
		isSumNeeded[upload.update.runningSum] = upload.update.runningSum != nil
	}
	maps.DeleteFunc(storage.openSums, func(_ identity.HospitalIndex, sum *runningSum) bool { return !isSumNeeded[sum] })
	storage.uploads = slices.DeleteFunc(storage.uploads, func(upload *Upload) bool {
		// A connection that is blocked in a read still holds its buffer, and may yet write upload.update.
		if !upload.isReleased.Load() || upload.isReading.Load() || isNeeded[upload] ||
			upload.update != nil && isSumNeeded[upload.update.runningSum] {
			return false
		}
		upload.update = nil // An idle session may still point to upload.
		storage.deleteFile(upload)
		return true
	})
}

// listSummableUploads returns the complete uploads that a worker reads or may yet read.
func (storage *uploadStorage) listSummableUploads() (uploads []*Upload) {
	for _, member := range storage.members.admitted {
		if member.state == memberReady || member.state == memberSealed {
			uploads = append(uploads, member.upload)
		}
	}
	for _, sealed := range storage.bundles.live {
		uploads = append(uploads, getBatch(sealed).uploads...)
	}
	return uploads
}

// deleteFile uses a worker, because the kernel takes milliseconds to free the pages of a large file.
func (storage *uploadStorage) deleteFile(upload *Upload) {
	if upload.file != nil {
		storage.Host.Go(func() func() {
			_ = upload.file.Close() // Its content is not needed.
			return nil
		})
	}
}

func refuseAsSpoolFailure(cause error) *protocol.Response {
	return refuseAsUnavailable("the gateway cannot keep the update on its disk: %v", cause)
}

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
	// uploads holds those whose memory or file is in use.
	uploads []*Upload
	// openSums holds, by hospital, the running sum that the next spooled update joins.
	openSums map[identity.HospitalIndex]*runningSum
	// hasJoinedSum is by workstation.
	hasJoinedSum map[uint32]bool
}

func newUploadStorage() uploadStorage {
	return uploadStorage{openSums: map[identity.HospitalIndex]*runningSum{}, hasJoinedSum: map[uint32]bool{}}
}

// assignStorage gives the upload of member a spool file unless it fits in memory. So no upload waits for the memory
// that a stalled one holds.
func (gateway *Gateway) assignStorage(member *Member) {
	if gateway.Spool == nil {
		return
	}
	// A guest leaves room for the own hospital's updates, in memory and on the disk.
	var reservedCount int64
	if gateway.isGuest(member.hospital) {
		reservedCount = int64(gateway.Progress.CountMissing(gateway.Hospital))
	}
	updateBytes := int64(field.ElementSize * gateway.Round.Layout.ParameterCount)
	capacity := gateway.UpdateMemoryBytes / updateBytes
	freeCount := capacity - reservedCount
	for _, upload := range gateway.storage.uploads {
		if upload.file == nil {
			freeCount--
		}
	}
	if freeCount <= 0 {
		reservedBytes := max(0, reservedCount-capacity) * updateBytes
		member.upload.file = gateway.Spool.NewFile(minFreeDiskBytes + gateway.computeBlobBytes() + reservedBytes)
	}
	gateway.storage.uploads = append(gateway.storage.uploads, member.upload)
}

// computeBlobBytes returns the size of one shard for each chain that the validators' gateways may have, and of the
// round's aggregate, model and optimizer state.
func (gateway *Gateway) computeBlobBytes() int64 {
	layout := gateway.Round.Layout
	chainCount := layout.ShardCount * (1 + round.MaxGuestChainCount)
	return field.ElementSize * int64(chainCount*layout.GetShardLength()+3*layout.ParameterCount)
}

// addToRunningSum starts to add the update of member, if it is spooled, while its file is still in the page cache.
func (gateway *Gateway) addToRunningSum(member *Member) {
	storage := &gateway.storage
	update := member.upload.update
	// A running sum keeps the files of dropped members, so a workstation that repeats its upload could fill the disk.
	if update.file == nil || storage.hasJoinedSum[member.workstation] {
		return
	}
	storage.hasJoinedSum[member.workstation] = true
	if storage.openSums[member.hospital] == nil {
		storage.openSums[member.hospital] = newRunningSum(gateway.Round.Layout.ParameterCount)
	}
	storage.openSums[member.hospital].includeUpdate(update)
	gateway.Host.Go(func() func() {
		_ = update.finishAddition() // sumUpdates gets the same error.
		return nil
	})
}

// releaseUnusedStorage frees the memory and the files of the uploads that no member, batch or connection needs.
func (gateway *Gateway) releaseUnusedStorage() {
	storage := &gateway.storage
	if !slices.ContainsFunc(storage.uploads, func(upload *Upload) bool { return upload.isReleased.Load() }) {
		return
	}
	isNeeded := map[*Upload]bool{}
	isSumNeeded := map[*runningSum]bool{}
	for _, upload := range gateway.listSummableUploads() {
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
		gateway.deleteFile(upload)
		return true
	})
}

// listSummableUploads returns the complete uploads that a worker reads or may yet read.
func (gateway *Gateway) listSummableUploads() (uploads []*Upload) {
	for _, member := range gateway.members {
		if member.state == memberReady || member.state == memberSealed {
			uploads = append(uploads, member.upload)
		}
	}
	for _, sealed := range gateway.bundles {
		uploads = append(uploads, getBatch(sealed).uploads...)
	}
	return uploads
}

// deleteFile uses a worker, because the kernel takes milliseconds to free the pages of a large file.
func (gateway *Gateway) deleteFile(upload *Upload) {
	if upload.file != nil {
		gateway.Host.Go(func() func() {
			_ = upload.file.Close() // Its content is not needed.
			return nil
		})
	}
}

func refuseAsSpoolFailure(cause error) *protocol.Response {
	return refuseAsUnavailable("the gateway cannot keep the update on its disk: %v", cause)
}

package gateway

import (
	"errors"
	"io"
	"sync/atomic"
)

var errBodyReplaced = errors.New("the upload has already received a body, or continues on another connection")

// UploadBody receives the part of an update that one connection sends. It implements session.Upload.
type UploadBody struct {
	upload *Upload
	// startBytes had arrived on earlier connections.
	startBytes       int
	needsSmallWindow bool
	// hasReader is set by the first of ReadFrom and stopReader, and hasEnded once no reader can change upload.
	hasReader, hasEnded            atomic.Bool
	isReplaced, needsNewConnection atomic.Bool
	isPaused                       atomic.Bool
	// isOverdue exempts the body from the uploadLimit. It belongs to the event loop.
	isOverdue bool
}

// GetSizeBytes returns the size of the rest of the masked update.
func (body *UploadBody) GetSizeBytes() int { return body.upload.GetSizeBytes() - body.startBytes }

// NeedsNewConnection reports that the connection should be closed, so that the workstation continues on another.
// It is safe for concurrent use.
func (body *UploadBody) NeedsNewConnection() bool {
	return (body.needsNewConnection.Load() || body.isReplaced.Load()) && !body.hasEnded.Load()
}

// NeedsSmallWindow implements session.Upload.
func (body *UploadBody) NeedsSmallWindow() bool { return body.needsSmallWindow }

// GetWindowShareBytes implements session.Upload.
func (body *UploadBody) GetWindowShareBytes() int {
	if body.upload.limit == nil {
		return 0
	}
	return int(body.upload.limit.windowShareBytes.Load())
}

// IsPaused implements session.Upload.
func (body *UploadBody) IsPaused() bool {
	return body.isPaused.Load() && !body.isReplaced.Load() && !body.upload.isReleased.Load()
}

// ReadFrom reads GetSizeBytes bytes from reader. A second call fails.
// It frees the buffer of a dropped submission at once, so a workstation cannot hold one for each of its connections.
func (body *UploadBody) ReadFrom(reader io.Reader) (int64, error) {
	hadReader := body.hasReader.Swap(true)
	if hadReader {
		return 0, errBodyReplaced
	}
	upload := body.upload
	upload.isReading.Store(true)
	err := upload.readUpdate(progressReader{reader, upload, body})
	count := upload.receivedBytes.Load() - int64(body.startBytes)
	isDiscarded := errors.Is(err, errReleased) || upload.refusal != nil
	upload.isReading.Store(false)
	body.hasEnded.Store(true)
	if isDiscarded {
		discardedCount, err := io.CopyN(io.Discard, reader, int64(body.GetSizeBytes())-count)
		return count + discardedCount, err
	}
	return count, err
}

// stopReader makes ReadFrom fail, now or at its next read. hasEnded is set once it has.
func (body *UploadBody) stopReader() {
	body.isReplaced.Store(true)
	hadReader := body.hasReader.Swap(true)
	if !hadReader {
		body.hasEnded.Store(true)
	}
}

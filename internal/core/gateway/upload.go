package gateway

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// Upload receives one masked update, through one UploadBody at a time. That runs on the connection's goroutine, and the
// event loop reads its results only afterwards.
type Upload struct {
	stallTimeout   time.Duration
	parameterCount int
	receivedBytes  atomic.Int64
	// limit is nil for a remote upload.
	limit *uploadLimit
	// body is the latest one, and belongs to the event loop.
	body *UploadBody
	// isReleased is set once the gateway has dropped the update, and isReading while a body is read.
	isReleased, isReading atomic.Bool
	// isSpooling is set during each write to the update's file.
	isSpooling atomic.Bool

	// hasher has the first chunkCount chunks, which update holds.
	hasher     wire.BulkHasher
	chunkCount int
	update     *maskedUpdate
	// isRead is set once all bytes are read. refusal is set instead if a value is invalid or the file has failed.
	isRead  bool
	refusal *protocol.Response

	uploadProgress
}

// uploadProgress describes an upload since its latest start or pause, and belongs to the event loop.
type uploadProgress struct {
	startBytes    int64
	stepEndBytes  int64
	startedAt     time.Time
	observedBytes int64
	observedAt    time.Time
	// sampledBytes had arrived at sampledAt, when wasTooSlow was decided.
	sampledBytes int64
	sampledAt    time.Time
	wasTooSlow   bool
	// windowStartBytes had arrived at windowStart, for uploadLimit.isBackingOff.
	windowStartBytes int64
	windowStart      time.Time
}

// GetSizeBytes returns the size of the masked update.
func (upload *Upload) GetSizeBytes() int { return field.ElementSize * upload.parameterCount }

// getStoredBytes returns the part of the update that a further body need not repeat. No body may be reading.
func (upload *Upload) getStoredBytes() int {
	return min(field.ElementSize*uploadChunkLength*upload.chunkCount, upload.GetSizeBytes())
}

// startBody prepares the upload for its next connection, and measures its rates from now on.
func (upload *Upload) startBody(now time.Time) *UploadBody {
	upload.body = &UploadBody{upload: upload, startBytes: upload.getStoredBytes()}
	upload.receivedBytes.Store(int64(upload.body.startBytes))
	upload.resetProgress(now)
	return upload.body
}

func (upload *Upload) resetProgress(now time.Time) {
	startBytes := upload.receivedBytes.Load()
	upload.uploadProgress = uploadProgress{
		startBytes: startBytes, startedAt: now, stepEndBytes: startBytes, observedBytes: startBytes, observedAt: now,
		sampledBytes: startBytes, sampledAt: now, windowStartBytes: startBytes, windowStart: now,
	}
}

// isWaitingForGateway reports whether the gateway, and not the sender, keeps the upload from advancing.
func (upload *Upload) isWaitingForGateway() bool {
	return upload.isSpooling.Load() || upload.body.isPaused.Load()
}

// readUpdate sets upload.isRead or upload.refusal, unless source fails.
func (upload *Upload) readUpdate(source io.Reader) error {
	// The gateway may have given the memory of a released upload to another.
	if upload.isReleased.Load() {
		return errReleased
	}
	if upload.isRead {
		return nil // Workers may be reading the update.
	}
	update := upload.update
	var buffer *chunkBuffer
	if update.file != nil {
		buffer = chunkBuffers.Get().(*chunkBuffer)
		defer chunkBuffers.Put(buffer)
	} else if update.values == nil {
		update.values = make([]uint32, upload.parameterCount)
	}
	for ; upload.chunkCount < countChunks(upload.parameterCount); upload.chunkCount++ {
		start := upload.chunkCount * uploadChunkLength
		var chunk []uint32
		if update.file == nil {
			chunk = getChunk(update.values, upload.chunkCount)
		} else {
			chunk = buffer[:min(uploadChunkLength, upload.parameterCount-start)]
		}
		content := field.AsBytes(chunk)
		if _, err := io.ReadFull(source, content); err != nil {
			if errors.Is(err, errReleased) {
				update.values = nil
			}
			return err
		}
		if !field.IsCanonical(chunk) {
			upload.refusal = protocol.Refuse(protocol.RefusalInvalid,
				"the update has a value of %d or more at or after index %d", field.Modulus, start)
			return nil
		}
		if _, err := upload.hasher.Write(content); err != nil {
			return err
		}
		if update.file == nil {
			continue
		}
		upload.isSpooling.Store(true)
		err := update.spoolChunk(chunk)
		upload.isSpooling.Store(false)
		if err != nil {
			upload.refusal = refuseAsSpoolFailure(err)
			return nil
		}
	}
	update.digest = upload.hasher.GetDigest()
	upload.isRead = true
	return nil
}

var errReleased = errors.New("the gateway has dropped the upload")

// progressReader counts the bytes of upload, and fails once that is released or body is replaced.
type progressReader struct {
	source io.Reader
	upload *Upload
	body   *UploadBody
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	if reader.upload.isReleased.Load() {
		return 0, errReleased
	}
	if reader.body.isReplaced.Load() {
		return 0, errBodyReplaced
	}
	count, err := reader.source.Read(buffer)
	reader.upload.receivedBytes.Add(int64(count))
	if limit := reader.upload.limit; limit != nil {
		limit.receivedBytes.Add(int64(count))
	}
	return count, err
}

func (upload *Upload) release() { upload.isReleased.Store(true) }

// isLimitedByGateway is false for an upload that may be waiting for its workstation's link.
func (upload *Upload) isLimitedByGateway(now time.Time) bool {
	return now.Sub(upload.startedAt) < upload.stallTimeout || upload.isSpooling.Load()
}

// isTooSlow reports whether the upload would miss deadline at the rate of its last stallTimeout.
func (upload *Upload) isTooSlow(now, deadline time.Time) bool {
	if elapsed := now.Sub(upload.sampledAt); elapsed > upload.stallTimeout {
		receivedBytes := upload.receivedBytes.Load()
		bytesPerSecond := float64(receivedBytes-upload.sampledBytes) / elapsed.Seconds()
		missingBytes := int64(upload.GetSizeBytes()) - receivedBytes
		upload.wasTooSlow = bytesPerSecond*deadline.Sub(now).Seconds() < float64(missingBytes)
		upload.sampledBytes = receivedBytes
		upload.sampledAt = now
	}
	return upload.wasTooSlow
}

func (upload *Upload) isStalled(now time.Time) bool {
	return upload.getIdleTime(now) > upload.stallTimeout
}

// getIdleTime returns the time since the first call that saw the latest byte.
func (upload *Upload) getIdleTime(now time.Time) time.Duration {
	if receivedBytes := upload.receivedBytes.Load(); receivedBytes != upload.observedBytes {
		upload.observedBytes = receivedBytes
		upload.observedAt = now
	}
	return now.Sub(upload.observedAt)
}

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

// Upload receives one masked update. ReadFrom runs on the connection's goroutine, and the event loop reads its
// results only afterwards.
type Upload struct {
	stallTimeout   time.Duration
	domain         wire.Domain
	parameterCount int
	receivedBytes  atomic.Int64
	// limit is nil for a remote upload.
	limit            *uploadLimit
	needsSmallWindow bool
	// isReleased is set once the gateway has dropped the submission, hasReader from the start of ReadFrom on, and
	// isReading until its end.
	isReleased, hasReader, isReading atomic.Bool
	// isSpooling is set during each write to the update's file.
	isSpooling         atomic.Bool
	needsNewConnection atomic.Bool

	update *maskedUpdate
	// isRead is set once all bytes are read. refusal is set instead if a value is invalid or the file has failed.
	isRead  bool
	refusal *protocol.Response

	// startedAt, stepEndBytes, observedBytes and observedAt belong to the event loop.
	stepEndBytes  int64
	startedAt     time.Time
	observedBytes int64
	observedAt    time.Time
	// sampledBytes had arrived at sampledAt, when wasTooSlow was decided. They belong to the event loop too.
	sampledBytes int64
	sampledAt    time.Time
	wasTooSlow   bool
	// windowStartBytes had arrived at windowStart, for uploadLimit.isBackingOff.
	windowStartBytes int64
	windowStart      time.Time
}

// GetSizeBytes returns the size of the masked update.
func (upload *Upload) GetSizeBytes() int { return field.ElementSize * upload.parameterCount }

// NeedsNewConnection reports that the connection should be closed, so that the workstation repeats the upload.
// It is safe for concurrent use.
func (upload *Upload) NeedsNewConnection() bool {
	return upload.needsNewConnection.Load() && upload.isReading.Load()
}

// NeedsSmallWindow implements session.Upload.
func (upload *Upload) NeedsSmallWindow() bool { return upload.needsSmallWindow }

// ReadFrom reads GetSizeBytes bytes from reader. A second call fails.
// It frees the buffer of a dropped submission at once, so a workstation cannot hold one for each of its connections.
func (upload *Upload) ReadFrom(reader io.Reader) (int64, error) {
	hadReader := upload.hasReader.Swap(true)
	if hadReader {
		return 0, errors.New("the upload has already received a body")
	}
	upload.isReading.Store(true)
	err := upload.readUpdate(progressReader{reader, upload})
	upload.isReading.Store(false)
	count := upload.receivedBytes.Load()
	if errors.Is(err, errReleased) || upload.refusal != nil {
		discardedCount, err := io.CopyN(io.Discard, reader, int64(upload.GetSizeBytes())-count)
		return count + discardedCount, err
	}
	return count, err
}

// readUpdate sets upload.isRead or upload.refusal, unless source fails.
func (upload *Upload) readUpdate(source io.Reader) error {
	// The gateway may have given the memory of a released upload to another.
	if upload.isReleased.Load() {
		return errReleased
	}
	update := upload.update
	var values []uint32
	var buffer *chunkBuffer
	if update.file == nil {
		values = make([]uint32, upload.parameterCount)
	} else {
		buffer = chunkBuffers.Get().(*chunkBuffer)
		defer chunkBuffers.Put(buffer)
	}
	hasher := protocol.NewUpdateHasher(upload.domain)
	for index := range countChunks(upload.parameterCount) {
		start := index * uploadChunkLength
		var chunk []uint32
		if update.file == nil {
			chunk = getChunk(values, index)
		} else {
			chunk = buffer[:min(uploadChunkLength, upload.parameterCount-start)]
		}
		content := field.AsBytes(chunk)
		if _, err := io.ReadFull(source, content); err != nil {
			return err
		}
		if !field.IsCanonical(chunk) {
			upload.refusal = protocol.Refuse(protocol.RefusalInvalid,
				"the update has a value of %d or more at or after index %d", field.Modulus, start)
			return nil
		}
		if _, err := hasher.Write(content); err != nil {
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
	update.values = values
	update.digest = hasher.GetDigest()
	upload.isRead = true
	return nil
}

var errReleased = errors.New("the gateway has dropped the upload")

// progressReader counts the bytes of upload, and fails once that is released.
type progressReader struct {
	source io.Reader
	upload *Upload
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	if reader.upload.isReleased.Load() {
		return 0, errReleased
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

package gateway

import (
	"errors"
	"fmt"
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
	// isReleased is set once the gateway has dropped the member.
	isReleased atomic.Bool

	// update is nil until all bytes are read. err is set if one of its values is invalid.
	update *maskedUpdate
	err    error

	// observedBytes and observedAt belong to the event loop.
	observedBytes int64
	observedAt    time.Time
}

// GetSizeBytes returns the size of the masked update.
func (upload *Upload) GetSizeBytes() int { return field.ElementSize * upload.parameterCount }

// ReadFrom reads GetSizeBytes bytes from reader. It must be called at most once.
// It frees the buffer of a dropped member at once, so a workstation cannot hold one for each of its connections.
func (upload *Upload) ReadFrom(reader io.Reader) (int64, error) {
	count, err := upload.readUpdate(progressReader{reader, upload})
	if errors.Is(err, errReleased) {
		discardedCount, err := io.CopyN(io.Discard, reader, int64(upload.GetSizeBytes())-count)
		return count + discardedCount, err
	}
	return count, err
}

func (upload *Upload) readUpdate(source io.Reader) (int64, error) {
	vector := make([]uint32, upload.parameterCount)
	hasher := protocol.NewUpdateHasher(upload.domain)
	for start := 0; start < len(vector); start += uploadChunkLength {
		chunk := vector[start:min(start+uploadChunkLength, len(vector))]
		if _, err := io.ReadFull(source, field.AsBytes(chunk)); err != nil {
			return upload.receivedBytes.Load(), err
		}
		if upload.err == nil && !field.IsCanonical(chunk) {
			upload.err = fmt.Errorf("the update has a value of %d or more at or after index %d", field.Modulus, start)
		}
		if _, err := hasher.Write(field.AsBytes(chunk)); err != nil {
			return upload.receivedBytes.Load(), err
		}
	}
	upload.update = &maskedUpdate{digest: hasher.GetDigest(), values: vector}
	return upload.receivedBytes.Load(), nil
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
	return count, err
}

func (upload *Upload) release() { upload.isReleased.Store(true) }

func (upload *Upload) isStalled(now time.Time) bool {
	if receivedBytes := upload.receivedBytes.Load(); receivedBytes != upload.observedBytes {
		upload.observedBytes = receivedBytes
		upload.observedAt = now
	}
	return now.Sub(upload.observedAt) > upload.stallTimeout
}

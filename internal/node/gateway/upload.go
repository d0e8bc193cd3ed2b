package gateway

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

const (
	// uploadChunkLength is in elements. A chunk is checked and hashed while it is still in the cache.
	uploadChunkLength = 64 << 10
	// stallTimeout is how long an upload may make no progress before the batch stops waiting for it.
	stallTimeout = time.Second
)

// Upload receives one masked update. ReadFrom runs on the connection's goroutine, and the event loop reads its
// results only afterwards.
type Upload struct {
	timeoutFactor  host.TimeoutFactor
	domain         wire.Domain
	parameterCount int
	receivedBytes  atomic.Int64
	// isReleased is set once the gateway has dropped the member.
	isReleased atomic.Bool

	vector []uint32
	digest wire.Digest
	err    error

	// observedBytes and observedAt belong to the event loop.
	observedBytes int64
	observedAt    time.Time
}

// GetSizeBytes returns the size of the masked update.
func (upload *Upload) GetSizeBytes() int { return 4 * upload.parameterCount }

// ReadFrom reads GetSizeBytes bytes from reader. It must be called at most once.
// It frees the buffer of a dropped member at once, so a workstation cannot hold one for each of its connections.
func (upload *Upload) ReadFrom(reader io.Reader) (int64, error) {
	count, err := upload.readVector(progressReader{reader, upload})
	if errors.Is(err, errReleased) {
		discardedCount, err := io.CopyN(io.Discard, reader, int64(upload.GetSizeBytes())-count)
		return count + discardedCount, err
	}
	return count, err
}

func (upload *Upload) readVector(source io.Reader) (int64, error) {
	vector, hasher := make([]uint32, upload.parameterCount), protocol.NewUpdateHasher(upload.domain)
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
	upload.vector, upload.digest = vector, hasher.GetDigest()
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

func (member *Member) releaseUpload() {
	if member.upload != nil {
		member.upload.isReleased.Store(true)
		member.upload = nil
	}
}

func (upload *Upload) isStalled(now time.Time) bool {
	if receivedBytes := upload.receivedBytes.Load(); receivedBytes != upload.observedBytes {
		upload.observedBytes, upload.observedAt = receivedBytes, now
	}
	return now.Sub(upload.observedAt) > upload.timeoutFactor.Scale(stallTimeout)
}

// FinishUpload queues the update that Upload.ReadFrom has read. reply gets a commitment or a refusal.
func (gateway *Gateway) FinishUpload(member *Member, reply func(*protocol.Response)) {
	if member.refusal != nil {
		reply(member.refusal)
		return
	}
	member.reply = reply
	switch upload := member.upload; {
	case upload == nil || upload.vector == nil || !member.arrivedAt.IsZero():
		gateway.dropMember(member, protocol.Refuse(protocol.RefusalInvalid,
			"FinishUpload must follow BeginUpload once, with the whole update"))
	case upload.err != nil:
		gateway.dropMember(member, protocol.Refuse(protocol.RefusalInvalid, "%v", upload.err))
	default:
		gateway.recordArrival(member)
	}
	gateway.RequestUpdate(0)
}

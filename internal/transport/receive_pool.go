package transport

import (
	"bufio"
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/semaphore"

	"tavora.example/fedledger/internal/transport/ratelimit"
)

// maxUnpooledBytes holds a heartbeat, an acknowledgement or a request of a light gateway.
const maxUnpooledBytes = 1 << 10

// SpoolFile is a temporary file. Close deletes it.
type SpoolFile = interface {
	io.WriteCloser
	io.ReaderAt
}

// receivePool bounds the memory of the messages from members, or to a light gateway, until they are handled.
//
// A sender that stalls looks like an honest one on a slow link, so neither can be evicted, and nobody may wait for
// either. A message that finds no room therefore arrives in a file, and needs memory only once it is complete.
type receivePool struct {
	// The senders decide for how long arriving is held. Only the own event loop decides that for loading.
	arriving, loading *semaphore.Weighted
	newFile           func() SpoolFile
}

func newReceivePool(newFile func() SpoolFile) receivePool {
	return receivePool{
		arriving: semaphore.NewWeighted(ratelimit.MemberPoolBytes),
		loading:  semaphore.NewWeighted(ratelimit.MemberPoolBytes),
		newFile:  newFile,
	}
}

// runWithMemory calls handle with the next sizeBytes of source, and reserves as much memory until it returns.
func (pool receivePool) runWithMemory(
	ctx context.Context, source io.Reader, sizeBytes int, handle func(io.Reader) error,
) error {
	reservedBytes := int64(min(sizeBytes, ratelimit.MemberPoolBytes))
	if pool.arriving.TryAcquire(reservedBytes) {
		defer pool.arriving.Release(reservedBytes)
		return handle(source)
	}
	file := pool.newFile()
	defer func() { _ = file.Close() }()
	// Writes of an odd size go to the page cache. Aligned ones would each wait for the disk.
	writer := bufio.NewWriterSize(file, 2*tlsRecordSize-1)
	_, err := io.CopyN(writer, source, int64(sizeBytes))
	err = cmp.Or(err, writer.Flush())
	if err == nil {
		err = pool.loading.Acquire(ctx, reservedBytes)
	}
	if err != nil {
		return err
	}
	defer pool.loading.Release(reservedBytes)
	return handle(io.NewSectionReader(file, 0, int64(sizeBytes)))
}

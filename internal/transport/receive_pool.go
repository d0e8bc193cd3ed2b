package transport

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"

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
// Only if the disk has no room either does it wait for memory, which the slow senders then lose.
type receivePool struct {
	// The senders decide for how long arriving is held. Only the own event loop decides that for loading.
	arriving, loading *semaphore.Weighted
	newFile           func() SpoolFile
	// waitingCount counts the messages that wait for arriving.
	waitingCount *atomic.Int64
}

func newReceivePool(newFile func() SpoolFile) receivePool {
	return receivePool{
		arriving:     semaphore.NewWeighted(ratelimit.MemberPoolBytes),
		loading:      semaphore.NewWeighted(ratelimit.MemberPoolBytes),
		newFile:      newFile,
		waitingCount: new(atomic.Int64),
	}
}

// arrival is a message that is about to be read.
type arrival struct {
	source    io.Reader
	sizeBytes int
	// setWaiting starts or ends a wait in which nothing is read from source.
	setWaiting func(isWaiting bool)
	// isHeldBack reports whether the receiver, and not the sender, limits the rate of source.
	isHeldBack func() bool
	// abort makes the reads from source fail.
	abort func()
}

// runWithMemory calls handle with the bytes of message, and reserves as much memory until it returns.
func (pool receivePool) runWithMemory(ctx context.Context, message arrival, handle func(io.Reader) error) error {
	reservedBytes := int64(min(message.sizeBytes, ratelimit.MemberPoolBytes))
	receiveInMemory := func(source io.Reader) error {
		defer pool.arriving.Release(reservedBytes)
		watch := startRateWatch(message, source, pool.waitingCount)
		defer watch.isStopped.Store(true)
		return handle(watch)
	}
	if pool.arriving.TryAcquire(reservedBytes) {
		return receiveInMemory(message.source)
	}
	file := pool.newFile()
	defer func() { _ = file.Close() }()
	received, isSpooled, err := spoolMessage(file, message)
	if err != nil {
		return err
	}
	if !isSpooled {
		err := pool.waitForArriving(ctx, message, reservedBytes)
		if err != nil {
			return err
		}
		return receiveInMemory(io.MultiReader(received, message.source))
	}
	err = pool.loading.Acquire(ctx, reservedBytes)
	if err != nil {
		return err
	}
	defer pool.loading.Release(reservedBytes)
	return handle(received)
}

func (pool receivePool) waitForArriving(ctx context.Context, message arrival, reservedBytes int64) error {
	pool.waitingCount.Add(1)
	defer pool.waitingCount.Add(-1)
	message.setWaiting(true)
	defer message.setWaiting(false)
	return pool.arriving.Acquire(ctx, reservedBytes)
}

// spoolMessage copies message to file until a write fails. received has all bytes that it has read, written or not.
func spoolMessage(file SpoolFile, message arrival) (received io.Reader, isSpooled bool, err error) {
	// Writes of an odd size go to the page cache. Aligned ones would each wait for the disk.
	buffer := make([]byte, 2*tlsRecordSize-1)
	for offset := 0; offset < message.sizeBytes; offset += len(buffer) {
		buffer = buffer[:min(len(buffer), message.sizeBytes-offset)]
		if _, err := io.ReadFull(message.source, buffer); err != nil {
			return nil, false, err
		}
		if _, writeError := file.Write(buffer); writeError != nil {
			written := io.NewSectionReader(file, 0, int64(offset))
			return io.MultiReader(written, bytes.NewReader(buffer)), false, nil //nolint:nilerr // The caller goes on.
		}
	}
	return io.NewSectionReader(file, 0, int64(message.sizeBytes)), true, nil
}

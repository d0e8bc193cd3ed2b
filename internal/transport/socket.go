package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// ErrSilent reports that the other side made no progress for a whole timeout.
var ErrSilent = errors.New("no progress from the other side")

// Go reports an expired deadline without looking at the socket, so a process that was starved of CPU would blame the
// other side for bytes that are waiting. A timeout therefore counts only after this many short further attempts.
const (
	probeCount   = 3
	probeTimeout = 10 * time.Millisecond
)

// timedSocket is a TCP connection whose reads and writes fail with ErrSilent when they make no progress.
type timedSocket struct {
	net.Conn
	// egressBytes, if set, counts the bytes written. onRead, if set, gets the length of each read.
	egressBytes atomic.Pointer[atomic.Uint64] // The write of an upgrade request can return after its response.
	onRead      func(length int)

	mutex sync.Mutex
	// A timeout of 0 is infinite.
	readTimeout, writeTimeout time.Duration
	// While isAwaitingWrite, the other side owes nothing: readTimeout applies to the next write, and to reads after it.
	isAwaitingWrite bool
	// suspensionCount keeps a write that returns late from ending a suspension that began after it.
	suspensionCount atomic.Uint64
}

// setTimeouts applies to the reads and writes that start after it.
func (socket *timedSocket) setTimeouts(readTimeout, writeTimeout time.Duration) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.readTimeout, socket.writeTimeout = readTimeout, writeTimeout
}

// limitPendingWrite sets the write timeout, also for a write in progress.
func (socket *timedSocket) limitPendingWrite(writeTimeout time.Duration) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.writeTimeout = writeTimeout
	_ = socket.SetWriteDeadline(computeDeadline(writeTimeout, 0))
}

// suspendReadTimeout stops the read timeout until the next write has ended.
func (socket *timedSocket) suspendReadTimeout() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.isAwaitingWrite = true
	socket.suspensionCount.Add(1)
}

func computeDeadline(timeout time.Duration, attempt int) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	if attempt > 0 {
		timeout = probeTimeout
	}
	return time.Now().Add(timeout)
}

// A deadline fails to set only on a closed connection, which the read or write then reports.
func (socket *timedSocket) setReadDeadline(attempt int) (timeout time.Duration) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if !socket.isAwaitingWrite {
		timeout = socket.readTimeout
	}
	_ = socket.SetReadDeadline(computeDeadline(timeout, attempt))
	return timeout
}

func (socket *timedSocket) setWriteDeadline(attempt int) time.Duration {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	timeout := socket.writeTimeout
	if socket.isAwaitingWrite {
		timeout = socket.readTimeout
	}
	_ = socket.SetWriteDeadline(computeDeadline(timeout, attempt))
	return timeout
}

func (socket *timedSocket) resumeReadTimeout(suspensionCount uint64) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.isAwaitingWrite && suspensionCount == socket.suspensionCount.Load() {
		socket.isAwaitingWrite = false
		_ = socket.SetReadDeadline(computeDeadline(socket.readTimeout, 0))
	}
}

func (socket *timedSocket) Read(buffer []byte) (int, error) {
	for attempt := 0; ; attempt++ {
		timeout := socket.setReadDeadline(attempt)
		count, err := socket.Conn.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			if socket.onRead != nil {
				socket.onRead(count)
			}
			return count, err
		}
		if attempt == probeCount {
			return 0, fmt.Errorf("%w: nothing received for %v", ErrSilent, timeout)
		}
	}
}

func (socket *timedSocket) Write(data []byte) (totalCount int, err error) {
	defer socket.resumeReadTimeout(socket.suspensionCount.Load())
	for attempt := 0; ; attempt++ {
		timeout := socket.setWriteDeadline(attempt)
		count, err := socket.Conn.Write(data[totalCount:])
		totalCount += count
		if egressBytes := socket.egressBytes.Load(); egressBytes != nil {
			egressBytes.Add(uint64(count))
		}
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return totalCount, err
		case count > 0:
			attempt = -1
		case attempt == probeCount:
			return totalCount, fmt.Errorf("%w: nothing sent for %v", ErrSilent, timeout)
		}
	}
}

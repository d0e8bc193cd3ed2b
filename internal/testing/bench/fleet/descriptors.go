package fleet

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// reservedDescriptorCount is for files, child processes and the monitor.
	reservedDescriptorCount = 1000
	// A remote connection without a call for minIdleTime may be closed to make room. Waiters look every sweepInterval.
	minIdleTime   = time.Second
	sweepInterval = 250 * time.Millisecond
)

// remoteLimiter keeps the connections to other hospitals' validators within the descriptor limit. One workstation
// that fails over probes up to n-q+1 validators and keeps those connections for a while, which is harmless on its
// own machine but not for thousands in one process. At the limit, idle ones are closed as a NAT gateway would.
type remoteLimiter struct {
	slots  chan struct{}
	logger *slog.Logger

	mutex   sync.Mutex
	streams map[*remoteStream]bool
	sweptAt time.Time
}

// computeRemoteLimit leaves two descriptors for each workstation's connections to its own validator.
func computeRemoteLimit(workstationCount int) (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return max(workstationCount/2+1, int(min(limit.Cur, 1<<20))-reservedDescriptorCount-2*workstationCount), err
}

func newRemoteLimiter(limit int, logger *slog.Logger) *remoteLimiter {
	return &remoteLimiter{slots: make(chan struct{}, limit), logger: logger, streams: map[*remoteStream]bool{}}
}

// wrap limits the connections that inner makes to any address but ownAddress.
func (limiter *remoteLimiter) wrap(inner http.RoundTripper, ownAddresses ...string) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		if slices.Contains(ownAddresses, request.URL.Host) {
			return inner.RoundTrip(request)
		}
		if err := limiter.acquireSlot(request.Context()); err != nil {
			return nil, err
		}
		response, err := inner.RoundTrip(request)
		if !wrapUpgradedBody(response, limiter.addStream) {
			<-limiter.slots
		}
		return response, err
	})
}

func (limiter *remoteLimiter) acquireSlot(ctx context.Context) error {
	for {
		select {
		case limiter.slots <- struct{}{}:
			return nil
		case <-time.After(sweepInterval):
			limiter.closeIdleStreams()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (limiter *remoteLimiter) addStream(inner io.ReadWriteCloser) io.ReadWriteCloser {
	stream := &remoteStream{ReadWriteCloser: inner, limiter: limiter}
	stream.usedAt.Store(time.Now().UnixNano())
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.streams[stream] = true
	return stream
}

func (limiter *remoteLimiter) closeIdleStreams() {
	var idle []*remoteStream
	limiter.mutex.Lock()
	if now := time.Now(); now.Sub(limiter.sweptAt) >= sweepInterval {
		limiter.sweptAt = now
		for stream := range limiter.streams {
			if !stream.isReading.Load() && now.Sub(time.Unix(0, stream.usedAt.Load())) >= minIdleTime {
				idle = append(idle, stream)
			}
		}
	}
	limiter.mutex.Unlock()
	if len(idle) > 0 {
		limiter.logger.Warn("the runner is at its descriptor limit and closes idle remote connections",
			"count", len(idle))
	}
	for _, stream := range idle {
		_ = stream.Close()
	}
}

// remoteStream tells a call in progress by its Read, which a client keeps pending from the request to the response.
type remoteStream struct {
	io.ReadWriteCloser
	limiter   *remoteLimiter
	isReading atomic.Bool
	usedAt    atomic.Int64
}

func (stream *remoteStream) Read(buffer []byte) (int, error) {
	stream.isReading.Store(true)
	count, err := stream.ReadWriteCloser.Read(buffer)
	stream.usedAt.Store(time.Now().UnixNano())
	stream.isReading.Store(false)
	return count, err
}

func (stream *remoteStream) Close() error {
	err, limiter := stream.ReadWriteCloser.Close(), stream.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.streams[stream] {
		delete(limiter.streams, stream)
		<-limiter.slots
	}
	return err
}

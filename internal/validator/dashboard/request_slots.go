package dashboard

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRequestsPerRoute bounds the queued inspections and the responses in memory. Each route has its own slots, so
	// that no viewer delays a health check.
	maxRequestsPerRoute = 8
	// writeTimeout is the longest time for which a client that does not read holds its slot.
	writeTimeout = 30 * time.Second
)

// requestSlots limits the concurrent requests of each route. The zero value is ready for use.
type requestSlots struct {
	// semaphores holds a chan struct{} for each route's pattern.
	semaphores sync.Map
}

// acquireSlot waits for a slot of pattern, which is free again after holderCount calls of releaseSlot.
func (slots *requestSlots) acquireSlot(
	ctx context.Context, pattern string, holderCount int32,
) (releaseSlot func(), isAcquired bool) {
	value, _ := slots.semaphores.LoadOrStore(pattern, make(chan struct{}, maxRequestsPerRoute))
	semaphore, _ := value.(chan struct{})
	select {
	case semaphore <- struct{}{}:
	case <-ctx.Done():
		return nil, false
	}
	var releaseCount atomic.Int32
	return func() {
		if releaseCount.Add(1) == holderCount {
			<-semaphore
		}
	}, true
}

func setWriteDeadline(writer http.ResponseWriter) {
	// It fails only for a writer without a connection.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

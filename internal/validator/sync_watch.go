package validator

import (
	"sync"
	"time"

	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/store"
)

// syncWatch is a store that knows whether its synced writes hang. Heartbeats go on meanwhile.
type syncWatch struct {
	store.Store
	mutex        sync.Mutex
	pendingCount int
	// progressedAt is when a write last ended, or the first of the pending ones began.
	progressedAt time.Time
}

// beginWrite returns the function that ends the write.
func (watch *syncWatch) beginWrite() (endWrite func()) {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	if watch.pendingCount++; watch.pendingCount == 1 {
		watch.progressedAt = time.Now()
	}
	return func() {
		watch.mutex.Lock()
		defer watch.mutex.Unlock()
		watch.pendingCount--
		watch.progressedAt = time.Now()
	}
}

// WriteSynced implements store.Store.
func (watch *syncWatch) WriteSynced(batch *store.Batch) {
	defer watch.beginWrite()()
	watch.Store.WriteSynced(batch)
}

// WriteBlob implements store.Store.
func (watch *syncWatch) WriteBlob(name string, parts ...[]byte) {
	defer watch.beginWrite()()
	watch.Store.WriteBlob(name, parts...)
}

func (watch *syncWatch) isStalled() bool {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	return watch.pendingCount > 0 && time.Since(watch.progressedAt) >= statistics.DiskStallTime
}

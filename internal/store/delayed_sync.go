package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// SyncDelay is the time after a Write at which a Disk syncs it, unless another sync has. Pebble keeps an unsynced batch
// in the memory of the process, where a View of an idle validator would never see it.
const SyncDelay = 100 * time.Millisecond

type delayedSync struct {
	isScheduled atomic.Bool
	// syncedBatchCount is at most the number of the latest synced batch.
	syncedBatchCount atomic.Uint64
	// mutex guards isStopped, and keeps Pebble open during a sync.
	mutex     sync.Mutex
	isStopped bool
}

func (disk *Disk) scheduleSync() {
	if disk.delayedSync.isScheduled.Swap(true) {
		return
	}
	// runGuarded records a failure, which the next call of any method reports.
	time.AfterFunc(SyncDelay, func() { _ = disk.runGuarded("sync records", disk.runDelayedSync) })
}

func (disk *Disk) runDelayedSync() error {
	state := &disk.delayedSync
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isScheduled.Store(false)
	if state.isStopped || state.syncedBatchCount.Load() == disk.batchCount.Load() {
		return nil
	}
	return disk.syncRecords()
}

func (state *delayedSync) stop() {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isStopped = true
}

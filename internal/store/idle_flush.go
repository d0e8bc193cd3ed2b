package store

import (
	"sync"
	"time"
)

const (
	// idleFlushDelay is the time without a synced write after which a store counts as idle.
	idleFlushDelay = time.Second
	// minIdleFlushBytes keeps a small consortium from writing a table after each block.
	minIdleFlushBytes = memTableSizeBytes / 4
)

// idleFlush empties the memtable between bursts of writes. Pebble flushes and compacts when the memtable is full, which
// is always during a burst, when those writes delay the sync of every vote (journal/round-cpu.md).
type idleFlush struct {
	mutex sync.Mutex
	timer *time.Timer
	// writtenBytes counts from the previous idle flush.
	writtenBytes int
}

// scheduleFlush records a batch. Only a synced one postpones the flush, because nobody waits for the others.
func (disk *Disk) scheduleFlush(sizeBytes int, isSynced bool) {
	state := &disk.idleFlush
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.writtenBytes += sizeBytes
	switch {
	case state.timer != nil && isSynced:
		state.timer.Reset(idleFlushDelay)
	case state.timer == nil && state.writtenBytes >= minIdleFlushBytes:
		// runGuarded records a failure, which the next call of any method reports.
		state.timer = time.AfterFunc(idleFlushDelay, func() { _ = disk.runGuarded("flush records", disk.startFlush) })
	}
}

func (disk *Disk) startFlush() error {
	state := &disk.idleFlush
	state.mutex.Lock()
	state.timer = nil
	state.writtenBytes = 0
	state.mutex.Unlock()

	disk.delayedSync.mutex.Lock()
	defer disk.delayedSync.mutex.Unlock()
	if disk.delayedSync.isStopped {
		return nil
	}
	_, err := disk.database.AsyncFlush()
	return err
}

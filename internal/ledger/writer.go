package ledger

import (
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// writer syncs batches outside the event loop, one at a time and in order. All changes that arrive during one sync
// share the next.
type writer struct {
	host  host.Host
	store store.Store
	// next is nil if nothing has changed since the last sync began.
	next          *store.Batch
	nextCallbacks []func()
	isSyncing     bool
	callbacks     []func()  // of the sync in progress
	startedAt     time.Time // of the sync in progress
	// lastSyncTime is the duration of the last sync that wrote a batch, which ended at measuredAt.
	lastSyncTime time.Duration
	measuredAt   time.Time
	// syncCount and totalSyncTime cover all such syncs.
	syncCount     int
	totalSyncTime time.Duration
}

// getBatch returns the batch of the next sync, which starts with the next runAfterSync.
func (writer *writer) getBatch() *store.Batch {
	if writer.next == nil {
		writer.next = new(store.Batch)
	}
	return writer.next
}

// runAfterSync runs callback in a later event, once all changes so far are durable. Callbacks run in order.
func (writer *writer) runAfterSync(callback func()) {
	if writer.isSyncing && writer.next == nil {
		writer.callbacks = append(writer.callbacks, callback)
		return
	}
	writer.nextCallbacks = append(writer.nextCallbacks, callback)
	writer.startSync()
}

func (writer *writer) startSync() {
	if writer.isSyncing || len(writer.nextCallbacks) == 0 {
		return
	}
	batch := writer.next
	writer.startedAt = writer.host.Now()
	writer.isSyncing = true
	writer.callbacks = writer.nextCallbacks
	writer.next = nil
	writer.nextCallbacks = nil
	writer.host.Go(func() func() {
		if batch != nil {
			writer.store.WriteSynced(batch)
		}
		return func() { writer.finishSync(batch != nil) }
	})
}

func (writer *writer) finishSync(hasWritten bool) {
	now := writer.host.Now()
	callbacks := writer.callbacks
	if hasWritten {
		writer.lastSyncTime = now.Sub(writer.startedAt)
		writer.measuredAt = now
		writer.syncCount++
		writer.totalSyncTime += writer.lastSyncTime
	}
	writer.isSyncing = false
	writer.callbacks = nil
	writer.startSync()
	for _, callback := range callbacks {
		callback()
	}
}

// measureSyncTime returns the duration of the last sync, or the age of the one in progress if that is more. If the
// measurement is older than maxAge, it starts a sync that renews it.
func (writer *writer) measureSyncTime(maxAge time.Duration) time.Duration {
	now := writer.host.Now()
	if writer.isSyncing {
		return max(writer.lastSyncTime, now.Sub(writer.startedAt))
	}
	if now.Sub(writer.measuredAt) >= maxAge {
		writer.getBatch().Set(store.NewKey(formatTable), wire.Encode(formatVersion))
		writer.runAfterSync(func() {})
	}
	return writer.lastSyncTime
}

// GetSyncAge returns for how long the sync in progress has lasted, or 0 without one.
func (ledger *Ledger) GetSyncAge() time.Duration {
	writer := &ledger.writer
	if !writer.isSyncing {
		return 0
	}
	return writer.host.Now().Sub(writer.startedAt)
}

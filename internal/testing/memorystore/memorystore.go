// Package memorystore is a store.Store without a disk. The product never links it.
package memorystore

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"tavora.example/fedledger/internal/store"
)

type recordTree = btreemap.BTreeMap[string, []byte]

// Store can lose what a power loss may lose.
type Store struct {
	mutex sync.Mutex
	// current equals durable with unsyncedBatches applied.
	current, durable *recordTree
	unsyncedBatches  [][]store.Operation
	blobs            map[string][]byte
	// deletedBlobs holds the blobs deleted since the last WriteBlob. A crash restores them.
	deletedBlobs map[string][]byte
	// segments and deletedSegments are like blobs and deletedBlobs.
	segments, deletedSegments map[string][]byte
}

// New returns an empty store.
func New() *Store {
	const treeDegree = 8
	records := btreemap.New[string, []byte](treeDegree, strings.Compare)
	return &Store{
		current: records, durable: records.Clone(), blobs: map[string][]byte{}, deletedBlobs: map[string][]byte{},
		segments: map[string][]byte{}, deletedSegments: map[string][]byte{},
	}
}

// Get implements store.Store.
func (memory *Store) Get(key []byte) ([]byte, bool) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	_, value, isFound := memory.current.Get(string(key))
	return bytes.Clone(value), isFound
}

// Scan implements store.Store. visit sees a snapshot and may use the store.
func (memory *Store) Scan(start, end []byte, visit func(key, value []byte) bool) {
	memory.mutex.Lock()
	snapshot := memory.current.Clone()
	memory.mutex.Unlock()
	for key, value := range snapshot.Ascend(btreemap.GE(string(start)), btreemap.LT(string(end))) {
		if !visit([]byte(key), bytes.Clone(value)) {
			return
		}
	}
}

// Write implements store.Store.
func (memory *Store) Write(batch *store.Batch) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	applyOperations(memory.current, batch.ListOperations())
	memory.unsyncedBatches = append(memory.unsyncedBatches, batch.ListOperations())
}

// WriteSynced implements store.Store.
func (memory *Store) WriteSynced(batch *store.Batch) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	applyOperations(memory.current, batch.ListOperations())
	memory.durable, memory.unsyncedBatches = memory.current.Clone(), nil
}

func applyOperations(records *recordTree, operations []store.Operation) {
	for _, change := range operations {
		if change.End == nil {
			records.ReplaceOrInsert(string(change.Key), change.Value)
			continue
		}
		for key := range records.Clone().Ascend(btreemap.GE(string(change.Key)), btreemap.LT(string(change.End))) {
			records.Delete(key)
		}
	}
}

// WriteBlob implements store.Store.
func (memory *Store) WriteBlob(name string, parts ...[]byte) {
	data := bytes.Join(parts, nil)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.blobs[name] = data
	clear(memory.deletedBlobs)
}

// ReadBlob implements store.Store.
func (memory *Store) ReadBlob(name string) ([]byte, bool) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	data, isFound := memory.blobs[name]
	if !isFound {
		return nil, false
	}
	// The runtime aligns each allocation of at least 16 bytes.
	return append(make([]byte, 0, max(len(data), 16)), data...), true
}

// ReadBlobRange implements store.Store.
func (memory *Store) ReadBlobRange(name string, buffer []byte, offset int) int {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	data := memory.blobs[name]
	return copy(buffer, data[min(offset, len(data)):])
}

// ListBlobs implements store.Store.
func (memory *Store) ListBlobs(directory string) []string {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return store.SelectBlobNames(slices.Collect(maps.Keys(memory.blobs)), directory)
}

// DeleteBlob implements store.Store.
func (memory *Store) DeleteBlob(name string) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	if data, isFound := memory.blobs[name]; isFound {
		memory.deletedBlobs[name] = data
		delete(memory.blobs, name)
	}
}

// Crash simulates a power loss that loses every unsynced batch.
func (memory *Store) Crash() { memory.CrashKeeping(0) }

// CrashKeeping simulates a power loss that keeps at most the first keptBatchCount unsynced batches.
// Blobs that were deleted since the last WriteBlob reappear.
func (memory *Store) CrashKeeping(keptBatchCount int) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for _, operations := range memory.unsyncedBatches[:min(keptBatchCount, len(memory.unsyncedBatches))] {
		applyOperations(memory.durable, operations)
	}
	memory.current, memory.unsyncedBatches = memory.durable.Clone(), nil
	maps.Copy(memory.segments, memory.deletedSegments)
	clear(memory.deletedSegments)
	maps.Copy(memory.blobs, memory.deletedBlobs)
	clear(memory.deletedBlobs)
}

// GetUnsyncedCount returns the number of batches that a crash may lose.
func (memory *Store) GetUnsyncedCount() int {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return len(memory.unsyncedBatches)
}

// Clone returns an independent store with the same synced and unsynced content.
func (memory *Store) Clone() *Store {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return &Store{
		current:         memory.current.Clone(),
		durable:         memory.durable.Clone(),
		unsyncedBatches: slices.Clone(memory.unsyncedBatches),
		blobs:           maps.Clone(memory.blobs),
		deletedBlobs:    maps.Clone(memory.deletedBlobs),
		segments:        maps.Clone(memory.segments),
		deletedSegments: maps.Clone(memory.deletedSegments),
	}
}

// GetSizeBytes returns the total length of all readable keys, values and blobs.
func (memory *Store) GetSizeBytes() (sizeBytes int) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for key, value := range memory.current.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		sizeBytes += len(key) + len(value)
	}
	for _, data := range memory.blobs {
		sizeBytes += len(data)
	}
	return sizeBytes
}

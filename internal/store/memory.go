package store

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"
)

type recordTree = btreemap.BTreeMap[string, []byte]

// Memory is a Store for tests and simulation, which can lose what a power loss may lose.
type Memory struct {
	mutex sync.Mutex
	// current equals durable with unsyncedBatches applied.
	current, durable *recordTree
	unsyncedBatches  [][]operation
	blobs            map[string][]byte
	// deletedBlobs holds the blobs deleted since the last WriteBlob. A crash restores them.
	deletedBlobs map[string][]byte
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	const treeDegree = 8
	records := btreemap.New[string, []byte](treeDegree, strings.Compare)
	return &Memory{
		current: records, durable: records.Clone(), blobs: map[string][]byte{}, deletedBlobs: map[string][]byte{},
	}
}

// Get implements Store.
func (memory *Memory) Get(key []byte) ([]byte, bool) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	_, value, isFound := memory.current.Get(string(key))
	return bytes.Clone(value), isFound
}

// Scan implements Store. visit sees a snapshot and may use the store.
func (memory *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) {
	memory.mutex.Lock()
	snapshot := memory.current.Clone()
	memory.mutex.Unlock()
	for key, value := range snapshot.Ascend(btreemap.GE(string(start)), btreemap.LT(string(end))) {
		if !visit([]byte(key), bytes.Clone(value)) {
			return
		}
	}
}

// Write implements Store.
func (memory *Memory) Write(batch *Batch) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	applyOperations(memory.current, batch.operations)
	memory.unsyncedBatches = append(memory.unsyncedBatches, slices.Clip(batch.operations))
}

// WriteSynced implements Store.
func (memory *Memory) WriteSynced(batch *Batch) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	applyOperations(memory.current, batch.operations)
	memory.durable, memory.unsyncedBatches = memory.current.Clone(), nil
}

func applyOperations(records *recordTree, operations []operation) {
	for _, change := range operations {
		if change.end == nil {
			records.ReplaceOrInsert(string(change.key), change.value)
			continue
		}
		for key := range records.Clone().Ascend(btreemap.GE(string(change.key)), btreemap.LT(string(change.end))) {
			records.Delete(key)
		}
	}
}

// WriteBlob implements Store.
func (memory *Memory) WriteBlob(name string, parts ...[]byte) {
	data := bytes.Join(parts, nil)
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.blobs[name] = data
	clear(memory.deletedBlobs)
}

// ReadBlob implements Store.
func (memory *Memory) ReadBlob(name string) ([]byte, bool) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	data, isFound := memory.blobs[name]
	if !isFound {
		return nil, false
	}
	return append(allocateAligned(len(data))[:0], data...), true
}

// ListBlobs implements Store.
func (memory *Memory) ListBlobs(directory string) []string {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return selectBlobNames(slices.Collect(maps.Keys(memory.blobs)), directory)
}

// DeleteBlob implements Store.
func (memory *Memory) DeleteBlob(name string) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	if data, isFound := memory.blobs[name]; isFound {
		memory.deletedBlobs[name] = data
		delete(memory.blobs, name)
	}
}

// Crash simulates a power loss that loses every unsynced batch.
func (memory *Memory) Crash() { memory.CrashKeeping(0) }

// CrashKeeping simulates a power loss that keeps at most the first keptBatchCount unsynced batches.
// Blobs that were deleted since the last WriteBlob reappear.
func (memory *Memory) CrashKeeping(keptBatchCount int) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for _, operations := range memory.unsyncedBatches[:min(keptBatchCount, len(memory.unsyncedBatches))] {
		applyOperations(memory.durable, operations)
	}
	memory.current, memory.unsyncedBatches = memory.durable.Clone(), nil
	maps.Copy(memory.blobs, memory.deletedBlobs)
	clear(memory.deletedBlobs)
}

// GetUnsyncedCount returns the number of batches that a crash may lose.
func (memory *Memory) GetUnsyncedCount() int {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return len(memory.unsyncedBatches)
}

// Clone returns an independent store with the same synced and unsynced content.
func (memory *Memory) Clone() *Memory {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return &Memory{
		current:         memory.current.Clone(),
		durable:         memory.durable.Clone(),
		unsyncedBatches: slices.Clone(memory.unsyncedBatches),
		blobs:           maps.Clone(memory.blobs),
		deletedBlobs:    maps.Clone(memory.deletedBlobs),
	}
}

// GetSizeBytes returns the total length of all readable keys, values and blobs.
func (memory *Memory) GetSizeBytes() (sizeBytes int) {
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

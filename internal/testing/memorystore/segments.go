package memorystore

import (
	"bytes"
	"maps"
	"slices"
)

// CompactRange implements store.Store.
func (*Store) CompactRange(_, _ []byte) {}

// WriteSegment implements store.Store.
func (memory *Store) WriteSegment(name string, content []byte) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.segments[name] = bytes.Clone(content)
	clear(memory.deletedSegments)
}

// ReadSegment implements store.Store.
func (memory *Store) ReadSegment(name string, buffer []byte, offset int64) int {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	byteCount, _ := bytes.NewReader(memory.segments[name]).ReadAt(buffer, offset)
	return byteCount
}

// ListSegments implements store.Store.
func (memory *Store) ListSegments() []string {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	return slices.Sorted(maps.Keys(memory.segments))
}

// DeleteSegment implements store.Store.
func (memory *Store) DeleteSegment(name string) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	if content, isFound := memory.segments[name]; isFound {
		memory.deletedSegments[name] = content
		delete(memory.segments, name)
	}
}

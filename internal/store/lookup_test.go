package store

import (
	"bytes"
	"testing"
)

// BenchmarkAbsentRecord looks up a key that directly precedes a large record, as a missing payload precedes the log.
func BenchmarkAbsentRecord(b *testing.B) {
	disk, err := Open(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = disk.Close() })
	for tableIndex := range uint64(4) {
		batch := new(Batch)
		for index := range uint64(100) {
			batch.Set(NewKey("a", tableIndex, index), makeRandomBytes(40<<10))
		}
		var large []byte
		for range 24_000 {
			large = append(append(large, makeRandomBytes(64)...), bytes.Repeat([]byte{1}, 32)...)
		}
		disk.WriteSynced(batch.Set(NewKey("b", tableIndex), large))
		if err := disk.flushRecords(); err != nil {
			b.Fatal(err)
		}
	}
	for range 8 {
		disk.WriteSynced(new(Batch).Set(NewKey("c"), makeRandomBytes(4<<20)))
	}
	for b.Loop() {
		disk.Get(NewKey("a", 1000))
	}
}

package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
)

// crashableStore is a Store with a way to lose power. crash may keep a part of the unsynced data, chosen by seed.
type crashableStore struct {
	store.Store
	crash func(seed uint64)
	close func()
}

func newCrashableMemory(store.TestingT) *crashableStore {
	memory := memorystore.New()
	return &crashableStore{
		Store: memory, close: func() {}, crash: func(seed uint64) { memory.CrashKeeping(int(seed % 4)) },
	}
}

func newCrashableDisk(t store.TestingT) *crashableStore {
	files := vfs.NewCrashableMem()
	disk := store.OpenTestDisk(t, files)
	subject := &crashableStore{Store: disk, close: func() { store.CloseTestDisk(t, disk) }}
	subject.crash = func(seed uint64) {
		files = files.CrashClone(vfs.CrashCloneCfg{
			UnsyncedDataPercent: int(seed%4) * 33, RNG: rand.New(rand.NewPCG(seed, 0)),
		})
		store.CloseTestDisk(t, disk)
		disk = store.OpenTestDisk(t, files)
		subject.Store = disk
	}
	return subject
}

func runOnBothStores(t *testing.T, test func(t *testing.T, newStore func(store.TestingT) *crashableStore)) {
	t.Run("Memory", func(t *testing.T) { test(t, newCrashableMemory) })
	t.Run("Disk", func(t *testing.T) { test(t, newCrashableDisk) })
}

// After a crash, the records must equal the state after some batch that is not older than the last synced one.
func TestRecordsMatchModelAcrossCrashes(t *testing.T) {
	t.Parallel()
	keys := rapid.StringMatching("[a-d]{1,2}")
	runOnBothStores(t, func(t *testing.T, newStore func(store.TestingT) *crashableStore) {
		rapid.Check(t, func(t *rapid.T) {
			subject, states := newStore(t), []map[string]string{{}}
			defer func() { subject.close() }()
			writeBatch := func(t *rapid.T) {
				batch, state := new(store.Batch), maps.Clone(states[len(states)-1])
				for range rapid.IntRange(0, 3).Draw(t, "operationCount") {
					key := keys.Draw(t, "key")
					if rapid.IntRange(0, 3).Draw(t, "operation") == 0 {
						end := keys.Draw(t, "end")
						batch.DeleteRange([]byte(key), []byte(end))
						state = store.SelectRecords(state, func(other string) bool {
							return other < key || other >= end
						})
						continue
					}
					// The longest value spans blocks of the write-ahead log, so that a crash can tear it.
					value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")},
						rapid.SampledFrom([]int{0, 9, 70_000}).Draw(t, "length"))
					batch.Set([]byte(key), value)
					state[key] = string(value)
				}
				if states = append(states, state); rapid.Bool().Draw(t, "isSynced") {
					subject.WriteSynced(batch)
					states = states[len(states)-1:]
				} else {
					subject.Write(batch)
				}
			}
			t.Repeat(map[string]func(*rapid.T){
				"write": writeBatch, "write again": writeBatch,
				"read": func(t *rapid.T) {
					state, start, end := states[len(states)-1], keys.Draw(t, "start"), keys.Draw(t, "end")
					expected, isExpected := state[start]
					if value, isFound := subject.Get([]byte(start)); isFound != isExpected ||
						string(value) != expected {
						t.Fatalf("Get(%q) = %d bytes, %v, expected %d bytes, %v",
							start, len(value), isFound, len(expected), isExpected)
					}
					if !maps.Equal(store.ReadRecords(subject, start, end),
						store.SelectRecords(state, func(key string) bool { return key >= start && key < end })) {
						t.Fatalf("Scan(%q, %q) differs from the model", start, end)
					}
				},
				"crash": func(t *rapid.T) {
					subject.crash(rapid.Uint64().Draw(t, "seed"))
					actual := store.ReadRecords(subject, "a", "z")
					if !slices.ContainsFunc(states, func(state map[string]string) bool {
						return maps.Equal(state, actual)
					}) {
						t.Fatalf("the records after a crash match none of the %d permitted states", len(states))
					}
					states = []map[string]string{actual}
				},
			})
		})
	})
}

func TestScanIsOrderedAndAllowsWrites(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, newStore func(store.TestingT) *crashableStore) {
		subject := newStore(t)
		defer subject.close()
		for _, number := range []uint64{256, 1, 300, 2} {
			subject.Write(new(store.Batch).Set(store.NewKey("table", number), []byte("value")))
		}
		var actual [][]byte
		subject.Scan(store.NewKey("table"), store.NewKey("table", 1000), func(key, value []byte) bool {
			subject.Write(new(store.Batch).DeleteRange(store.NewKey("table", 0), store.NewKey("table", 300)))
			actual = append(actual, key)
			clear(value)
			return len(actual) < 3
		})
		if expected := [][]byte{
			store.NewKey("table", 1), store.NewKey("table", 2), store.NewKey("table", 256),
		}; !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("visited %q, expected %q", actual, expected)
		}
		value, _ := subject.Get(store.NewKey("table", 300))
		clear(value)
		if value, _ := subject.Get(store.NewKey("table", 300)); string(value) != "value" {
			t.Errorf("Get returned shared memory: the value is now %q", value)
		}
	})
}

func TestBlobsSurviveCrash(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, newStore func(store.TestingT) *crashableStore) {
		subject := newStore(t)
		defer subject.close()
		expected := map[string]string{
			"shards/1/b": "first", "shards/1/a": "", "shards/10/c": "x", "shards/d%2F.tmp": "odd name", "../e": "y",
		}
		var writers sync.WaitGroup
		for name, content := range expected {
			writers.Go(func() {
				subject.WriteBlob(name, []byte("replaced"))
				subject.WriteBlob(name, []byte(content[:len(content)/2]), nil, []byte(content[len(content)/2:]))
			})
		}
		writers.Wait()
		subject.crash(0)
		for name, content := range expected {
			data, isFound := subject.ReadBlob(name)
			if !isFound || string(data) != content || uintptr(unsafe.Pointer(unsafe.SliceData(data)))%4 != 0 {
				t.Errorf("ReadBlob(%q) = %q at %p, %v, expected aligned %q", name, data, data, isFound, content)
			}
		}
		subject.DeleteBlob("shards/10/c")
		subject.DeleteBlob("absent")
		if _, isFound := subject.ReadBlob("shards/10/c"); isFound {
			t.Error("a deleted blob is readable")
		}
		for directory, expected := range map[string]string{
			"shards/1": "[a b]", "shards": "[d%2F.tmp]", "shards/10": "[]", "absent": "[]",
		} {
			if actual := fmt.Sprint(subject.ListBlobs(directory)); actual != expected {
				t.Errorf("ListBlobs(%q) = %s, expected %s", directory, actual, expected)
			}
		}
	})
}

func TestSegmentsSurviveCrash(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, newStore func(store.TestingT) *crashableStore) {
		subject := newStore(t)
		defer subject.close()
		for _, name := range []string{"second", "first", "deleted"} {
			subject.WriteSegment(name, []byte("the "+name))
			subject.crash(0)
		}
		subject.DeleteSegment("deleted")
		buffer := make([]byte, 20)
		for name, expected := range map[string]string{"first": "first", "second": "second", "deleted": ""} {
			if actual := buffer[:subject.ReadSegment(name, buffer, 4)]; string(actual) != expected {
				t.Errorf("segment %q has %q from offset 4, expected %q", name, actual, expected)
			}
		}
		if actual := fmt.Sprint(subject.ListSegments()); actual != "[first second]" {
			t.Errorf("ListSegments returns %s, expected first and second", actual)
		}
	})
}

func TestMemoryCloneAndCrashAreIndependent(t *testing.T) {
	original := memorystore.New()
	original.WriteSynced(new(store.Batch).Set([]byte("a"), []byte("1")))
	original.Write(new(store.Batch).Set([]byte("b"), []byte("2")))
	original.Write(new(store.Batch).Set([]byte("c"), []byte("3")))
	original.WriteBlob("blob", make([]byte, 10))
	clone := original.Clone()
	original.Crash()
	clone.CrashKeeping(1)
	clone.DeleteBlob("blob")
	actual := fmt.Sprint(store.ReadRecords(original, "a", "z"), original.GetSizeBytes())
	if actual != "map[a:1] 12" {
		t.Errorf("the original holds %s", actual)
	}
	if actual := fmt.Sprint(store.ReadRecords(clone, "a", "z"), clone.GetSizeBytes()); actual != "map[a:1 b:2] 4" {
		t.Errorf("the clone holds %s", actual)
	}
}

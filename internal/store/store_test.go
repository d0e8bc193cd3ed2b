package store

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
)

const testDirectory = "/validator/data"

// crashableStore is a Store with a way to lose power. crash may keep a part of the unsynced data, chosen by seed.
type crashableStore struct {
	Store
	crash func(seed uint64)
	close func()
}

type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func openTestDisk(t testingT, files vfs.FS) *Disk {
	t.Helper()
	disk, err := openDisk(files, testDirectory)
	if err != nil {
		t.Fatalf("openDisk: %v", err)
	}
	return disk
}

func closeTestDisk(t testingT, disk *Disk) {
	t.Helper()
	if err := disk.Close(); err != nil {
		t.Fatalf("Close: %v", err)
	}
}

func newCrashableMemory(testingT) *crashableStore {
	memory := NewMemory()
	return &crashableStore{
		Store: memory, close: func() {}, crash: func(seed uint64) { memory.CrashKeeping(int(seed % 4)) },
	}
}

func newCrashableDisk(t testingT) *crashableStore {
	files := vfs.NewCrashableMem()
	disk := openTestDisk(t, files)
	subject := &crashableStore{Store: disk, close: func() { closeTestDisk(t, disk) }}
	subject.crash = func(seed uint64) {
		files = files.CrashClone(vfs.CrashCloneCfg{
			UnsyncedDataPercent: int(seed%4) * 33, RNG: rand.New(rand.NewPCG(seed, 0)),
		})
		closeTestDisk(t, disk)
		disk = openTestDisk(t, files)
		subject.Store = disk
	}
	return subject
}

func runOnBothStores(t *testing.T, test func(t *testing.T, newStore func(testingT) *crashableStore)) {
	t.Run("Memory", func(t *testing.T) { test(t, newCrashableMemory) })
	t.Run("Disk", func(t *testing.T) { test(t, newCrashableDisk) })
}

func readRecords(store Store, start, end string) map[string]string {
	records := map[string]string{}
	store.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	})
	return records
}

func selectRecords(records map[string]string, isKept func(key string) bool) map[string]string {
	selected := maps.Clone(records)
	maps.DeleteFunc(selected, func(key, _ string) bool { return !isKept(key) })
	return selected
}

// After a crash, the records must equal the state after some batch that is not older than the last synced one.
func TestRecordsMatchModelAcrossCrashes(t *testing.T) {
	t.Parallel()
	keys := rapid.StringMatching("[a-d]{1,2}")
	runOnBothStores(t, func(t *testing.T, newStore func(testingT) *crashableStore) {
		rapid.Check(t, func(t *rapid.T) {
			store, states := newStore(t), []map[string]string{{}}
			defer func() { store.close() }()
			writeBatch := func(t *rapid.T) {
				batch, state := new(Batch), maps.Clone(states[len(states)-1])
				for range rapid.IntRange(0, 3).Draw(t, "operationCount") {
					key := keys.Draw(t, "key")
					if rapid.IntRange(0, 3).Draw(t, "operation") == 0 {
						end := keys.Draw(t, "end")
						batch.DeleteRange([]byte(key), []byte(end))
						state = selectRecords(state, func(other string) bool { return other < key || other >= end })
						continue
					}
					// The longest value spans blocks of the write-ahead log, so that a crash can tear it.
					value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")},
						rapid.SampledFrom([]int{0, 9, 70_000}).Draw(t, "length"))
					batch.Set([]byte(key), value)
					state[key] = string(value)
				}
				if states = append(states, state); rapid.Bool().Draw(t, "isSynced") {
					store.WriteSynced(batch)
					states = states[len(states)-1:]
				} else {
					store.Write(batch)
				}
			}
			t.Repeat(map[string]func(*rapid.T){
				"write": writeBatch, "write again": writeBatch,
				"read": func(t *rapid.T) {
					state, start, end := states[len(states)-1], keys.Draw(t, "start"), keys.Draw(t, "end")
					expected, isExpected := state[start]
					if value, isFound := store.Get([]byte(start)); isFound != isExpected || string(value) != expected {
						t.Fatalf("Get(%q) = %d bytes, %v, expected %d bytes, %v",
							start, len(value), isFound, len(expected), isExpected)
					}
					if !maps.Equal(readRecords(store, start, end),
						selectRecords(state, func(key string) bool { return key >= start && key < end })) {
						t.Fatalf("Scan(%q, %q) differs from the model", start, end)
					}
				},
				"crash": func(t *rapid.T) {
					store.crash(rapid.Uint64().Draw(t, "seed"))
					actual := readRecords(store, "a", "z")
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
	runOnBothStores(t, func(t *testing.T, newStore func(testingT) *crashableStore) {
		store := newStore(t)
		defer store.close()
		for _, number := range []uint64{256, 1, 300, 2} {
			store.Write(new(Batch).Set(NewKey("table", number), []byte("value")))
		}
		var actual [][]byte
		store.Scan(NewKey("table"), NewKey("table", 1000), func(key, value []byte) bool {
			store.Write(new(Batch).DeleteRange(NewKey("table", 0), NewKey("table", 300)))
			actual = append(actual, key)
			clear(value)
			return len(actual) < 3
		})
		if expected := [][]byte{
			NewKey("table", 1), NewKey("table", 2), NewKey("table", 256),
		}; !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("visited %q, expected %q", actual, expected)
		}
		value, _ := store.Get(NewKey("table", 300))
		clear(value)
		if value, _ := store.Get(NewKey("table", 300)); string(value) != "value" {
			t.Errorf("Get returned shared memory: the value is now %q", value)
		}
	})
}

func TestBlobsSurviveCrash(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, newStore func(testingT) *crashableStore) {
		store := newStore(t)
		defer store.close()
		expected := map[string]string{
			"shards/1/b": "first", "shards/1/a": "", "shards/10/c": "x", "shards/d%2F.tmp": "odd name", "../e": "y",
		}
		var writers sync.WaitGroup
		for name, content := range expected {
			writers.Go(func() {
				store.WriteBlob(name, []byte("replaced"))
				store.WriteBlob(name, []byte(content[:len(content)/2]), nil, []byte(content[len(content)/2:]))
			})
		}
		writers.Wait()
		store.crash(0)
		for name, content := range expected {
			data, isFound := store.ReadBlob(name)
			if !isFound || string(data) != content || uintptr(unsafe.Pointer(unsafe.SliceData(data)))%4 != 0 {
				t.Errorf("ReadBlob(%q) = %q at %p, %v, expected aligned %q", name, data, data, isFound, content)
			}
		}
		store.DeleteBlob("shards/10/c")
		store.DeleteBlob("absent")
		if _, isFound := store.ReadBlob("shards/10/c"); isFound {
			t.Error("a deleted blob is readable")
		}
		for directory, expected := range map[string]string{
			"shards/1": "[a b]", "shards": "[d%2F.tmp]", "shards/10": "[]", "absent": "[]",
		} {
			if actual := fmt.Sprint(store.ListBlobs(directory)); actual != expected {
				t.Errorf("ListBlobs(%q) = %s, expected %s", directory, actual, expected)
			}
		}
	})
}

func TestMemoryCloneAndCrashAreIndependent(t *testing.T) {
	original := NewMemory()
	original.WriteSynced(new(Batch).Set([]byte("a"), []byte("1")))
	original.Write(new(Batch).Set([]byte("b"), []byte("2")))
	original.Write(new(Batch).Set([]byte("c"), []byte("3")))
	original.WriteBlob("blob", make([]byte, 10))
	clone := original.Clone()
	original.Crash()
	clone.CrashKeeping(1)
	clone.DeleteBlob("blob")
	if actual := fmt.Sprint(readRecords(original, "a", "z"), original.GetSizeBytes()); actual != "map[a:1] 12" {
		t.Errorf("the original holds %s", actual)
	}
	if actual := fmt.Sprint(readRecords(clone, "a", "z"), clone.GetSizeBytes()); actual != "map[a:1 b:2] 4" {
		t.Errorf("the clone holds %s", actual)
	}
}

package logstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
)

const (
	sealedSize      = 3 * segment.EntryCount
	tailSize        = 500
	longLogSize     = sealedSize + tailSize
	longRoundLength = 3000
)

// longLog is a log of three segments and a tail, as format 2 stores it and after its migration.
type longLog struct {
	entries          [][]byte
	head             auditlog.Head
	unsealed, sealed *memorystore.Store
}

var getLongLog = sync.OnceValue(func() *longLog {
	long := &longLog{unsealed: memorystore.New()}
	var frontier auditlog.Frontier
	for index := range uint64(longLogSize) {
		entry := fmt.Append(nil, index)
		if index%longRoundLength == 0 {
			entry = auditlog.FormatEntry(auditlog.Header{Type: auditlog.TypeRoundOpen, Round: index / longRoundLength})
		}
		long.entries = append(long.entries, entry)
		frontier.Append(entry)
	}
	long.head = auditlog.Head{Size: longLogSize, Root: frontier.GetRoot()}
	New(long.unsealed).Append(auditlog.Frontier{}, long.entries)
	long.unsealed.WriteSynced(new(store.Batch))
	long.sealed = long.unsealed.Clone()
	sealAll(New(long.sealed))
	long.sealed.WriteSynced(new(store.Batch))
	return long
})

func sealAll(log *Log) {
	for start, isFound := log.FindUnsealed(longLogSize); isFound; start, isFound = log.FindUnsealed(longLogSize) {
		log.SealSegment(start)
	}
}

func countRecords(records store.Store) (recordCount int) {
	records.Scan(nil, []byte{0xff}, func(_, _ []byte) bool {
		recordCount++
		return true
	})
	return recordCount
}

func (long *longLog) proveEntry(log *Log, index int64) error {
	_, err := log.Prove(index, long.head.FormatCheckpoint(&identity.Committee{}, nil))
	return err
}

// refillLog closes the gaps of log from peer, seals it, and returns the number of entries that it has fetched.
func (long *longLog) refillLog(t *testing.T, log, peer *Log) (fetchedCount int) {
	t.Helper()
	for log.GetCompleteSize() < longLogSize {
		excerpt, err := peer.ReadExcerpt(log.FindBackfillStart(longLogSize), longLogSize)
		if err := errors.Join(err, log.BackfillEntries(excerpt, long.head)); err != nil {
			t.Fatal(err)
		}
		fetchedCount += len(excerpt.Entries)
	}
	sealAll(log)
	return fetchedCount
}

// requireSealed requires that records hold the whole log, with only its tail outside intact segments.
func (long *longLog) requireSealed(t *testing.T, records store.Store) {
	t.Helper()
	log := New(records)
	if count := countRecords(records); count > 4*tailSize || !areEqual(log.ReadEntries(0, longLogSize), long.entries) {
		t.Fatalf("the log has %d records or wrong entries, expected at most %d records", count, 4*tailSize)
	}
	for start := int64(0); start < sealedSize; start += segment.EntryCount {
		end := start + segment.EntryCount
		_, prefixError := log.ProvePrefix(start+1234, long.head)
		err := errors.Join(prefixError, log.VerifySegment(start), long.proveEntry(log, start+1234),
			long.proveEntry(log, end-1), long.proveEntry(log, end))
		if err != nil {
			t.Fatal(err)
		}
		roundStart, entries := log.ListRound(uint64(end / longRoundLength))
		if roundStart != end-end%longRoundLength ||
			!areEqual(entries, long.entries[roundStart:min(roundStart+longRoundLength, longLogSize)]) {
			t.Fatalf("the round around index %d has %d entries from %d", end, len(entries), roundStart)
		}
	}
}

func TestSealedLogKeepsOnlyItsTailInTheRecords(t *testing.T) {
	long := getLongLog()
	long.requireSealed(t, long.sealed)
	if _, isFound := New(long.unsealed).FindUnsealed(segment.EntryCount - 1); isFound {
		t.Error("FindUnsealed returns a segment that ends after its limit")
	}
}

// observedStore calls observe after each change.
type observedStore struct {
	*memorystore.Store
	observe func()
}

func (records observedStore) Write(batch *store.Batch) {
	records.Store.Write(batch)
	records.observe()
}

func (records observedStore) WriteSegment(name string, content []byte) {
	records.Store.WriteSegment(name, content)
	records.observe()
}

func TestSealKeepsEntriesReadableAndSurvivesAPowerLossAfterEachStep(t *testing.T) {
	long := getLongLog()
	records := long.unsealed.Clone()
	var log *Log
	var crashed []*memorystore.Store
	log = New(observedStore{records, func() {
		if err := long.proveEntry(log, 7); err != nil {
			t.Errorf("a proof during Seal fails with %v", err)
		}
		for keptCount := range records.GetUnsyncedCount() + 1 {
			crashed = append(crashed, records.Clone())
			crashed[len(crashed)-1].CrashKeeping(keptCount)
		}
	}})
	log.SealSegment(0)
	if len(crashed) < 3 {
		t.Fatalf("Seal has %d crash states, expected at least 3", len(crashed))
	}
	for _, records := range crashed {
		sealAll(New(records))
		long.requireSealed(t, records)
	}
}

func flipSegmentBit(records store.Store, start int64, selectOffset func(sizeBytes int) int) {
	content := make([]byte, 1<<20)
	content = content[:records.ReadSegment(segment.FormatName(start), content, 0)]
	content[selectOffset(len(content))] ^= 1
	records.WriteSegment(segment.FormatName(start), content)
}

func TestValidatorsWithDifferentFlippedBitsCompleteEachOther(t *testing.T) {
	long := getLongLog()
	stores := []*memorystore.Store{long.sealed.Clone(), long.sealed.Clone()}
	for position, records := range stores {
		flipSegmentBit(records, segment.EntryCount, func(sizeBytes int) int { return sizeBytes * (position + 2) / 5 })
		log := New(records)
		damagedIndex := int64(len(log.ReadEntries(0, longLogSize)))
		start, isFound := log.TakeDamagedSegment()
		if err := long.proveEntry(log, damagedIndex); !errors.Is(err, ErrAbsent) || !isFound {
			t.Fatalf("damaged entry %d gives error %v and isFound=%t, expected ErrAbsent", damagedIndex, err, isFound)
		}
		damage := log.UnsealDamaged(start)
		records.Crash()
		if count := New(records).CountMissing(); damage == nil || count != segment.TileEntryCount {
			t.Fatalf("%d entries are missing after damage %v, expected one tile", count, damage)
		}
	}
	for position, records := range slices.Backward(stores) {
		if count := long.refillLog(t, New(records), New(stores[1-position])); count > maxExcerptEntries {
			t.Errorf("the repair fetches %d entries, expected one excerpt", count)
		}
		long.requireSealed(t, records)
	}
}

// listSegmentDamages returns the ways in which the second segment can lose its index.
func listSegmentDamages(t *testing.T) map[string]func(store.Store) {
	const start = segment.EntryCount
	frontier, frontierError := New(getLongLog().sealed).readFrontier(start)
	foreign, _, err := segment.Encode(frontier, func(start, end int64) ([][]byte, error) {
		return slices.Repeat([][]byte{[]byte("{}")}, int(end-start)), nil
	})
	if err := errors.Join(frontierError, err); err != nil {
		t.Fatal(err)
	}
	return map[string]func(store.Store){
		"deleted":       func(records store.Store) { records.DeleteSegment(segment.FormatName(start)) },
		"damaged index": func(records store.Store) { flipSegmentBit(records, start, func(int) int { return 99 }) },
		"other history": func(records store.Store) { records.WriteSegment(segment.FormatName(start), foreign) },
	}
}

func TestSegmentWithoutItsIndexIsFetchedAlone(t *testing.T) {
	long := getLongLog()
	for name, applyDamage := range listSegmentDamages(t) {
		records := long.sealed.Clone()
		applyDamage(records)
		log := New(records)
		if len(log.ReadEntries(0, longLogSize)) != segment.EntryCount || log.UnsealDamaged(segment.EntryCount) == nil {
			t.Fatalf("%s: the segment counts as intact", name)
		}
		if err := errors.Join(long.proveEntry(log, 0), long.proveEntry(log, sealedSize-1)); err != nil {
			t.Errorf("%s: the other segments give %v", name, err)
		}
		if count := long.refillLog(t, log, New(long.sealed)); count != segment.EntryCount {
			t.Errorf("%s: the repair fetches %d entries, expected one segment", name, count)
		}
		long.requireSealed(t, records)
	}
}

func TestSegmentsOutliveTheRecords(t *testing.T) {
	long := getLongLog()
	damages := listSegmentDamages(t)
	damages["intact"] = func(store.Store) {}
	for name, applyDamage := range damages {
		records := long.sealed.Clone()
		records.Write(new(store.Batch).DeleteRange(nil, []byte{0xff}))
		applyDamage(records)
		log := New(records)
		log.Append(auditlog.Frontier{}, long.entries[:2]) // Each start appends these from the genesis file.
		maxCount := 3*tailSize + segment.EntryCount
		if name == "intact" {
			maxCount = tailSize
		}
		if count := long.refillLog(t, log, New(long.sealed)); count > maxCount {
			t.Errorf("%s: the refill fetches %d entries, expected at most %d", name, count, maxCount)
		}
		long.requireSealed(t, records)
	}
}

func TestBackfillRefusesFalseStartHashes(t *testing.T) {
	long := getLongLog()
	records := long.sealed.Clone()
	records.Write(new(store.Batch).DeleteRange(nil, []byte{0xff}))
	for name, falsify := range map[string]func(*Excerpt){
		"changed": func(excerpt *Excerpt) { excerpt.StartHashes[0][0] ^= 1 },
		"absent":  func(excerpt *Excerpt) { excerpt.StartHashes = nil },
	} {
		excerpt, _ := New(long.sealed).ReadExcerpt(sealedSize, longLogSize)
		falsify(excerpt)
		if err := New(records).BackfillEntries(excerpt, long.head); !errors.Is(err, ErrInvalidExcerpt) {
			t.Errorf("%s start hashes give %v, expected ErrInvalidExcerpt", name, err)
		}
	}
}

// Format 1 could lose records silently. A lost root of a segment is also part of the next segment's index.
func TestSealWaitsForDamagedRecordsToBeRefilled(t *testing.T) {
	long := getLongLog()
	records := long.unsealed.Clone()
	records.Write(deleteRecord(newHashKey(getRootIndex(0))).Set(newEntryKey(7), []byte("changed")))
	log := New(records)
	sealAll(log)
	if names := records.ListSegments(); len(names) > 0 {
		t.Fatalf("the damaged log has segments %q", names)
	}
	long.refillLog(t, log, New(long.sealed))
	long.requireSealed(t, records)
}

func TestOnlyEqualEntriesAndTheirHashesCountAsReplaced(t *testing.T) {
	isReplaced := New(getLongLog().sealed).NewReplacementCheck()
	actual := []bool{
		isReplaced(newEntryKey(7), []byte("7")), isReplaced(newEntryKey(2000), []byte("2000")),
		isReplaced(newHashKey(7), nil), isReplaced(newEntryKey(2001), []byte("7")),
		isReplaced(newEntryKey(longLogSize), nil), isReplaced(newHashKey(2*longLogSize), nil),
		isReplaced(store.NewKey("ledger/block", 7), []byte("7")),
	}
	if expected := []bool{true, true, true, false, false, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("the results are %v, expected %v", actual, expected)
	}
}

package logstore

import (
	"bytes"
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/memorystore"
)

func deleteRecord(key []byte) *store.Batch {
	return new(store.Batch).DeleteRange(key, append(bytes.Clone(key), 0))
}

func TestEachDamagedRecordIsFoundAndRefilled(t *testing.T) {
	const size, chunkSize = 37, 7
	all := newHistory(size, 0)
	intact := memorystore.New()
	peer := all.appendRange(New(intact), 0, size)
	discardDamaged := func(log *Log) (count int) {
		for start := int64(0); start < size; start += chunkSize {
			count += log.DiscardDamaged(start, min(size, start+chunkSize))
		}
		return count
	}
	if count := discardDamaged(peer) + discardDamaged(all.appendRange(New(memorystore.New()), 11, 30)); count > 0 {
		t.Fatalf("%d entries of intact logs count as damaged", count)
	}
	intact.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if bytes.HasPrefix(key, []byte(rangesTable)) {
			return true
		}
		damages := []*store.Batch{deleteRecord(key)}
		if !bytes.HasPrefix(key, []byte(roundTable)) {
			damages = append(damages, new(store.Batch).Set(key, append([]byte{value[0] ^ 1}, value[1:]...)))
		}
		for _, damage := range damages {
			records := intact.Clone()
			records.Write(damage)
			if discardDamaged(New(records)) == 0 {
				t.Fatalf("damage to record %q is not found", key)
			}
			log := New(records)
			excerpt, err := peer.ReadExcerpt(log.GetCompleteSize(), size)
			err = errors.Join(err, log.BackfillEntries(excerpt, all.getHead(size)), log.VerifyRoot(all.getHead(size)))
			if actual, _ := records.Get(key); err != nil || !bytes.Equal(actual, value) || log.CountMissing() > 0 {
				t.Fatalf("record %q is not refilled: %v", key, err)
			}
		}
		return true
	})
	if err := peer.VerifyRoot(newHistory(size, 1).getHead(size)); !errors.Is(err, auditlog.ErrCorruptLog) {
		t.Errorf("VerifyRoot of another log's head returns %v, expected auditlog.ErrCorruptLog", err)
	}
}

func TestReadEntriesStopsAtALostEntry(t *testing.T) {
	all := newHistory(10, 0)
	records := memorystore.New()
	log := all.appendRange(New(records), 0, 10)
	records.Write(deleteRecord(store.NewKey(entryTable, 4)))
	if entries := log.ReadEntries(2, 10); !areEqual(entries, all.entries[2:4]) {
		t.Errorf("read %d entries, expected entries 2 and 3", len(entries))
	}
}

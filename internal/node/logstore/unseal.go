package logstore

import (
	"tavora.example/fedledger/internal/auditlog/segment"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// VerifySegment reads the whole segment at start, and returns segment.ErrDamaged unless it is intact.
func (log *Log) VerifySegment(start int64) error {
	reader, err := log.openSegment(start)
	if err != nil {
		return err
	}
	return reader.VerifyChecksums()
}

// TakeDamagedSegment returns the start of a segment in which a read has failed since the previous call.
func (log *Log) TakeDamagedSegment() (start int64, isFound bool) {
	damaged := log.damagedSegment.Swap(nil)
	if damaged == nil {
		return 0, false
	}
	return *damaged, true
}

// UnsealDamaged returns the damage of the segment at start, if it has any. It has then moved the intact tiles back to
// the records and turned the others into gaps, so that Backfill and Seal replace the file. Validators that have lost
// different tiles of one segment thus complete each other.
func (log *Log) UnsealDamaged(start int64) (damage error) {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	if log.IsSealed(start) {
		damage = log.VerifySegment(start)
	}
	if damage == nil {
		return nil
	}
	var intactRanges rangeSet
	reader, indexError := log.openSegment(start)
	for tile := 0; indexError == nil && tile < len(reader.Tiles); tile++ {
		if content, err := reader.ReadTile(tile); err == nil {
			log.store.Write(newEntryBatch(content.Start, content.Entries))
			intactRanges = intactRanges.add(content.Start.Size, content.Start.Size+segment.TileEntryCount)
		}
	}
	log.unregisterSegment(start, intactRanges)
	// A file without a usable index stays until Seal replaces it, because zstd can still read its entries.
	if indexError == nil {
		log.store.WriteSynced(new(store.Batch))
		log.store.DeleteSegment(segment.FormatName(start))
	}
	return damage
}

func (log *Log) unregisterSegment(start int64, intactRanges rangeSet) {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	end := start + segment.EntryCount
	log.unregistered.Store(new(log.listUnregistered().remove(start, end)))
	ranges := log.ranges.Load().remove(start, end)
	for _, intact := range intactRanges {
		ranges = ranges.add(intact.Start, intact.End)
	}
	sealed := log.sealed.Load().remove(start, end)
	log.writeRanges(new(store.Batch).Set(store.NewKey(sealedTable), wire.Encode(sealed)), ranges)
	log.sealed.Store(&sealed)
}

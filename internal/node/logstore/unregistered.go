package logstore

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
)

// Segments outlive corrupt records, and are then unregistered: their files exist, but the log has a gap there. They
// may be of another history, so they count only once a peer has proven the frontier at their end.

// listUnregistered lists the files at its first call, which a log without a gap never makes.
func (log *Log) listUnregistered() rangeSet {
	if log.unregistered.Load() == nil {
		var ranges rangeSet
		for _, name := range log.store.ListSegments() {
			start, isValid := segment.ParseName(name)
			end := start + segment.EntryCount
			// A segment whose last entry is stored is registered, or is damaged and a crash has undone its deletion.
			if isValid && start%segment.EntryCount == 0 && log.ranges.Load().findEnd(end-1) < end {
				ranges = ranges.addRange(start, end)
			}
		}
		log.unregistered.CompareAndSwap(nil, &ranges)
	}
	return *log.unregistered.Load()
}

// registerSegmentsBefore follows the unregistered segments back from the proven frontier, since the index of each
// proves the frontier at its start. It reads no entry, and stops at the first file that does not fit.
func (log *Log) registerSegmentsBefore(frontier auditlog.Frontier) {
	unregistered := log.listUnregistered()
	var indexes []*segment.Index
	for frontier.Size%segment.EntryCount == 0 && unregistered.findEnd(frontier.Size-1) >= frontier.Size {
		start := frontier.Size - segment.EntryCount
		unregistered = unregistered.removeRange(start, frontier.Size)
		reader, err := segment.Open(log.GetSegmentFile(start), start)
		if err != nil {
			break
		}
		if end, _ := reader.ComputeEndFrontier(); !slices.Equal(end.Hashes, frontier.Hashes) {
			break
		}
		indexes = append(indexes, reader.Index)
		frontier = reader.Start
	}
	if len(indexes) > 0 {
		slices.Reverse(indexes)
		log.registerSegments(frontier.Size, indexes)
	}
	log.unregistered.Store(&unregistered)
}

package logstore

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/auditlog/segment"
)

// fetchedRun holds verified entries of one segment, and the log before and after them.
type fetchedRun struct {
	start, end auditlog.Frontier
	entries    [][]byte
}

// FindBackfillStart returns the index from which to request the entries of a log of treeSize entries. That is the
// first gap, or else the end of the pending entries or of the unregistered segments that cover it.
func (log *Log) FindBackfillStart(treeSize int64) int64 {
	completeSize := log.GetCompleteSize()
	if pending := log.pending.Load(); pending != nil && pending.start.Size == completeSize {
		return pending.end.Size
	}
	lastSegmentStart := (treeSize - 1) / segment.EntryCount * segment.EntryCount
	return max(completeSize, min(log.listUnregistered().findEnd(completeSize), lastSegmentStart))
}

// storeFetched collects a wholly absent segment in memory, and writes it directly. As records its entries would take
// three times the space, and would arrive faster than SealSegment moves them.
func (log *Log) storeFetched(run fetchedRun, treeSize int64) {
	if pending := log.pending.Load(); pending != nil && pending.end.Size == run.start.Size {
		run = fetchedRun{pending.start, run.end, slices.Concat(pending.entries, run.entries)}
	}
	start := run.start.Size
	end := segment.ComputeEnd(start)
	isWholeSegment := start%segment.EntryCount == 0 && end <= min(treeSize, log.ranges.Load().findStart(start))
	switch {
	case start != log.GetCompleteSize():
		// The excerpt has served to verify unregistered segments, and a gap remains before it.
	case !isWholeSegment:
		log.Append(run.start, run.entries)
	case run.end.Size < end:
		log.pending.Store(&run)
		return
	default:
		log.writeSegment(run.start, run.end, func(tileStart, tileEnd int64) [][]byte {
			return run.entries[tileStart-start : tileEnd-start]
		})
	}
	log.pending.Store(nil)
}

package logstore

import (
	"math"
	"slices"
)

// indexRange is the entries in [Start, End).
type indexRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

// rangeSet is an immutable, sorted list of ranges with a gap between any two.
type rangeSet []indexRange

// addRange returns the union of ranges and [start, end).
func (ranges rangeSet) addRange(start, end int64) rangeSet {
	var before, after rangeSet
	for _, existing := range ranges {
		switch {
		case existing.End < start:
			before = append(before, existing)
		case existing.Start > end:
			after = append(after, existing)
		default:
			start, end = min(start, existing.Start), max(end, existing.End)
		}
	}
	return slices.Concat(before, rangeSet{{Start: start, End: end}}, after)
}

// findEnd returns the first absent index from start on.
func (ranges rangeSet) findEnd(start int64) int64 {
	for _, existing := range ranges {
		if existing.Start <= start && start < existing.End {
			return existing.End
		}
	}
	return start
}

// findStart returns the first stored index from start on, or math.MaxInt64.
func (ranges rangeSet) findStart(start int64) int64 {
	for _, existing := range ranges {
		if start < existing.End {
			return max(start, existing.Start)
		}
	}
	return math.MaxInt64
}

// removeRange returns ranges without [start, end).
func (ranges rangeSet) removeRange(start, end int64) rangeSet {
	var remaining rangeSet
	for _, existing := range ranges {
		if existing.Start < start {
			remaining = append(remaining, indexRange{Start: existing.Start, End: min(existing.End, start)})
		}
		if existing.End > end {
			remaining = append(remaining, indexRange{Start: max(existing.Start, end), End: existing.End})
		}
	}
	return remaining
}

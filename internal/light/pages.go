package light

// After an outage, each workstation proves its absence from the same rounds by reading their entries. This file keeps
// those reads from delaying the current round's.

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
)

const (
	// maxCachedPageBytes holds the entries of 5 rounds with 2,400 contributions.
	maxCachedPageBytes = 8 << 20
	maxCachedPageCount = 256
)

// pageCache holds the latest verified pages of the log, the oldest first.
type pageCache struct {
	pages     []cachedPage
	sizeBytes int
}

type cachedPage struct {
	start     int64
	entries   [][]byte
	sizeBytes int
}

// findEntries returns the entries from start to end, or nil if no page has exactly those.
func (cache *pageCache) findEntries(start, end int64) [][]byte {
	for _, page := range cache.pages {
		if page.start == start && int64(len(page.entries)) == end-start {
			return page.entries
		}
	}
	return nil
}

func (cache *pageCache) addEntries(start int64, entries [][]byte) {
	if len(entries) == 0 || cache.findEntries(start, start+int64(len(entries))) != nil {
		return
	}
	page := cachedPage{start: start, entries: entries}
	for _, entry := range entries {
		page.sizeBytes += len(entry)
	}
	cache.pages = append(cache.pages, page)
	cache.sizeBytes += page.sizeBytes
	for cache.sizeBytes > maxCachedPageBytes || len(cache.pages) > maxCachedPageCount {
		cache.sizeBytes -= cache.pages[0].sizeBytes
		cache.pages = slices.Delete(cache.pages, 0, 1)
	}
}

// isBackground reports whether the lookup reads a page of the log or searches an ended round.
func (lookup *lookup) isBackground() bool {
	return lookup.Request.Operation == protocol.GetProvenEntries || lookup.Request.Operation == protocol.GetReceipt
}

// isDeliveringCheckIns reports whether check-ins at this gateway are not finalized yet.
func (light *Node) isDeliveringCheckIns() bool {
	roles := light.roles
	return roles != nil && roles.view.Phase == protocol.PhaseCheckIn && roles.gateway != nil && roles.gateway.IsBusy()
}

// selectPage returns the one lookup of a page that may ask a validator in this update, or nil while the answer to
// another is awaited. They take turns, so one that is never answered blocks no other.
func (reader *reader) selectPage() (selected *lookup) {
	for _, needed := range reader.needed {
		switch {
		case needed.Request.Operation != protocol.GetProvenEntries:
		case needed.answer != nil || len(needed.isChecking) > 0:
		case reader.fetcher.IsAwaiting(needed.id):
			return nil
		case selected == nil || needed.queuedAt.Before(selected.queuedAt):
			selected = needed
		}
	}
	if selected != nil {
		selected.queuedAt = reader.light.Host.Now().Add(time.Nanosecond)
	}
	return selected
}

// listBackgroundItems gives sources to the selected lookups, and to none while check-ins need the link. The others
// only keep their outstanding requests. The page comes first, because many workstations may wait for it.
func (reader *reader) listBackgroundItems() (items []transfer.Item) {
	var selected []*lookup
	if !reader.light.isDeliveringCheckIns() {
		if page := reader.selectPage(); page != nil {
			selected = append(selected, page)
		}
		selected = append(selected, reader.selectReceiptSearches()...)
	}
	for _, needed := range selected {
		items = append(items, reader.newItem(needed))
	}
	for _, needed := range reader.needed {
		switch {
		case needed.answer != nil || !needed.isBackground() || slices.Contains(selected, needed):
		case needed.firstSource == identity.PublicKey{}:
			needed.startedAt = reader.light.Host.Now() // The wait for its turn must not demote a source.
		default:
			item := reader.newItem(needed)
			item.Sources = nil
			items = append(items, item)
		}
	}
	return items
}

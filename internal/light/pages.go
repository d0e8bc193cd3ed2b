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

// selectBackgroundLookup returns the one background lookup that may ask a validator in this update, or nil while
// check-ins need the link, or the answer to another is awaited. They take turns, so one that is never answered blocks
// no other.
func (reader *reader) selectBackgroundLookup() (selected *lookup) {
	if reader.light.isDeliveringCheckIns() {
		return nil
	}
	for _, needed := range reader.needed {
		switch {
		case needed.answer != nil || !needed.isBackground() || len(needed.isChecking) > 0:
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

// listBackgroundItems gives sources to one item at most. The others only keep their outstanding requests.
func (reader *reader) listBackgroundItems() (items []transfer.Item) {
	selected := reader.selectBackgroundLookup()
	for _, needed := range reader.needed {
		switch {
		case needed.answer != nil || !needed.isBackground():
		case needed == selected:
			items = append(items, reader.newItem(needed))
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

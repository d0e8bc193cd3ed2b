package artifact

import "slices"

// ForgetLost makes Has false for each artifact whose blob is no longer in the store, and returns their count.
func (cache *Cache) ForgetLost() (lostCount int) {
	names := cache.store.ListBlobs(blobDirectory)
	for digest := range cache.digests {
		if _, isStored := slices.BinarySearch(names, digest.String()); !isStored {
			delete(cache.digests, digest)
			delete(cache.copies, digest)
			lostCount++
		}
	}
	return lostCount
}

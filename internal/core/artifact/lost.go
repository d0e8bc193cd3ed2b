package artifact

import "slices"

// ForgetLost makes Has false for each artifact whose blob is no longer in the store, and returns their count.
func (cache *Cache) ForgetLost() (lostCount int) {
	names := cache.store.ListBlobs(blobDirectory)
	keptBlobs := listKeptBlobs(cache.store)
	for digest, keptName := range cache.keptNames {
		_, isStored := slices.BinarySearch(names, digest.String())
		if cache.Has(digest) && (!isStored || keptName != "" && !keptBlobs[keptName]) {
			lostCount++
		}
		if !isStored {
			delete(cache.keptNames, digest)
			delete(cache.copies, digest)
		}
	}
	cache.keptBlobs = keptBlobs
	return lostCount
}

package artifact

import (
	"slices"

	"tavora.example/fedledger/internal/wire"
)

// WatchMissing returns a function that lists those of digests that are not stored, in order. Each call costs only as
// much as the last result, except after a loss. Retain must keep all of digests, and the caller must not keep a result.
func (cache *Cache) WatchMissing(digests []wire.Digest) (listMissing func() []wire.Digest) {
	missing, lossCount := slices.Clone(digests), cache.lossCount
	return func() []wire.Digest {
		if lossCount != cache.lossCount {
			missing, lossCount = slices.Clone(digests), cache.lossCount
		}
		missing = slices.DeleteFunc(missing, cache.Has)
		return missing
	}
}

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
	cache.lossCount++
	return lostCount
}

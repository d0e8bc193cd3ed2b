// Package artifact stores models and aggregates by the SHA-256 of their content, serves them in pieces (server.go), and
// gets the missing ones from validators (downloader.go) or from an earlier model and its aggregates (steps.go).
package artifact

import (
	"slices"
	"unsafe"
	"weak"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const blobDirectory = "artifacts-v1"

// Cache knows which artifacts are on the disk. It belongs to the event loop.
type Cache struct {
	host    host.Host
	store   store.Store
	digests map[wire.Digest]bool
	// readers holds, for each read in progress, those who wait for it.
	readers map[wire.Digest][]func(data []byte)
	// copies holds the last content read, for as long as a slow download keeps it in memory.
	copies map[wire.Digest]weakBytes
	// pendingWrites holds the digest of each write in progress.
	pendingWrites []wire.Digest
}

// weakBytes is a slice that does not keep its array alive.
type weakBytes struct {
	first  weak.Pointer[byte]
	length int
}

// NewCache lists the artifacts in blobs.
func NewCache(host host.Host, blobs store.Store) *Cache {
	cache := &Cache{
		host:    host,
		store:   blobs,
		digests: map[wire.Digest]bool{},
		readers: map[wire.Digest][]func([]byte){},
		copies:  map[wire.Digest]weakBytes{},
	}
	for _, name := range blobs.ListBlobs(blobDirectory) {
		var digest wire.Digest
		if digest.UnmarshalText([]byte(name)) == nil {
			cache.digests[digest] = true
		}
	}
	return cache
}

// GetBlobName returns the name of the blob that holds the artifact with digest.
func GetBlobName(digest wire.Digest) string { return blobDirectory + "/" + digest.String() }

// Has reports whether the artifact with digest is stored.
func (cache *Cache) Has(digest wire.Digest) bool { return cache.digests[digest] }

// IsWriting reports whether a write of the artifact with digest is in progress.
func (cache *Cache) IsWriting(digest wire.Digest) bool {
	return slices.Contains(cache.pendingWrites, digest)
}

// Write stores data, whose hash is digest, and calls done once it is synced.
func (cache *Cache) Write(digest wire.Digest, data []byte, done func()) {
	isStored := cache.Has(digest)
	cache.pendingWrites = append(cache.pendingWrites, digest)
	cache.host.Go(func() func() {
		if !isStored {
			cache.store.WriteBlob(GetBlobName(digest), data)
		}
		return func() {
			index := slices.Index(cache.pendingWrites, digest)
			cache.pendingWrites = slices.Delete(cache.pendingWrites, index, index+1)
			if !isStored {
				cache.digests[digest] = true
			}
			done()
		}
	})
}

// Read passes use the artifact with digest, or nil if it is absent or the disk lost it. Overlapping uses share one
// copy, because all of a hospital's workstations ask for the model at once. use must not modify it.
func (cache *Cache) Read(digest wire.Digest, use func(data []byte)) {
	if cache.readers[digest] = append(cache.readers[digest], use); len(cache.readers[digest]) > 1 {
		return
	}
	var data []byte
	if first := cache.copies[digest].first.Value(); first != nil {
		data = unsafe.Slice(first, cache.copies[digest].length)
	}
	cache.host.Go(func() func() {
		if data == nil {
			data, _ = cache.store.ReadBlob(GetBlobName(digest))
		}
		return func() {
			if len(data) == 0 {
				delete(cache.digests, digest)
				delete(cache.copies, digest)
			} else if cache.Has(digest) {
				cache.copies[digest] = weakBytes{weak.Make(&data[0]), len(data)}
			}
			readers := cache.readers[digest]
			delete(cache.readers, digest)
			for _, use := range readers {
				use(data)
			}
		}
	})
}

// Retain deletes every artifact that is not in retained.
func (cache *Cache) Retain(retained []wire.Digest) {
	for digest := range cache.digests {
		if !slices.Contains(retained, digest) {
			delete(cache.digests, digest)
			delete(cache.copies, digest)
			cache.store.DeleteBlob(GetBlobName(digest))
		}
	}
}

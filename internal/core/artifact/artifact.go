// Package artifact stores models and aggregates by the SHA-256 of their content, serves them in pieces (server.go), and
// gets the missing ones from validators (downloader.go) or from an earlier model and its aggregates (steps.go).
package artifact

import (
	"slices"
	"unsafe"
	"weak"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

const blobDirectory = "artifacts-v1"

// Cache knows which artifacts are on the disk. It belongs to the event loop.
type Cache struct {
	host  host.Host
	store store.Store
	// Manifests lets the models with the rules of one of them share their kept tensors on the disk.
	Manifests []*model.Manifest

	// keptNames holds, for each artifact whose own blob exists, the name of the further blob that it needs or "".
	keptNames map[wire.Digest]string
	// keptBlobs holds the names of those that exist.
	keptBlobs map[string]bool
	// readers holds, for each read in progress, those who wait for it.
	readers map[wire.Digest][]func(data []byte)
	// copies holds the last content read, for as long as a slow download keeps it in memory.
	copies map[wire.Digest]weakBytes
	// lossCount counts the events after which a retained artifact may be missing.
	lossCount int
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
		host:      host,
		store:     blobs,
		keptNames: map[wire.Digest]string{},
		readers:   map[wire.Digest][]func([]byte){},
		copies:    map[wire.Digest]weakBytes{},
	}
	for _, name := range blobs.ListBlobs(blobDirectory) {
		var digest wire.Digest
		if digest.UnmarshalText([]byte(name)) == nil {
			cache.keptNames[digest] = FindKeptBlob(blobs, digest)
		}
	}
	cache.keptBlobs = listKeptBlobs(blobs)
	return cache
}

func listKeptBlobs(blobs store.Store) map[string]bool {
	names := map[string]bool{}
	for _, name := range blobs.ListBlobs(keptDirectory) {
		names[keptDirectory+"/"+name] = true
	}
	return names
}

// GetBlobName returns the name of the blob that holds the artifact with digest.
func GetBlobName(digest wire.Digest) string { return blobDirectory + "/" + digest.String() }

// Has reports whether the artifact with digest is stored.
func (cache *Cache) Has(digest wire.Digest) bool {
	keptName, isStored := cache.keptNames[digest]
	return isStored && (keptName == "" || cache.keptBlobs[keptName])
}

// IsWriting reports whether a write of the artifact with digest is in progress.
func (cache *Cache) IsWriting(digest wire.Digest) bool {
	return slices.Contains(cache.pendingWrites, digest)
}

// Write stores data, whose hash is digest, and calls done once it is synced.
func (cache *Cache) Write(digest wire.Digest, data []byte, done func()) {
	manifests := cache.Manifests
	cache.runWrite(digest, func() string { return writeFile(cache.store, digest, data, manifests) }, done)
}

// WriteAggregate is Write for a 4-byte aligned aggregate, which it packs.
func (cache *Cache) WriteAggregate(digest wire.Digest, data []byte, done func()) {
	cache.runWrite(digest, func() string {
		writeAggregate(cache.store, digest, data)
		return ""
	}, done)
}

func (cache *Cache) runWrite(digest wire.Digest, write func() (keptName string), done func()) {
	isStored := cache.Has(digest)
	cache.pendingWrites = append(cache.pendingWrites, digest)
	cache.host.Go(func() func() {
		var keptName string
		if !isStored {
			keptName = write()
		}
		return func() {
			index := slices.Index(cache.pendingWrites, digest)
			cache.pendingWrites = slices.Delete(cache.pendingWrites, index, index+1)
			if !isStored {
				cache.keptNames[digest] = keptName
			}
			if keptName != "" {
				cache.keptBlobs[keptName] = true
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
			data = Load(cache.store, digest)
		}
		return func() {
			if len(data) == 0 {
				cache.forgetArtifact(digest)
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

// Load returns the artifact with digest, or nil if it is absent or damaged. It is for use outside the event loop.
func Load(blobs store.Store, digest wire.Digest) []byte {
	if file := loadFile(blobs, digest); file != nil {
		return file.readRange(0, file.getSize())
	}
	return nil
}

// ReadCopy is Read of a copy that use may modify.
func (cache *Cache) ReadCopy(digest wire.Digest, use func(data []byte)) {
	cache.host.Go(func() func() {
		data := Load(cache.store, digest)
		return func() {
			if data == nil {
				cache.forgetArtifact(digest)
			}
			use(data)
		}
	})
}

// ReadRange passes use the bytes from start, a multiple of 4, to end of the artifact with digest, or nil if it has
// none. It verifies no checksum.
func (cache *Cache) ReadRange(digest wire.Digest, start, end int, use func(data []byte)) {
	cache.host.Go(func() func() {
		var data []byte
		if file := openFile(cache.store, digest); file != nil {
			data = file.readRange(start, end)
		}
		return func() { use(data) }
	})
}

// forgetArtifact follows a failed read, which may have deleted the kept blob of other models too.
func (cache *Cache) forgetArtifact(digest wire.Digest) {
	cache.lossCount++
	if cache.keptNames[digest] != "" {
		cache.keptBlobs = listKeptBlobs(cache.store)
	}
	delete(cache.keptNames, digest)
	delete(cache.copies, digest)
}

// Retain deletes every artifact that is not in retained.
func (cache *Cache) Retain(retained []wire.Digest) {
	isRetained := make(map[wire.Digest]bool, len(retained))
	for _, digest := range retained {
		isRetained[digest] = true
	}
	isNeeded := map[string]bool{}
	for digest, keptName := range cache.keptNames {
		if isRetained[digest] {
			isNeeded[keptName] = true
			continue
		}
		delete(cache.keptNames, digest)
		delete(cache.copies, digest)
		cache.store.DeleteBlob(GetBlobName(digest))
	}
	for name := range cache.keptBlobs {
		// A write in progress may have found this blob, and rely on it.
		if !isNeeded[name] && len(cache.pendingWrites) == 0 {
			delete(cache.keptBlobs, name)
			cache.store.DeleteBlob(name)
		}
	}
}

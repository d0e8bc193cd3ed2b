package light

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/wire"
)

// modelCache holds the model of each joined study, what leads to it, and each other artifact that a client has
// asked for during the round.
type modelCache struct {
	*artifact.Cache
	light *Node
	// unwritten holds the artifacts that the disk lacks, so that a hung disk withholds none.
	unwritten map[wire.Digest][]byte
	// retained is the argument of the last Retain.
	retained []wire.Digest
	// writingSince is the start of the one write in progress, or zero.
	writingSince time.Time
	// readingSince holds the start of each read in progress.
	readingSince map[wire.Digest]time.Time
}

func newModelCache(light *Node) *modelCache {
	cache := &modelCache{
		Cache: artifact.NewCache(light.Host, light.Store), light: light,
		unwritten: map[wire.Digest][]byte{}, readingSince: map[wire.Digest]time.Time{},
	}
	if light.context.Domain.Round == 1 && wire.HashBytes(light.InitialModel) == light.Genesis.Model {
		cache.Write(light.Genesis.Model, light.InitialModel, nil)
	}
	return cache
}

// Write implements artifact.Holder. Has is true at once, so it calls no function after the write.
func (cache *modelCache) Write(digest wire.Digest, data []byte, _ func()) {
	// Beside the retained artifacts, only the latest one stays in memory.
	cache.dropUnwritten()
	cache.unwritten[digest] = data
	cache.writeToDisk(digest)
}

// WriteAggregate implements artifact.Holder. The aggregate of a step stays in memory until it is applied.
func (cache *modelCache) WriteAggregate(digest wire.Digest, data []byte, _ func()) {
	cache.dropUnwritten()
	cache.unwritten[digest] = data
}

func (cache *modelCache) dropUnwritten() {
	maps.DeleteFunc(cache.unwritten, func(digest wire.Digest, _ []byte) bool {
		return !slices.Contains(cache.retained, digest)
	})
}

// writeToDisk writes one artifact at a time. Each write to a hung disk would otherwise hold a model for good.
func (cache *modelCache) writeToDisk(digest wire.Digest) {
	if !cache.writingSince.IsZero() || cache.isDiskHung() {
		return
	}
	cache.writingSince = cache.light.Host.Now()
	cache.Cache.Write(digest, cache.unwritten[digest], func() {
		cache.writingSince = time.Time{}
		delete(cache.unwritten, digest)
		cache.light.updates.Request(0)
	})
}

// Has reports whether the artifact with digest is in memory or on the disk.
func (cache *modelCache) Has(digest wire.Digest) bool {
	return cache.unwritten[digest] != nil || cache.Cache.Has(digest)
}

// Read is artifact.Cache.Read that also finds an artifact in memory.
func (cache *modelCache) Read(digest wire.Digest, use func(data []byte)) {
	if data := cache.unwritten[digest]; data != nil {
		cache.light.Host.After(0, func() { use(data) })
		return
	}
	cache.Cache.Read(digest, cache.watchRead(digest, use))
}

// ReadCopy is artifact.Cache.ReadCopy that also finds an artifact in memory.
func (cache *modelCache) ReadCopy(digest wire.Digest, use func(data []byte)) {
	data := cache.unwritten[digest]
	if data == nil {
		cache.Cache.ReadCopy(digest, cache.watchRead(digest, use))
		return
	}
	cache.light.Host.Go(func() func() {
		clone := slices.Clone(data)
		return func() { use(clone) }
	})
}

// watchRead returns use, and counts the time until its call toward isDiskHung.
func (cache *modelCache) watchRead(digest wire.Digest, use func(data []byte)) func(data []byte) {
	if cache.readingSince[digest].IsZero() {
		cache.readingSince[digest] = cache.light.Host.Now()
	}
	return func(data []byte) {
		delete(cache.readingSince, digest)
		use(data)
	}
}

// Retain drops every artifact that is not in retained, if that differs from the last list, and goes on writing the
// others.
func (cache *modelCache) Retain(retained []wire.Digest) {
	if !slices.Equal(retained, cache.retained) {
		cache.retained = retained
		cache.dropUnwritten()
		cache.Cache.Retain(retained)
	}
	for _, digest := range retained {
		if cache.unwritten[digest] != nil && !cache.light.downloads.isStepAggregate(digest) {
			cache.writeToDisk(digest)
		}
	}
}

// isDiskHung reports whether a read or write has lasted a contact timeout longer than a model takes on a slow link.
func (cache *modelCache) isDiskHung() bool {
	light := cache.light
	modelTime := host.ComputeSlowLinkTime(light.context.MaxArtifactBytes)
	limit := light.Host.Now().Add(-light.peers.GetContactTimeout() - modelTime)
	startTimes := append(slices.Collect(maps.Values(cache.readingSince)), cache.writingSince)
	return slices.ContainsFunc(startTimes, func(start time.Time) bool { return !start.IsZero() && start.Before(limit) })
}

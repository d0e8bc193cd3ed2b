package light

import (
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// modelCache holds the round's model, and each other artifact that a client has asked for during the round.
type modelCache struct {
	*artifact.Cache
	light  *Node
	reader *reader
	// unwritten holds the artifacts that the disk lacks, so that a hung disk withholds none.
	unwritten map[wire.Digest][]byte
	// writingSince is the start of the one write in progress, or zero.
	writingSince time.Time
	// readingSince holds the start of each read in progress.
	readingSince map[wire.Digest]time.Time
}

func newModelCache(light *Node) *modelCache {
	cache := &modelCache{
		Cache: artifact.NewCache(light.Host, light.Store), light: light,
		reader:    newReader(light, wire.KindArtifactQuery),
		unwritten: map[wire.Digest][]byte{}, readingSince: map[wire.Digest]time.Time{},
	}
	if light.context.Domain.Round == 1 && wire.HashBytes(light.InitialModel) == light.Genesis.Model {
		cache.storeArtifact(light.Genesis.Model, light.InitialModel)
	}
	return cache
}

// fetchModel gets the model before a workstation asks, so that an idle standby has it when its validator fails.
func (cache *modelCache) fetchModel(opening *protocol.Opening) {
	cache.reader.isPrefetching = !cache.Has(opening.Model)
	_ = cache.fetchArtifact(opening.Model) // The next update asks again after a refusal.
}

// fetchArtifact goes on fetching the artifact with digest unless it is held. It returns nil, or a refusal on which f+1
// validators agree.
func (cache *modelCache) fetchArtifact(digest wire.Digest) *protocol.Refusal {
	if cache.Has(digest) {
		return nil
	}
	request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}
	fetched := cache.reader.readOnce(request, func(_ *submission.Trust, response *protocol.Response) (any, error) {
		return nil, submission.VerifyContent("artifact", response.Body, digest)
	})
	if fetched == nil {
		return nil
	}
	if fetched.Refusal == nil {
		cache.storeArtifact(digest, fetched.Body)
	}
	return fetched.Refusal
}

// storeArtifact keeps data only in memory if another write is in progress. Each write to a hung disk would otherwise
// hold a model for good.
func (cache *modelCache) storeArtifact(digest wire.Digest, data []byte) {
	// Beside the round's model, only the latest artifact stays in memory.
	maps.DeleteFunc(cache.unwritten, func(other wire.Digest, _ []byte) bool {
		return other != cache.light.roles.view.Opening.Model
	})
	cache.unwritten[digest] = data
	if !cache.writingSince.IsZero() {
		return
	}
	cache.writingSince = cache.light.Host.Now()
	cache.Write(digest, data, func() {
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
	if cache.readingSince[digest].IsZero() {
		cache.readingSince[digest] = cache.light.Host.Now()
	}
	cache.Cache.Read(digest, func(data []byte) {
		delete(cache.readingSince, digest)
		use(data)
	})
}

// Retain drops every artifact that is not in retained.
func (cache *modelCache) Retain(retained []wire.Digest) {
	maps.DeleteFunc(cache.unwritten, func(digest wire.Digest, _ []byte) bool {
		return !slices.Contains(retained, digest)
	})
	cache.Cache.Retain(retained)
}

// isDiskHung reports whether a read or write has lasted a contact timeout longer than a model takes on a slow link.
func (cache *modelCache) isDiskHung() bool {
	light := cache.light
	modelTime := host.ComputeSlowLinkTime(field.ElementSize * light.context.Study.Manifest.CountParameters())
	limit := light.Host.Now().Add(-light.peers.GetContactTimeout() - modelTime)
	startTimes := append(slices.Collect(maps.Values(cache.readingSince)), cache.writingSince)
	return slices.ContainsFunc(startTimes, func(start time.Time) bool { return !start.IsZero() && start.Before(limit) })
}

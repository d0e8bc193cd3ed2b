package light

import (
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/node/artifact"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// modelCache holds the round's model, and each other artifact that a client has asked for during the round.
type modelCache struct {
	*artifact.Cache
	light     *Node
	reader    *reader
	isWriting map[wire.Digest]bool
}

func newModelCache(light *Node) *modelCache {
	cache := &modelCache{
		Cache: artifact.NewCache(light.Host, light.Store), light: light,
		reader: newReader(light, wire.KindArtifactQuery), isWriting: map[wire.Digest]bool{},
	}
	if light.context.Domain.Round == 1 && wire.HashBytes(light.InitialModel) == light.Genesis.Model {
		cache.storeArtifact(light.Genesis.Model, light.InitialModel)
	}
	return cache
}

// fetchModel gets the model before a workstation asks, so that an idle standby has it when its validator fails.
func (cache *modelCache) fetchModel(opening *protocol.Opening) {
	_ = cache.fetchArtifact(opening.Model) // The next update asks again after a refusal.
}

// fetchArtifact goes on fetching the artifact with digest unless it is held. It returns nil, or a refusal on which f+1
// validators agree.
func (cache *modelCache) fetchArtifact(digest wire.Digest) *protocol.Refusal {
	if cache.Has(digest) || cache.isWriting[digest] {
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

func (cache *modelCache) storeArtifact(digest wire.Digest, data []byte) {
	cache.isWriting[digest] = true
	cache.Write(digest, data, func() {
		delete(cache.isWriting, digest)
		cache.light.updates.Request(0)
	})
}

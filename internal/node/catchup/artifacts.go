package catchup

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// fetchArtifact asks for the most urgent artifact that is missing. The header of wire.KindArtifactRequest and of
// wire.KindArtifact is the digest; an answer without a body says that the peer lacks it.
func (service *Service) fetchArtifact(computedDigests []wire.Digest) {
	digests, sizeBytes := service.ListArtifacts()
	missing := slices.DeleteFunc(digests, func(digest wire.Digest) bool {
		return service.Artifacts.Has(digest) || service.Artifacts.IsWriting(digest) ||
			slices.Contains(computedDigests, digest)
	})
	if len(missing) == 0 {
		service.artifacts.Update()
		clear(service.artifactAttemptCounts)
		clear(service.artifactDenials)
		return
	}
	// An artifact that no peer has can stay missing for good. Each pass over all peers therefore moves it behind the
	// other artifacts, and after the first pass its requests are spaced.
	digest := slices.MinFunc(missing, func(left, right wire.Digest) int {
		return service.countPasses(left) - service.countPasses(right)
	})
	now := service.Host.Now()
	if service.countPasses(digest) > 0 && now.Before(service.artifactRetryAt) {
		return
	}
	var items []transfer.Item
	for _, other := range missing {
		// ListArtifacts repeats a model that is both current and retained, and each item is a separate download.
		if slices.ContainsFunc(items, func(item transfer.Item) bool { return item.ID == other }) {
			continue
		}
		// A download that has begun goes on, or a slow link would finish none.
		if other == digest || service.artifacts.IsReceiving(other) {
			request := wire.NewMessage(wire.KindArtifactRequest, other)
			items = append(items, service.newItem(&service.artifacts, other, request, sizeBytes, service.isCurrent))
		}
	}
	sentCount := service.artifacts.Update(items...)
	if sentCount > 0 {
		service.artifactRetryAt = now.Add(time.Duration(sentCount) * minRepeatInterval)
		service.artifactAttemptCounts[digest]++
	}
}

// GetArtifactProgress returns how often all peers have been asked for the missing artifact with digest, and whether its
// bytes are arriving or being stored.
func (service *Service) GetArtifactProgress(digest wire.Digest) (passCount int, isArriving bool) {
	return service.countPasses(digest), service.artifacts.IsReceiving(digest) || service.Artifacts.IsWriting(digest)
}

// MayPeerHoldArtifact reports whether a connected one of holders has yet to deny that it has the artifact with digest.
func (service *Service) MayPeerHoldArtifact(digest wire.Digest, holders []identity.PublicKey) bool {
	return slices.ContainsFunc(holders, func(key identity.PublicKey) bool {
		return key != service.Self && service.Peers.IsConnected(key) &&
			service.isCurrent(service.Peers.GetStatus(key)) && !slices.Contains(service.artifactDenials[digest], key)
	})
}

func (service *Service) countPasses(digest wire.Digest) int {
	return service.artifactAttemptCounts[digest] / len(service.GetState().Committee.Keys)
}

func (service *Service) isCurrent(status peers.Status) bool {
	return status.Round+1 >= service.GetState().Domain.Round
}

// serveArtifact sends a model or an aggregate.
func (service *Service) serveArtifact(from identity.PublicKey, message wire.Message, digest wire.Digest) {
	if finish := service.beginServing(from, message); finish != nil {
		service.Artifacts.Read(digest, func(data []byte) {
			finish(new(wire.NewMessage(wire.KindArtifact, digest).WithBody(data)))
		})
	}
}

// handleArtifact stores a missing artifact whose content matches digest.
func (service *Service) handleArtifact(from identity.PublicKey, digest wire.Digest, body []byte) {
	if digests, _ := service.ListArtifacts(); service.Artifacts.Has(digest) || !slices.Contains(digests, digest) {
		return
	}
	if len(body) == 0 && !slices.Contains(service.artifactDenials[digest], from) {
		service.artifactDenials[digest] = append(service.artifactDenials[digest], from)
	}
	service.checkAnswer(&service.artifacts, from, digest, func() (func(), error) {
		if len(body) == 0 {
			return nil, nil
		}
		if actual := wire.HashBytes(body); actual != digest {
			return nil, fmt.Errorf("an artifact of %d bytes has digest %v, expected %v", len(body), actual, digest)
		}
		return func() {
			delete(service.artifactAttemptCounts, digest)
			delete(service.artifactDenials, digest)
			service.Artifacts.Write(digest, body, func() { service.RequestUpdate(0) })
		}, nil
	})
}

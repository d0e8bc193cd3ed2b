package ledger

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

const (
	// passIntervalFactor limits each kind of fetch to a tenth of the event loop's time, because no peer is charged.
	passIntervalFactor = 10
	// maxPassInterval applies after a pass in which the process was suspended.
	maxPassInterval = time.Second
)

// offerFetch fetches the unknown payloads that one peer was the first to announce. Each has its own transfer.Fetcher,
// so the digests that a faulty peer invents keep no honest source from serving the other fetches.
type offerFetch struct {
	requests  *transfer.Fetcher
	startedAt time.Time
	hasBegun  bool
	// hasAskedAll is true while each source has had its turn.
	hasAskedAll bool
	// locators lists the payloads that are still unknown, and sources all peers that announce any of them.
	locators []Locator
	sources  []identity.PublicKey
}

func (gossip *gossip) hasOffers() bool {
	return slices.ContainsFunc(gossip.offers, func(digests []wire.Digest) bool { return len(digests) > 0 })
}

// fetchOffers fetches the payloads that peers have announced.
func (instance *instance) fetchOffers() {
	gossip, now := &instance.gossip, instance.host.Now()
	minInterval := max(instance.getTickInterval()/2, min(passIntervalFactor*gossip.passDuration, maxPassInterval))
	if now.Sub(gossip.fetchedAt) < minInterval || !gossip.hasOffers() {
		return
	}
	gossip.fetchedAt = now
	for _, fetch := range instance.assignOffers() {
		item := transfer.Item{
			ID:          fetch,
			Request:     consensus.NewMessage(KindPayloadRequest, instance.committee.Epoch, fetch.locators),
			SizeBytes:   assumedAnswerBytes,
			NeededCount: 1,
			Sources:     fetch.sources,
		}
		// All sources together get the time of the largest payload, so that a slow link carries only one copy.
		maxPayloadTime := transfer.ComputeLinkTime(instance.host, protocol.MaxPayloadBodyBytes)
		if fetch.hasBegun && now.Sub(fetch.startedAt) < maxPayloadTime {
			continue
		}
		sentCount := fetch.requests.Update(item)
		fetch.hasBegun = fetch.requests.IsReceiving(fetch)
		// A new fetch starts with the first source again, so faulty announcers must not be able to end one earlier.
		hasAskedAll := fetch.requests.HasAskedAll(fetch)
		if fetch.hasAskedAll && hasAskedAll && sentCount > 0 {
			gossip.dropOffers(fetch)
		}
		fetch.hasAskedAll = hasAskedAll
	}
	gossip.passDuration = instance.host.Now().Sub(now)
}

// dropOffers makes the payloads of fetch wait for their next announcement.
func (gossip *gossip) dropOffers(fetch *offerFetch) {
	isDropped := map[wire.Digest]bool{}
	for _, locator := range fetch.locators {
		isDropped[locator.Digest] = true
		delete(gossip.fetches, locator.Digest)
	}
	for peer, digests := range gossip.offers {
		gossip.offers[peer] = slices.DeleteFunc(digests, func(digest wire.Digest) bool { return isDropped[digest] })
	}
}

// assignOffers drops the obsolete offers, gives each of the others a fetch, and returns those fetches.
func (instance *instance) assignOffers() (fetches []*offerFetch) {
	gossip := &instance.gossip
	previous := gossip.fetches
	gossip.fetches = map[wire.Digest]*offerFetch{}
	for _, fetch := range previous {
		fetch.locators = nil
		fetch.sources = nil
	}
	for peer := range gossip.offers {
		if !instance.isLightGateway(peer) {
			peer = (instance.self + peer) % len(instance.committee.Keys) // Each validator prefers other sources.
		}
		gossip.offers[peer] = slices.DeleteFunc(gossip.offers[peer], instance.isPayloadKnown)
		if len(gossip.offers[peer]) == 0 {
			continue
		}
		key := instance.getAuthorKey(peer)
		var added *offerFetch
		if !instance.isBurstArriving() {
			added = &offerFetch{requests: instance.newFetcher(KindPayloads, false), startedAt: instance.host.Now()}
		}
		for _, digest := range gossip.offers[peer] {
			fetch := cmp.Or(gossip.fetches[digest], previous[digest], added)
			if fetch == nil || instance.isAuthorCopyUnverified(digest) {
				continue
			}
			if len(fetch.sources) == 0 {
				fetches = append(fetches, fetch)
			}
			if len(fetch.sources) == 0 || fetch.sources[len(fetch.sources)-1] != key {
				fetch.sources = append(fetch.sources, key)
			}
			if gossip.fetches[digest] == nil {
				gossip.fetches[digest] = fetch
				fetch.locators = append(fetch.locators, Locator{Digest: digest})
			}
		}
	}
	return fetches
}

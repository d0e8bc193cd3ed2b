package aggregator

import (
	"cmp"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// StripeServer holds the known stripes of a round. It outlives the round, because they are the cheapest way to the
// next model for a validator that is behind.
type StripeServer struct {
	host        host.Host
	roundNumber uint64
	committee   *identity.Committee
	// contents holds the result of rice.Encode for each stripe, or nil. servedCounts is by validator index.
	contents     [][]byte
	servedCounts []int
}

// HandleRequest answers a validator of the round that asks for a known stripe. server may be nil.
func (server *StripeServer) HandleRequest(from identity.PublicKey, request *protocol.StripeReference) {
	if server == nil || request.Round != server.roundNumber || uint(request.Index) >= uint(len(server.contents)) {
		return
	}
	content, validatorIndex := server.contents[request.Index], server.committee.FindIndex(from)
	if content != nil && validatorIndex >= 0 {
		reference := protocol.StripeReference{Round: request.Round, Index: request.Index}
		message := wire.NewMessage(wire.KindStripe, reference).WithBody(content)
		// Below the next round's shards, a late stripe would block its connection until they have all been sent. Only
		// this source's share of all stripes has priority, because a peer can ask at will.
		if server.servedCounts[validatorIndex]*server.committee.GetThreshold() < len(server.contents) {
			server.servedCounts[validatorIndex]++
			message = message.WithPriority(wire.PriorityQuorum)
		}
		server.host.Send(from, message)
	}
}

// fetchedStripe is the answer of a source. content is nil until it has the digest that is expected from that source.
type fetchedStripe struct {
	digest  wire.Digest
	content []byte
}

// fetchStripes asks for the stripes whose digest is proven. Once the shard sums have left the link free, it asks for
// one of others from its first announcement on, so that the transfer overlaps the work of the further f announcers.
func (aggregator *Aggregator) fetchStripes(own, others []*stripe) {
	var items []transfer.Item
	for position, part := range slices.Concat(others, own) {
		isEarly := position < len(others) && !aggregator.isDecoding(blockQuota)
		isDue := isEarly || aggregator.countMissingAnnouncements(part) == 0
		isComputed := part.isExpanded && part.isDecoded
		if isDue && !isComputed && part.fetched == nil && len(part.sources) > 0 {
			request := protocol.StripeReference{Round: aggregator.State.Domain.Round, Index: part.index}
			items = append(items, transfer.Item{
				ID: part.index, Request: wire.NewMessage(wire.KindStripeRequest, request),
				SizeBytes: part.getMaxSize(), NeededCount: 1,
				Sources: aggregator.listStripeSources(part),
			})
		}
	}
	sentCount := aggregator.stripeFetcher.Update(items...)
	if aggregator.hasEnded() {
		aggregator.lateRequestCount += sentCount
	}
}

// listStripeSources starts at a different announcer on each validator, so that they do not share one uplink.
func (aggregator *Aggregator) listStripeSources(part *stripe) []identity.PublicKey {
	firstIndex := int(aggregator.Self) % len(part.sources)
	sources := slices.Concat(part.sources[firstIndex:], part.sources[:firstIndex])
	// A quorum knows all stripes by the end of the round, so no request needs to wait for a busy announcer.
	if aggregator.hasEnded() && aggregator.countMissingAnnouncements(part) == 0 {
		for _, index := range aggregator.sumSources {
			key := aggregator.State.Committee.Keys[index]
			if aggregator.quotas.isUnmasker(index) && !slices.Contains(part.sources, key) {
				sources = append(sources, key)
			}
		}
	}
	return slices.DeleteFunc(sources, func(source identity.PublicKey) bool {
		return aggregator.isUnusableSource(part, source)
	})
}

func (aggregator *Aggregator) isUnusableSource(part *stripe, source identity.PublicKey) bool {
	announced, hasAnnounced := part.announcements[source]
	isProven := aggregator.countMissingAnnouncements(part) == 0
	isRefuted := hasAnnounced && isProven && announced != part.digest
	return isRefuted || !hasAnnounced && !isProven || aggregator.isFalseSource[source]
}

// isFetchingStripes reports whether a stripe is on its way. Peers that have restarted answer no request, so after one
// late request for each stripe and f+1 more, only an answer that arrives at the expected rate counts.
func (aggregator *Aggregator) isFetchingStripes() bool {
	maxRequestCount := len(aggregator.stripes) + aggregator.State.Committee.GetThreshold()
	return slices.ContainsFunc(aggregator.stripes, func(part *stripe) bool {
		isAwaiting := aggregator.stripeFetcher.IsAwaiting(part.index)
		isReceiving := aggregator.stripeFetcher.IsReceiving(part.index)
		if aggregator.lateRequestCount > maxRequestCount {
			return isAwaiting && isReceiving
		}
		return isAwaiting || isReceiving
	})
}

// HandleStripe takes a wire.KindStripeDigest or wire.KindStripe from a validator of the round.
func (aggregator *Aggregator) HandleStripe(
	from identity.PublicKey, reference *protocol.StripeReference, message wire.Message,
) error {
	if reference.Index < 0 || reference.Index >= len(aggregator.stripes) {
		return fmt.Errorf("stripe index is %d, expected below %d", reference.Index, len(aggregator.stripes))
	}
	part := aggregator.stripes[reference.Index]
	if message.Kind == wire.KindStripeDigest {
		aggregator.addAnnouncement(part, from, reference.Digest)
		return nil
	}
	// An answer is useful even if it is so late that the fetcher has declined it.
	aggregator.stripeFetcher.HandleAnswer(from, part.index)
	if part.fetched == nil && !part.isKnown && !aggregator.isUnusableSource(part, from) {
		aggregator.checkContent(part, from, message.Body)
	}
	return nil
}

func (aggregator *Aggregator) addAnnouncement(part *stripe, from identity.PublicKey, digest wire.Digest) {
	if _, hasAnnounced := part.announcements[from]; hasAnnounced || part.isKnown {
		return
	}
	part.announcements[from] = digest
	part.sources = append(part.sources, from)
	matchCount := 0
	for _, other := range part.announcements {
		if other == digest {
			matchCount++
		}
	}
	if matchCount > part.matchCount {
		part.digest = digest
		part.matchCount = matchCount
	}
	aggregator.acceptContent(part)
	if len(part.sources) == 1 || matchCount == aggregator.State.Committee.GetThreshold() {
		aggregator.RequestUpdate(0)
	}
}

func (aggregator *Aggregator) checkContent(part *stripe, from identity.PublicKey, content []byte) {
	fetched, domain := &fetchedStripe{digest: cmp.Or(part.announcements[from], part.digest)}, aggregator.State.Domain
	part.fetched = fetched
	aggregator.runWork(func() func() {
		digest := hashStripe(domain, content)
		return func() {
			if digest != fetched.digest {
				aggregator.isFalseSource[from] = true
				part.fetched = nil
				return
			}
			fetched.content = content
			aggregator.acceptContent(part)
		}
	})
}

// acceptContent takes or discards the fetched content, once the digest of part is proven.
func (aggregator *Aggregator) acceptContent(part *stripe) {
	fetched := part.fetched
	if fetched == nil || fetched.content == nil || aggregator.countMissingAnnouncements(part) > 0 {
		return
	}
	part.fetched = nil
	if fetched.digest == part.digest {
		aggregator.setStripeContent(part, fetched.content)
	}
}

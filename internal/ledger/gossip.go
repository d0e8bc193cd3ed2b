package ledger

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// maxMessageBodyBytes is the size at which a list of payloads is split. A larger payload travels alone.
	maxMessageBodyBytes = 1 << 20
	// maxInventoryLength limits an announcement to the oldest payloads. Under overload all validators announce to all,
	// and longer lists add to the overload. See journal/payload-dissemination.md.
	maxInventoryLength = 32
	// maxWatchedInventoryLength applies to the payloads for which a notice waits. Faulty validators can give their
	// whole quotas to this validator alone, and a peer accepts one quota from it at a time.
	maxWatchedInventoryLength = mempool.QuotaPayloadCount
	// maxOfferCount covers an honest validator's own and relayed digests.
	maxOfferCount = 2 * maxWatchedInventoryLength
	// maxLightOfferCount is low because any number of members may be faulty. A gateway announces the rest again.
	maxLightOfferCount = 8
)

// gossip spreads payloads. An author broadcasts its payload once. Whoever still holds it after half a timeout announces
// its digest to all peers, so the leader can fetch it, and the others can replace a leader that leaves it out.
type gossip struct {
	unsent []*protocol.Payload
	// offers holds, for each peer, the digests of its last inventory that are still to be fetched.
	offers [][]wire.Digest
	// fetches covers only the digests that were in offers at fetchedAt, which bounds its size.
	fetches     map[wire.Digest]*offerFetch
	fetchedAt   time.Time
	announcedAt time.Time
	// announcedCount is the length of the inventory at announcedAt.
	announcedCount int
	// passDuration is the time that fetchOffers took at fetchedAt.
	passDuration time.Duration
}

func (instance *instance) submitPayload(kind protocol.PayloadKind, body []byte) wire.Digest {
	author := instance.self
	if author < 0 {
		return wire.Digest{}
	}
	pool := instance.getPool()
	payload := &protocol.Payload{
		Epoch:  instance.committee.Epoch,
		Round:  instance.round,
		Author: identity.ValidatorIndex(author),
		Kind:   kind,
		Body:   body,
	}
	digest := payload.ComputeDigest(instance.committee.Ledger)
	if err := instance.checkPayload(payload); err != nil {
		instance.logger.Error("own payload refused", "kind", kind, "error", err)
		return digest
	}
	if entry := pool.GetEntry(digest); entry != nil && entry.IsOwn {
		return digest
	}
	payload.Signature = instance.ledger.config.Key.Sign(digest)
	instance.addPayload(payload, author)
	if entry := pool.GetEntry(digest); entry != nil {
		entry.IsOwn = true
		if instance.gossip.unsent = append(instance.gossip.unsent, payload); len(instance.gossip.unsent) == 1 {
			instance.host.After(0, instance.wrapEvent(instance.broadcastSubmissions))
		}
	}
	return digest
}

// broadcastSubmissions runs in its own event, so the submissions of one event share a message, and those that a
// replay has finalized stay unsent.
func (instance *instance) broadcastSubmissions() {
	payloads := slices.DeleteFunc(instance.gossip.unsent, func(payload *protocol.Payload) bool {
		return !instance.pool.IsPending(payload.ComputeDigest(instance.committee.Ledger))
	})
	instance.gossip.unsent = nil
	if abbreviate := instance.ledger.config.Abbreviate; abbreviate != nil {
		for index, payload := range payloads {
			payloads[index] = abbreviate(payload)
		}
	}
	sentBytes := 0
	for _, message := range encodePayloads(instance.committee.Epoch, payloads) {
		message = message.WithPriority(wire.PriorityUrgent)
		host.Broadcast(instance.host, instance.committee.Keys, instance.ledger.self, message)
		sentBytes += len(message.Header) * len(instance.committee.Keys)
	}
	// Validators send their large payloads at about the same time, and votes wait for them. Pings behind those payloads
	// extend the timeout by that wait.
	rates := instance.host.GetLinkRates()
	isLong := rates.Send.ComputeTime(sentBytes) > instance.getStallTimeout() ||
		!rates.IsSendMeasured && sentBytes > maxMessageBodyBytes
	if isLong && instance.self >= 0 {
		instance.sendPings(instance.host.Now())
	}
}

func encodePayloads(epoch uint64, payloads []*protocol.Payload) []wire.Message {
	var messages []wire.Message
	for len(payloads) > 0 {
		count, bodyBytes := 1, len(payloads[0].Body)
		for ; count < min(len(payloads), maxListLength) &&
			bodyBytes+len(payloads[count].Body) <= maxMessageBodyBytes; count++ {
			bodyBytes += len(payloads[count].Body)
		}
		messages = append(messages, consensus.NewMessage(KindPayloads, epoch, payloads[:count]))
		payloads = payloads[count:]
	}
	return messages
}

// announceStalePayloads repeats an announcement at intervals that grow with the payload's age, up to maxRetryInterval.
func (instance *instance) announceStalePayloads(now time.Time) {
	var ordered map[wire.Digest]bool
	inventory := Inventory{Height: instance.chain.executed.Height}
	minInterval := instance.getBaseTimeout() / 2
	watchedLength := instance.computeWatchedLength()
	isDue := false
	for entry := range instance.pool.IteratePending() {
		if now.Sub(entry.ArrivedAt) < minInterval {
			break
		}
		// Own payloads come first and have their own limit, so those of other authors cannot displace them.
		index := len(inventory.Digests)
		freeCount := maxInventoryLength - (index - int(inventory.OwnCount))
		if entry.IsOwn {
			index = int(inventory.OwnCount)
			freeCount = maxInventoryLength - index
		}
		if entry.IsWatched {
			freeCount += watchedLength - maxInventoryLength
		}
		if freeCount <= 0 || !entry.IsSigned {
			continue
		}
		if ordered == nil {
			ordered = instance.collectOrderedDigests()
		}
		if ordered[entry.Digest] {
			continue
		}
		inventory.Digests = slices.Insert(inventory.Digests, index, entry.Digest)
		if entry.IsOwn {
			inventory.OwnCount++
		}
		interval := min(max(minInterval, entry.AnnouncedAt.Sub(entry.ArrivedAt)), maxRetryInterval)
		isDue = isDue || now.Sub(entry.AnnouncedAt) >= interval
	}
	if !isDue || now.Sub(instance.gossip.announcedAt) < minInterval {
		return
	}
	instance.gossip.announcedAt = now
	instance.gossip.announcedCount = len(inventory.Digests)
	for _, digest := range inventory.Digests {
		instance.pool.GetEntry(digest).AnnouncedAt = now
	}
	host.Broadcast(instance.host, instance.committee.Keys, instance.ledger.self,
		consensus.NewMessage(KindInventory, instance.committee.Epoch, inventory))
}

// computeWatchedLength limits the next inventory of the payloads for which a notice waits. The requests for a long list
// and their answers can fill the link that this validator needs to catch up and to serve its hospital. So the list
// doubles only while that link shows no congestion.
func (instance *instance) computeWatchedLength() int {
	if instance.isBehindPeers() || instance.roundTrips.peak > instance.ledger.config.Options.ViewTimeout {
		return maxInventoryLength
	}
	return min(max(2*instance.gossip.announcedCount, maxInventoryLength), maxWatchedInventoryLength)
}

// isBehindPeers reports whether f+1 validators, and so an honest one, have executed more blocks than can be in transit.
func (instance *instance) isBehindPeers() bool {
	committee := instance.committee
	aheadCount := 0
	for _, key := range committee.Keys {
		peer := instance.ledger.peers.byKey[key]
		if peer != nil && peer.hasExecuted(committee.Epoch, instance.chain.executed.Height+pipelineDepth+1) {
			aheadCount++
		}
	}
	return aheadCount >= committee.GetThreshold()
}

func (instance *instance) handleInventory(sender int, inventory *Inventory) error {
	if err := checkListLength(len(inventory.Digests)); err != nil {
		return err
	}
	finalized := Inventory{Height: inventory.Height}
	for _, digest := range inventory.Digests {
		if height, isFinalized := instance.pool.GetFinalizedHeight(digest); isFinalized && height <= inventory.Height {
			finalized.Digests = append(finalized.Digests, digest)
		}
	}
	if len(finalized.Digests) > 0 {
		instance.send(instance.getAuthorKey(sender), KindFinalized, finalized)
	}
	offers := inventory.Digests
	if !instance.pool.CanRelay(sender) {
		// The pool would drop the relayed payloads, so requests would only fill the sender's link again and again.
		offers = offers[:min(len(offers), int(inventory.OwnCount))]
	}
	// The list covers light gateways only once one announces, because every event scans it.
	missingCount := max(0, sender+1-len(instance.gossip.offers))
	instance.gossip.offers = append(instance.gossip.offers, make([][]wire.Digest, missingCount)...)
	maxCount := maxOfferCount
	if instance.isLightGateway(sender) {
		maxCount = maxLightOfferCount
	}
	offers = slices.DeleteFunc(offers, instance.isPayloadKnown)
	instance.gossip.offers[sender] = slices.Clone(offers[:min(len(offers), maxCount)])
	return nil
}

func (instance *instance) handleFinalized(sender int, inventory *Inventory) error {
	if err := checkListLength(len(inventory.Digests)); err != nil || inventory.Height > instance.chain.executed.Height {
		return err
	}
	for _, digest := range inventory.Digests {
		instance.pool.RecordFinalizedClaim(digest, sender, instance.committee.GetThreshold(), inventory.Height)
	}
	return nil
}

// isPayloadKnown ignores a copy with an unverified signature. A stream of forged copies would otherwise keep this
// validator from fetching a payload for which an honest peer's notice waits.
func (instance *instance) isPayloadKnown(digest wire.Digest) bool {
	_, isFinalized := instance.pool.GetFinalizedHeight(digest)
	entry := instance.pool.GetEntry(digest)
	return isFinalized || entry != nil && entry.IsSigned
}

// isAuthorCopyUnverified reports whether the pool holds an unverified copy of digest from its author. No other copy is
// needed before the verdict, because a wrong signature gets the author banned.
func (instance *instance) isAuthorCopyUnverified(digest wire.Digest) bool {
	entry := instance.pool.GetEntry(digest)
	return entry != nil && entry.HasUnverifiedCopyFrom(int(entry.Payload.Author))
}

package ledger

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// partBodyBytes divides a certified block among sources. Their parallel answers fill the downlink whatever its rate,
// which tells a slow link from slow sources.
const partBodyBytes = 128 << 10

// payloadPart is a range of a block's references that one source serves.
type payloadPart struct {
	// id is the first digest of the range, so a transfer goes on when another proposal has the same payloads.
	id         wire.Digest
	isProposed bool
	// locators and bodyBytes cover the payloads that the pool lacks.
	locators  []Locator
	bodyBytes int
}

// fetchPayloads fetches the payloads that blocks require.
func (instance *instance) fetchPayloads() {
	fetch := &instance.fetcher.payloads
	isMissing := func(block *trackedBlock) bool { return len(block.payloads) < len(block.References) }
	index := slices.IndexFunc(instance.chain.required, isMissing)
	if index < 0 || instance.isAwaitingSnapshot() {
		fetch.stopFetch()
		instance.fetcher.parts = nil
		return
	}
	if !instance.isFetchDue(fetch, instance.chain.required[index].Header.Height) ||
		!fetch.isRequested && instance.isBurstArriving() {
		return
	}
	instance.fetcher.parts = instance.listMissingParts()
	var items []transfer.Item
	peers := instance.listServingPeers()
	sourcesByHeight := map[uint64][]identity.PublicKey{}
	for _, part := range instance.fetcher.parts {
		// Until a certificate covers the payloads, only the proposer is known to hold them.
		sources := []identity.PublicKey{instance.getLeaderKey()}
		if !part.isProposed {
			height := part.locators[0].Height
			if sourcesByHeight[height] == nil {
				sourcesByHeight[height] = instance.listSources(peers, height, true)
			}
			sources = sourcesByHeight[height]
		}
		items = append(items, transfer.Item{
			ID: part.id, Request: consensus.NewMessage(KindPayloadRequest, instance.committee.Epoch, part.locators),
			SizeBytes: part.bodyBytes, NeededCount: 1, Sources: sources,
		})
	}
	fetch.updateItems(items...)
	// The answers need the event loop too, and a validator that lags has the least of it to spare.
	passDuration := instance.host.Now().Sub(fetch.updatedAt)
	fetch.nextUpdateAt = fetch.updatedAt.Add(min(passIntervalFactor*passDuration, maxPassInterval))
}

// notePayloads ends the request to from, if the payloads that it has just sent complete its part.
func (instance *instance) notePayloads(from identity.PublicKey) {
	isMissing := func(locator Locator) bool { return !instance.hasUsableCopy(locator.Digest) }
	for _, part := range instance.fetcher.parts {
		if !slices.ContainsFunc(part.locators, isMissing) {
			instance.fetcher.payloads.handleAnswer(from, part.id)
		}
	}
}

// listMissingParts returns the first incomplete parts of the required blocks, at most one for each validator.
func (instance *instance) listMissingParts() (parts []payloadPart) {
	for _, block := range instance.chain.required {
		for index := 0; index < len(block.References) && len(parts) < len(instance.committee.Keys); {
			var part payloadPart
			part, index = instance.buildPart(block, index)
			// A faulty leader can repeat a payload, and with it an id. The later part then waits.
			isRepeated := slices.ContainsFunc(parts, func(other payloadPart) bool { return other.id == part.id })
			if len(part.locators) > 0 && !isRepeated {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// buildPart returns the part of block that starts at the reference with index, and the start of the next part.
func (instance *instance) buildPart(block *trackedBlock, index int) (part payloadPart, nextIndex int) {
	part = payloadPart{id: block.References[index].Digest, isProposed: block == instance.chain.proposed}
	for rangeBytes := 0; index < len(block.References) && (rangeBytes < partBodyBytes || part.isProposed); index++ {
		reference := block.References[index]
		rangeBytes += int(reference.BodyBytes)
		if index >= len(block.payloads) && !instance.hasUsableCopy(reference.Digest) {
			part.locators = append(part.locators, Locator{Height: block.Header.Height, Digest: reference.Digest})
			part.bodyBytes += int(reference.BodyBytes)
		}
	}
	return part, index
}

// hasUsableCopy ignores an unverified copy that is neither from the author nor from the proposer. A stream of forged
// copies would otherwise suppress the request for the true one.
func (instance *instance) hasUsableCopy(digest wire.Digest) bool {
	entry := instance.pool.GetEntry(digest)
	return entry != nil &&
		(entry.IsValid || instance.chain.certifiedDigests[digest] || instance.isAuthorCopyUnverified(digest) ||
			entry.HasUnverifiedCopyFrom(instance.replica.GetLeader()))
}

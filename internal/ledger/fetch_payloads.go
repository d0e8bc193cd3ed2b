package ledger

import (
	"iter"
	"slices"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/wire"
)

const (
	// transferSlackFactor lets an answer share the slowest link with as much other traffic.
	transferSlackFactor = 2
	// backoffStep is the number of halvings or doublings of one backoff. An answer undoes one.
	backoffStep = 2
	// maxHalvingCount makes the lowest size limit of a request 256 KiB. One payload is requested whatever its size.
	maxHalvingCount = 5
	// maxDoublingCount adapts the timeout to a downlink of about 1 Mbit/s.
	maxDoublingCount = 6
)

// fetchWindow is the congestion control of the requests for payloads. A request cannot be canceled, so each repetition
// adds copies to a downlink that may be the cause of the timeout. See journal/overload-after-outages.md.
type fetchWindow struct {
	// requested lists the payloads of the outstanding request, and requestedBytes is their size.
	requested      []Locator
	requestedBytes int
	// sourceBytes is what had arrived from the source of that request before it was sent.
	sourceBytes int
	// halvingCount applies to the size limit of a request, and doublingCount to its transfer time.
	halvingCount, doublingCount int
	// lateSources holds those whose requests have timed out since the last doubling or fast answer.
	lateSources []*peer
}

// getTimeout doubles only the transfer time, because copies of a small answer cannot fill a link.
func (window *fetchWindow) getTimeout(retryInterval time.Duration) time.Duration {
	transferTime := transferSlackFactor * host.ComputeSlowLinkTime(window.requestedBytes)
	return retryInterval + transferTime<<window.doublingCount
}

// recordTimeout lowers the size limit. It doubles the timeout only after threshold different sources have missed
// it, because one of those is honest. Faulty peers that withhold their answers therefore cannot lengthen it.
func (window *fetchWindow) recordTimeout(source *peer, threshold int) {
	window.halvingCount = min(window.halvingCount+backoffStep, maxHalvingCount)
	if source != nil && !slices.Contains(window.lateSources, source) {
		window.lateSources = append(window.lateSources, source)
	}
	if len(window.lateSources) >= threshold {
		window.doublingCount = min(window.doublingCount+backoffStep, maxDoublingCount)
		window.lateSources = nil
	}
}

// recordAnswer ends the outstanding request. isFast states that it was not repeated and took under half its timeout.
func (window *fetchWindow) recordAnswer(isFast bool) {
	window.halvingCount = max(0, window.halvingCount-1)
	if isFast {
		window.doublingCount = max(0, window.doublingCount-1)
		window.lateSources = nil
	}
	window.requested = nil
	window.requestedBytes = 0
}

// selectPayloads makes the outstanding request the longest prefix of missing that is within the size limit.
func (window *fetchWindow) selectPayloads(missing iter.Seq2[Locator, int]) {
	window.requested = nil
	window.requestedBytes = 0
	for locator, bodyBytes := range missing {
		isFull := window.requestedBytes+bodyBytes > maxResponseBodyBytes>>window.halvingCount
		if len(window.requested) == maxListLength || len(window.requested) > 0 && isFull {
			return
		}
		window.requested = append(window.requested, locator)
		window.requestedBytes += bodyBytes
	}
}

// isOutstanding reports whether the first element of missing has been requested.
func (window *fetchWindow) isOutstanding(missing iter.Seq2[Locator, int]) bool {
	for locator := range missing {
		return slices.Contains(window.requested, locator)
	}
	return false
}

// fetchPayloads keeps one request outstanding.
func (instance *instance) fetchPayloads(now time.Time, initialDelay, retryInterval time.Duration) {
	timer := &instance.fetcher.payloads
	window := &instance.fetcher.window
	isOutstanding := window.isOutstanding(instance.iterateMissingPayloads)
	if !isOutstanding && len(window.requested) > 0 {
		instance.finishPayloadRequest(now, retryInterval)
	}
	index := slices.IndexFunc(instance.chain.required, func(block *trackedBlock) bool {
		return len(block.payloads) < len(block.References)
	})
	if index < 0 {
		timer.isWaiting = false
		return
	}
	first := instance.chain.required[index]
	item := Locator{Height: first.Header.Height, Digest: first.digest}
	if isOutstanding && first != instance.chain.proposed {
		item = timer.item // The answer to the outstanding request covers this block too.
	}
	if !timer.isDue(item, now, initialDelay, window.getTimeout(retryInterval)) {
		return
	}
	if isOutstanding {
		window.recordTimeout(instance.findSlowSource(), instance.committee.GetThreshold())
	}
	window.selectPayloads(instance.iterateMissingPayloads)
	if len(window.requested) == 0 {
		return
	}
	if first == instance.chain.proposed {
		// No certificate covers these payloads yet, so only the proposer is known to hold them.
		timer.source = instance.getProposer()
	} else {
		timer.source = instance.selectSource(timer, window.requested[0].Height, true)
	}
	if timer.source != nil {
		window.sourceBytes = instance.host.GetProgress(timer.source.key, KindPayloads).ReceivedBytes
		instance.send(timer.source.key, KindPayloadRequest, window.requested)
	}
}

// findSlowSource returns the source of the outstanding request if its answer is arriving or waits for the downlink,
// and otherwise nil. An answer that an outage has lost says nothing about the rate of the link.
func (instance *instance) findSlowSource() *peer {
	source := instance.fetcher.payloads.source
	if source == nil {
		return nil
	}
	progress := instance.host.GetProgress(source.key, KindPayloads)
	if progress.ReceivedBytes == instance.fetcher.window.sourceBytes && !progress.IsDownlinkFull {
		return nil
	}
	return source
}

func (instance *instance) finishPayloadRequest(now time.Time, retryInterval time.Duration) {
	fetcher := &instance.fetcher
	timer := &fetcher.payloads
	isFast := timer.attemptCount == 1 && now.Sub(timer.requestedAt) < fetcher.window.getTimeout(retryInterval)/2
	if isFast {
		// The same peer gets the next request, because each turn of a faulty one would cost a timeout.
		instance.ledger.peers.movePeer(timer.source, 0)
	}
	fetcher.window.recordAnswer(isFast)
	// The rest of the same block is requested without another initial delay.
	*timer = fetchTimer{isWaiting: true, item: timer.item}
}

// iterateMissingPayloads yields the locator and the body size of each required payload that the pool lacks, in order.
func (instance *instance) iterateMissingPayloads(yield func(Locator, int) bool) {
	for _, block := range instance.chain.required {
		for _, reference := range block.References[len(block.payloads):] {
			locator := Locator{Height: block.Header.Height, Digest: reference.Digest}
			if !instance.hasUsableCopy(reference.Digest) && !yield(locator, int(reference.BodyBytes)) {
				return
			}
		}
	}
}

// hasUsableCopy ignores an unverified copy that is neither from the author nor from the proposer. A stream of forged
// copies would otherwise suppress the request for the true one.
func (instance *instance) hasUsableCopy(digest wire.Digest) bool {
	entry := instance.pool.GetEntry(digest)
	return entry != nil &&
		(entry.IsValid || instance.chain.certifiedDigests[digest] || instance.isAuthorCopyUnverified(digest) ||
			entry.HasUnverifiedCopyFrom(instance.replica.GetLeader()))
}

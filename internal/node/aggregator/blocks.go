package aggregator

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
)

// announcementDelay is how much later than a validator its peers usually finish and announce their quotas.
const announcementDelay = 50 * time.Millisecond

// blockKind is the reason for which a validator decodes a block.
type blockKind uint8

const (
	// blockQuota is an unmasker's first block, whose sums are sent without a request.
	blockQuota blockKind = iota
	// blockExtra is one stripe that lacks announcements, because an unmasker is slow or silent.
	blockExtra
	// blockRemainder holds the stripes that are still unknown after a timeout, so that no peer is waited for.
	blockRemainder
)

// block is a range of stripes whose columns are decoded from the validators' shard sums. A validator has at most one
// at a time.
type block struct {
	protocol.StripeRange
	kind    blockKind
	stripes []*stripe
	// received is by validator index.
	received []receivedSum
	// candidate is nil until k sums have arrived. hasNewSums is set if received has changed since it was chosen.
	candidate  *candidate
	hasNewSums bool
	fetch      sumFetch
}

func (aggregator *Aggregator) beginBlock(kind blockKind, stripeRange protocol.StripeRange) {
	added := &block{
		StripeRange: stripeRange, kind: kind, received: make([]receivedSum, aggregator.State.Layout.ShardCount),
	}
	for position := stripeRange.First; position < stripeRange.End; position++ {
		added.stripes = append(added.stripes, aggregator.stripes[position%len(aggregator.stripes)])
	}
	aggregator.block = added
	aggregator.addOwnSum()
}

// isDecoding reports whether the current block is of kind.
func (aggregator *Aggregator) isDecoding(kind blockKind) bool {
	return aggregator.block != nil && aggregator.block.kind == kind
}

// getOpenBlock returns the block that needs sums, or nil. Once the round has its result, only stripes are fetched.
func (aggregator *Aggregator) getOpenBlock() *block {
	if aggregator.hasEnded() {
		return nil
	}
	return aggregator.block
}

// updateBlock ends the block once it is decoded or its stripes are known, and begins the remainder when that is due.
func (aggregator *Aggregator) updateBlock() {
	if current := aggregator.block; current != nil {
		aggregator.updateCandidate()
		isNeeded := slices.ContainsFunc(current.stripes, func(part *stripe) bool { return !part.isKnown })
		if !isNeeded || aggregator.acceptCandidate() {
			aggregator.block = nil
		}
	}
	if aggregator.isRemainderDue() && (aggregator.block == nil || aggregator.isDecoding(blockExtra)) {
		if remainder := aggregator.findRemainder(); remainder.End > 0 {
			aggregator.beginBlock(blockRemainder, remainder)
		}
	}
}

// hasElapsed reports whether timeout has passed since start, which is zero until then, and else requests an update.
func (aggregator *Aggregator) hasElapsed(start time.Time, timeout time.Duration) bool {
	if start.IsZero() {
		return false
	}
	remaining := start.Add(aggregator.TimeoutFactor.Scale(timeout)).Sub(aggregator.Host.Now())
	if remaining > 0 {
		aggregator.RequestUpdate(remaining)
	}
	return remaining <= 0
}

// isRemainderDue gives the peers the time to send all stripes twice. The expansion of the quota counts toward it, so
// the wait adds nothing to a long unmasking.
func (aggregator *Aggregator) isRemainderDue() bool {
	linkTime := transfer.ComputeLinkTime(aggregator.Host, 2*field.ElementSize*aggregator.State.Layout.ParameterCount)
	timeout := transfer.StallTimeout + linkTime
	isExpired := !aggregator.idleAt.IsZero() && aggregator.hasElapsed(aggregator.readyAt, timeout)
	return !aggregator.hasEnded() && (isExpired || aggregator.hadLongRepairs())
}

// findRemainder returns a range around the stripes that lack columns, on one side of the own quota, or an empty one.
func (aggregator *Aggregator) findRemainder() (remainder protocol.StripeRange) {
	for _, part := range aggregator.stripes {
		switch {
		case part.isOwn && remainder.End > 0:
			return remainder
		case part.isKnown || part.isDecoded:
		case remainder.End == 0:
			remainder = protocol.StripeRange{First: part.index, End: part.index + 1}
		default:
			remainder.End = part.index + 1
		}
	}
	return remainder
}

// beginExtraBlock takes over one stripe of a slow or silent unmasker. Its columns cost more bytes than the stripe, so
// it waits until the announcements and stripes that are on their way have arrived.
func (aggregator *Aggregator) beginExtraBlock(others []*stripe) {
	isIdle := aggregator.block == nil && !slices.ContainsFunc(others, func(part *stripe) bool {
		return aggregator.stripeFetcher.IsAwaiting(part.index)
	})
	if !isIdle || aggregator.hasEnded() || !aggregator.quotas.isUnmasker(int(aggregator.Self)) ||
		!aggregator.hasElapsed(aggregator.idleAt, announcementDelay) {
		return
	}
	if part := aggregator.drawStripe(others, func(part *stripe) bool { return !part.isDecoded }); part != nil {
		aggregator.beginBlock(blockExtra, protocol.StripeRange{First: part.index, End: part.index + 1})
	}
}

package aggregator

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

// maxStripeCount weighs the announcements against the duplicated work at the end, which is one or two stripes. With
// the most validators, a stripe is still smaller than a shard.
const maxStripeCount = 64

// stripe is a range of the aggregate. Validators share the unmasking: each computes its quota of stripes and announces
// their digests. A stripe is known once it is computed locally, or once f+1 validators, and so an honest one, have
// announced the digest of its fetched content. Nobody waits for a peer: a validator computes whatever is unknown.
type stripe struct {
	index, start, end int
	// masks is the range of the sum of the masks, from its expansion until a worker adds the masked sum to it.
	masks      []uint32
	isExpanded bool
	// announcements holds the first digest from each validator, and sources their keys in order of arrival.
	announcements map[identity.PublicKey]wire.Digest
	sources       []identity.PublicKey
	// digest is the one that the most validators, matchCount, have announced.
	digest     wire.Digest
	matchCount int
	// fetched is nil unless a source has answered with content that may be right.
	fetched *fetchedStripe
	// isKnown cancels an expansion in progress.
	isKnown atomic.Bool
}

func newStripes(parameterCount int) []*stripe {
	const unit = maxStripeCount * prg.TileLength
	length := (parameterCount + unit - 1) / unit * prg.TileLength
	var stripes []*stripe
	for start := 0; start < parameterCount; start += length {
		stripes = append(stripes, &stripe{
			index: len(stripes), start: start, end: min(start+length, parameterCount),
			announcements: map[identity.PublicKey]wire.Digest{},
		})
	}
	return stripes
}

// listUnknownStripes returns the unknown stripes of this validator's quota, and all others. The quotas of all
// validators cover each stripe f+1 times.
func (aggregator *Aggregator) listUnknownStripes() (own, others []*stripe) {
	committee, stripeCount := aggregator.State.Committee, len(aggregator.stripes)
	firstIndex := int(aggregator.Self) * stripeCount / len(committee.Keys)
	endIndex := (int(aggregator.Self) + committee.GetThreshold()) * stripeCount / len(committee.Keys)
	for offset := range stripeCount {
		switch part := aggregator.stripes[(firstIndex+offset)%stripeCount]; {
		case part.isKnown.Load():
		case firstIndex+offset < endIndex:
			own = append(own, part)
		default:
			others = append(others, part)
		}
	}
	return own, others
}

// countMissingAnnouncements returns 0 once the digest of part is proven.
func (aggregator *Aggregator) countMissingAnnouncements(part *stripe) int {
	return max(aggregator.State.Committee.GetThreshold()-part.matchCount, 0)
}

// updateStripes advances the unknown stripes, and reports whether all are known and no worker reads maskedSum.
func (aggregator *Aggregator) updateStripes() (isComplete bool) {
	own, others := aggregator.listUnknownStripes()
	if aggregator.masks != nil && !aggregator.isExpanding {
		if part := aggregator.selectStripe(own, others); part != nil {
			aggregator.expandStripe(part)
		}
	}
	for _, part := range aggregator.stripes {
		if part.masks != nil && aggregator.maskedSum != nil {
			aggregator.unmaskStripe(part)
		}
	}
	aggregator.fetchStripes(own, others)
	return len(own)+len(others)+aggregator.unmaskingCount == 0
}

// selectStripe returns the next stripe to expand, or nil.
func (aggregator *Aggregator) selectStripe(own, others []*stripe) *stripe {
	for _, part := range own {
		if !part.isExpanded && aggregator.countMissingAnnouncements(part) > 0 {
			return part
		}
	}
	// While the shard sums are in transit, nobody can announce a stripe. Only a repair leaves the time to expand all.
	isEarly := aggregator.Host.Now().Sub(aggregator.closedAt) < aggregator.computeDispersalTime()
	if aggregator.maskedSum == nil && (isEarly || aggregator.hasEnded()) {
		return nil
	}
	// Each missing announcement is equally likely, so that the validators divide the work of slow or silent peers.
	var candidates []*stripe
	var provenStripe *stripe
	for _, part := range slices.Concat(own, others) {
		if !part.isExpanded {
			provenStripe = part
			for range aggregator.countMissingAnnouncements(part) {
				candidates = append(candidates, part)
			}
		}
	}
	if len(candidates) == 0 {
		return provenStripe
	}
	var random [4]byte
	aggregator.Host.ReadRandom(random[:])
	return candidates[int(binary.LittleEndian.Uint32(random[:]))%len(candidates)]
}

func (aggregator *Aggregator) expandStripe(part *stripe) {
	masks := aggregator.masks
	aggregator.isExpanding = true
	aggregator.runWork(func() func() {
		values := field.NewAccumulator(part.end - part.start)
		masks.AddToParallel(values, part.start, &part.isKnown)
		return func() {
			aggregator.isExpanding = false
			// A canceled expansion leaves values incomplete.
			if !part.isKnown.Load() {
				part.masks = values
				part.isExpanded = true
			}
		}
	})
}

// unmaskStripe adds the masked sum to the masks of part, and announces the result.
func (aggregator *Aggregator) unmaskStripe(part *stripe) {
	values, maskedSum, context := part.masks, aggregator.maskedSum, aggregator.State.Context
	part.masks = nil
	aggregator.unmaskingCount++
	aggregator.runWork(func() func() {
		field.AddVector(values, maskedSum[part.start:part.end])
		signed := field.AsVector[int32](field.AsBytes(values))
		field.LiftSigned(signed, values)
		content := packValues(signed)
		reference := protocol.StripeReference{
			Round: context.Domain.Round, Index: part.index, Digest: hashStripe(context.Domain, content),
		}
		return func() {
			aggregator.unmaskingCount--
			aggregator.setStripeContent(part, content)
			host.Broadcast(aggregator.Host, context.Committee.Keys, context.Committee.Keys[aggregator.Self],
				wire.NewMessage(wire.KindStripeDigest, reference))
		}
	})
}

func (aggregator *Aggregator) setStripeContent(part *stripe, content []byte) {
	aggregator.StripeServer.contents[part.index] = content
	part.masks = nil
	part.fetched = nil
	part.isKnown.Store(true)
}

func hashStripe(domain wire.Domain, content []byte) wire.Digest {
	return domain.HashBulk("aggregate-stripe", content)
}

package aggregator

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/wire"
)

const (
	// stripeAlignment is in elements. The mask generator is fastest on its multiples.
	stripeAlignment = 4 * prg.TileLength
	// After its quota a validator pauses once, for 1/pauseDivisor of the time that the quota took and at most maxPause.
	// Its peers are then finishing theirs, and further expansions would mostly duplicate them.
	pauseDivisor = 8
	maxPause     = time.Second
)

// stripe is a range of the sum of the masks. Validators share the expansion: each starts at a different stripe and
// announces the digest of each one that it expands. A stripe is known once it is expanded locally, or once f+1
// validators, and so an honest one, have announced the digest of the bytes that one of its senders sent.
// Nobody depends on a peer: whatever is unknown after a short pause, a validator expands itself.
type stripe struct {
	start, end int
	// announcements holds the first digest from each validator.
	announcements map[int]wire.Digest
	// offers holds the unverified content from the stripe's two senders, in order of arrival.
	offers []*offer
	// isSettled is set once the content has arrived or is declined.
	isSettled bool
	// isAccepted is set once values holds the offered content. It cancels an expansion in progress.
	isAccepted atomic.Bool
	// values is nil until the stripe is known.
	values []uint32
}

// offer is one sender's content of a stripe. values is nil until digest is computed.
type offer struct {
	sender identity.ValidatorIndex
	values []uint32
	digest wire.Digest
}

func newStripes(parameterCount, validatorCount int) []*stripe {
	length := (parameterCount + validatorCount*stripeAlignment - 1) / (validatorCount * stripeAlignment) *
		stripeAlignment
	var stripes []*stripe
	for start := 0; start < parameterCount; start += length {
		stripes = append(stripes, &stripe{
			start: start, end: min(start+length, parameterCount), announcements: map[int]wire.Digest{},
		})
	}
	return stripes
}

// getFirstStripe returns the index of the stripe at which validator starts.
func (aggregator *Aggregator) getFirstStripe(validator identity.ValidatorIndex) int {
	return int(validator) * len(aggregator.stripes) / len(aggregator.State.Committee.Keys)
}

// getStripeSenders returns the lowest validator that starts at the stripe with index, and the lowest whose quota ends
// with it. The latter sends the stripe only if the former has not announced it by then.
func (aggregator *Aggregator) getStripeSenders(index int) (first, backup identity.ValidatorIndex) {
	stripeCount := len(aggregator.stripes)
	getLowestValidator := func(firstStripe int) identity.ValidatorIndex {
		validatorCount := len(aggregator.State.Committee.Keys)
		return identity.ValidatorIndex((firstStripe*validatorCount + stripeCount - 1) / stripeCount)
	}
	backupStart := (index + stripeCount + 1 - aggregator.getStripeQuota()) % stripeCount
	return getLowestValidator(index), getLowestValidator(backupStart)
}

// updateStripes expands the next unknown stripe, and reports whether all are known.
func (aggregator *Aggregator) updateStripes() (isComplete bool) {
	for offset := range aggregator.stripes {
		index := (aggregator.getFirstStripe(aggregator.Self) + offset) % len(aggregator.stripes)
		if aggregator.stripes[index].values != nil {
			continue
		}
		if aggregator.masks != nil && !aggregator.isExpanding &&
			(offset < aggregator.getStripeQuota() || !aggregator.updatePause()) {
			aggregator.expandStripe(index)
		}
		return false
	}
	aggregator.declineStripes()
	return true
}

// declineStripes cancels the stripes that are still on their way, once all are known.
func (aggregator *Aggregator) declineStripes() {
	for index, part := range aggregator.stripes {
		if first, _ := aggregator.getStripeSenders(index); !part.isSettled && first != aggregator.Self {
			part.isSettled = true
			aggregator.getInbox(wire.KindStripe).Decline(aggregator.State.Committee.Keys[first])
		}
	}
}

// getStripeQuota returns how many stripes each validator must expand so that every stripe has f+1 announcements.
func (aggregator *Aggregator) getStripeQuota() int {
	validatorCount := len(aggregator.State.Committee.Keys)
	return (aggregator.State.Committee.GetThreshold()*len(aggregator.stripes) + validatorCount - 1) / validatorCount
}

// updatePause starts the pause at its first call, and reports whether it is in progress. There is none while a
// validator has announced less than half its quota, because the others must then exceed their quotas anyway.
func (aggregator *Aggregator) updatePause() (isPaused bool) {
	now := aggregator.Host.Now()
	if aggregator.resumeAt.IsZero() {
		aggregator.resumeAt = now.Add(min(now.Sub(aggregator.derivedAt)/pauseDivisor, maxPause))
	}
	if !now.Before(aggregator.resumeAt) {
		return false
	}
	for index, expandedCount := range aggregator.expandedCounts {
		if index != int(aggregator.Self) && 2*expandedCount < aggregator.getStripeQuota() {
			return false
		}
	}
	aggregator.RequestUpdate(aggregator.resumeAt.Sub(now))
	return true
}

func (aggregator *Aggregator) expandStripe(index int) {
	part, masks, context := aggregator.stripes[index], aggregator.masks, aggregator.State.Context
	aggregator.isExpanding = true
	aggregator.runWork(func() func() {
		values := field.NewAccumulator(part.end - part.start)
		masks.AddToParallel(values, part.start, &part.isAccepted)
		reference := protocol.StripeReference{
			Round: context.Domain.Round, Index: index, Digest: hashStripe(context.Domain, field.AsBytes(values)),
		}
		return func() {
			aggregator.isExpanding = false
			if part.isAccepted.Load() {
				return // values may be incomplete.
			}
			part.values = values
			part.offers = nil
			self := context.Committee.Keys[aggregator.Self]
			host.Broadcast(aggregator.Host, context.Committee.Keys, self,
				wire.NewMessage(wire.KindStripeDigest, reference))
			first, backup := aggregator.getStripeSenders(index)
			isUnsent := part.announcements[int(first)] != reference.Digest
			isSender := aggregator.Self == first || aggregator.Self == backup && isUnsent
			if isSender && aggregator.State.Result == nil {
				aggregator.sendStripe(reference)
			}
		}
	})
}

// sendStripe sends an expanded stripe to the validators that have not announced it. Those that have it in their quota
// come last, because only a slow one needs it.
func (aggregator *Aggregator) sendStripe(reference protocol.StripeReference) {
	part, stripeCount := aggregator.stripes[reference.Index], len(aggregator.stripes)
	message := wire.NewMessage(wire.KindStripe, reference).WithBody(field.AsBytes(part.values))
	for index, key := range aggregator.State.Committee.Keys {
		recipient := identity.ValidatorIndex(index)
		_, hasAnnounced := part.announcements[index]
		if hasAnnounced || recipient == aggregator.Self {
			continue
		}
		priority := wire.PriorityRound
		offset := (reference.Index + stripeCount - aggregator.getFirstStripe(recipient)) % stripeCount
		if offset < aggregator.getStripeQuota() {
			priority = wire.PrioritySpeculative
		}
		aggregator.Host.Send(key, message.WithPriority(priority))
	}
}

func hashStripe(domain wire.Domain, data []byte) wire.Digest {
	return domain.HashBulk("mask-stripe", data)
}

// HandleStripe records the digest that validator from announces, and with wire.KindStripe the content too.
func (aggregator *Aggregator) HandleStripe(
	from identity.ValidatorIndex, reference *protocol.StripeReference, message wire.Message,
) error {
	if reference.Index < 0 || reference.Index >= len(aggregator.stripes) {
		return fmt.Errorf("stripe index is %d, expected below %d", reference.Index, len(aggregator.stripes))
	}
	if message.Kind == wire.KindStripeDigest {
		aggregator.expandedCounts[from]++
	}
	part := aggregator.stripes[reference.Index]
	part.isSettled = part.isSettled || message.Kind == wire.KindStripe
	if part.values != nil {
		return nil
	}
	if _, hasAnnounced := part.announcements[int(from)]; !hasAnnounced {
		part.announcements[int(from)] = reference.Digest
		aggregator.acceptOffer(part)
	}
	isRepeated := slices.ContainsFunc(part.offers, func(earlier *offer) bool { return earlier.sender == from })
	if message.Kind != wire.KindStripe || isRepeated {
		return nil
	}
	first, backup := aggregator.getStripeSenders(reference.Index)
	expectedBytes := field.ElementSize * (part.end - part.start)
	if len(message.Body) != expectedBytes || from != first && from != backup {
		return fmt.Errorf("stripe %d has %d bytes from validator %d, expected %d from validator %d or %d",
			reference.Index, len(message.Body), from, expectedBytes, first, backup)
	}
	offered := &offer{sender: from}
	part.offers = append(part.offers, offered)
	domain := aggregator.State.Domain
	aggregator.runWork(func() func() {
		digest := hashStripe(domain, message.Body)
		return func() {
			offered.values = field.AsVector[uint32](message.Body)
			offered.digest = digest
			aggregator.acceptOffer(part)
		}
	})
	return nil
}

func (aggregator *Aggregator) acceptOffer(part *stripe) {
	for _, offered := range part.offers {
		matchCount := 0
		for _, digest := range part.announcements {
			if digest == offered.digest {
				matchCount++
			}
		}
		if part.values == nil && offered.values != nil && matchCount >= aggregator.State.Committee.GetThreshold() {
			part.values = offered.values
			part.isAccepted.Store(true)
			aggregator.RequestUpdate(0)
		}
	}
}

// listStripeValues returns the sum of the masks in parts, once all are known.
func (aggregator *Aggregator) listStripeValues() [][]uint32 {
	values := slices.Grow([][]uint32(nil), len(aggregator.stripes))
	for _, part := range aggregator.stripes {
		values = append(values, part.values)
	}
	return values
}

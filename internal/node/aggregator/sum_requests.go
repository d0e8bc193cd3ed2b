package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// sumRequestLifetime is for how long a request shows that its sender needs the recipient's sum.
const sumRequestLifetime = transfer.StallTimeout

// sumFetch identifies what the decoding waits for.
type sumFetch struct {
	stripes    protocol.StripeRange
	batchCount int
	isRefuted  bool
}

func (aggregator *Aggregator) getInbox(kind wire.Kind) transfer.Inbox {
	return transfer.Inbox{
		Host: aggregator.Host, TimeoutFactor: aggregator.TimeoutFactor, Kind: kind,
		IsReachable: aggregator.Peers.IsReachable,
	}
}

func (aggregator *Aggregator) getShardSize() int {
	return field.ElementSize * aggregator.State.Layout.GetShardLength()
}

// updateSumRequests fetches k sums once k+f validators have announced theirs, and all sums once f+1 announcements
// refute the candidate. So a validator that is silent, slow or withholds its sum delays nobody for long.
func (aggregator *Aggregator) updateSumRequests() {
	isAnnounced := aggregator.updateAnnouncedTime()
	current, batchCount := aggregator.getOpenBlock(), len(aggregator.State.Batches)
	if current == nil || batchCount == 0 {
		aggregator.sumFetcher.Update()
		return
	}
	threshold := aggregator.State.Layout.RowCount
	item := aggregator.newSumItem(current)
	_, _, checkedCount := current.listCheckedSums(batchCount)
	_, mismatchCount := aggregator.countAnnouncements()
	aggregator.requestMissingSums(mismatchCount)
	// The next candidate may be wrong too, so the sums in transit go on while it is computed.
	isRefuted := mismatchCount >= threshold || current.fetch.isRefuted && current.isComputing()
	current.fetch = sumFetch{stripes: current.StripeRange, batchCount: batchCount, isRefuted: isRefuted}
	item.ID = current.fetch
	var sumItems []transfer.Item
	switch {
	case isRefuted:
		// The sums that were still on their way when the candidate was complete have been declined.
		item.PushedCount = 0
		item.NeededCount = item.ReceivedCount + len(item.Sources)
		sumItems = append(sumItems, item)
	case checkedCount < threshold && isAnnounced:
		if aggregator.hadLongRepairs() {
			item.RedundantCount = threshold
		}
		sumItems = append(sumItems, item)
	}
	aggregator.sumFetcher.Update(sumItems...)
	if aggregator.sumFetcher.IsAwaiting(current.fetch) {
		aggregator.RequestUpdate(aggregator.TimeoutFactor.Scale(transfer.StallTimeout) / 16)
	}
}

// requestMissingSums tells the validators without a sum that the block needs theirs, if too few announcements can match
// its candidate. They may count k+f, because a faulty validator can announce something else to each peer.
func (aggregator *Aggregator) requestMissingSums(mismatchCount int) {
	state, now := aggregator.State, aggregator.Host.Now()
	isDue := aggregator.closure != nil &&
		now.Sub(aggregator.closedAt) >= aggregator.TimeoutFactor.Scale(transfer.StallTimeout) &&
		now.Sub(aggregator.missingSumsRequestedAt) >= aggregator.TimeoutFactor.Scale(sumRequestLifetime/2)
	if !isDue || aggregator.countAnnouncedSums()-mismatchCount >= 2*state.Layout.RowCount-1 {
		return
	}
	aggregator.missingSumsRequestedAt = now
	// Its range is empty, so the request has no answer.
	request := wire.NewMessage(wire.KindShardSumRequest, protocol.ShardSumReference{Round: state.Domain.Round})
	for index, key := range state.Committee.Keys {
		if !aggregator.hasAnnounced(index) && aggregator.Peers.IsConnected(key) {
			aggregator.Host.Send(key, request)
		}
	}
}

// HandleSumRequest answers validator from, and notes that it needs this validator's sum.
func (aggregator *Aggregator) HandleSumRequest(from identity.ValidatorIndex, stripes protocol.StripeRange) {
	aggregator.sumRequestedAt = aggregator.Host.Now()
	aggregator.SendShardSum(from, stripes)
}

// isSumNeeded reports a recent request. Once each stripe is proven, a faulty validator's request no longer counts.
func (aggregator *Aggregator) isSumNeeded() bool {
	isUnproven := func(part *stripe) bool { return aggregator.countMissingAnnouncements(part) > 0 }
	age := aggregator.Host.Now().Sub(aggregator.sumRequestedAt)
	return age < aggregator.TimeoutFactor.Scale(sumRequestLifetime) &&
		slices.ContainsFunc(aggregator.stripes, isUnproven)
}

// hadLongRepairs reports that k+f sums were announced long after the close. Redundant requests and the columns of all
// stripes then add little, and keep timeouts out of the close bound.
func (aggregator *Aggregator) hadLongRepairs() bool {
	repairTime := aggregator.unannouncedAt.Sub(aggregator.closedAt)
	return aggregator.closure != nil && repairTime > 4*aggregator.computeDispersalTime() &&
		aggregator.HasEnoughAnnouncedSums()
}

// newSumItem returns the fetch of k sums from the announcers that have supplied the previous block, or the nearest.
func (aggregator *Aggregator) newSumItem(current *block) transfer.Item {
	state, self := aggregator.State, int(aggregator.Self)
	request := protocol.ShardSumReference{Round: state.Domain.Round, Stripes: current.StripeRange}
	item := transfer.Item{
		Request:     wire.NewMessage(wire.KindShardSumRequest, request),
		SizeBytes:   aggregator.countColumnBytes(current.StripeRange),
		NeededCount: state.Layout.RowCount,
	}
	isListed := make([]bool, len(current.received))
	for position, index := range slices.Concat([]int{self}, aggregator.provenSources, aggregator.sumSources) {
		switch received := current.received[index]; {
		case isListed[index]:
		case received.batchCount == len(state.Batches):
			if received.isChecking || received.sum != nil {
				item.ReceivedCount++
			}
		case aggregator.hasAnnounced(index) && index != self:
			item.Sources = append(item.Sources, state.Committee.Keys[index])
			if current.kind == blockQuota && position < state.Layout.RowCount {
				item.PushedCount++
			}
		}
		isListed[index] = true
	}
	return item
}

// updateAnnouncedTime reports whether the regular senders that have not announced a sum count as missing.
func (aggregator *Aggregator) updateAnnouncedTime() (isDue bool) {
	if !aggregator.HasEnoughAnnouncedSums() {
		aggregator.unannouncedAt = aggregator.Host.Now()
		return false
	}
	// Validators send their early sums up to a tick apart.
	age := aggregator.Host.Now().Sub(aggregator.unannouncedAt)
	return aggregator.closure != nil || age >= aggregator.TimeoutFactor.Scale(transfer.StallTimeout)/2
}

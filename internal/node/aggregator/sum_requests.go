package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// sumFetch identifies what the decoding waits for.
type sumFetch struct {
	batchCount int
	isRefuted  bool
}

func (aggregator *Aggregator) getInbox(kind wire.Kind) transfer.Inbox {
	return transfer.Inbox{Host: aggregator.Host, TimeoutFactor: aggregator.TimeoutFactor, Kind: kind}
}

func (aggregator *Aggregator) getShardSize() int {
	return field.ElementSize * aggregator.State.Layout.GetShardLength()
}

// updateSumRequests fetches k sums once k+f validators have announced theirs, and all sums once f+1 announcements
// refute the candidate. So a validator that is silent, slow or withholds its sum delays nobody for long.
func (aggregator *Aggregator) updateSumRequests() {
	collector := &aggregator.decoding
	threshold := aggregator.State.Layout.RowCount
	item, unannounced := aggregator.newSumItem()
	_, _, checkedCount := aggregator.listCheckedSums()
	matchCount, mismatchCount := aggregator.countAnnouncements()
	collector.fetch = sumFetch{batchCount: len(aggregator.State.Batches), isRefuted: mismatchCount >= threshold}
	item.ID = collector.fetch
	var sumItems, digestItems []transfer.Item
	switch {
	case !aggregator.needsMaskedSum() || collector.fetch.batchCount == 0:
	case collector.fetch.isRefuted:
		// The sums that were still on their way when the candidate was complete have been declined.
		item.PushedCount = 0
		item.NeededCount = item.ReceivedCount + len(item.Sources)
		sumItems = append(sumItems, item)
	case checkedCount < threshold && aggregator.updateAnnouncedTime():
		// After long repairs, redundant requests add little, and keep timeouts out of the close bound.
		repairTime := collector.unannouncedAt.Sub(aggregator.closedAt)
		if aggregator.closure != nil && repairTime > 4*aggregator.computeDispersalTime() {
			item.RedundantCount = threshold
		}
		sumItems = append(sumItems, item)
	}
	collector.sumFetcher.Update(sumItems...)
	timeout := aggregator.TimeoutFactor.Scale(transfer.StallTimeout)
	isAwaiting := collector.sumFetcher.IsAwaiting(collector.fetch)
	if isAwaiting {
		aggregator.RequestUpdate(timeout / 16)
	}
	// An announcement may be lost. A validator that has no sum yet ignores the request, so this adds no load.
	isClosed := aggregator.closure != nil && aggregator.Host.Now().Sub(aggregator.closedAt) >= timeout
	isDecided := !aggregator.needsMaskedSum() || matchCount >= 2*threshold-1
	if isClosed && !isAwaiting && !isDecided && !aggregator.isComputingSum() {
		digestItems = append(digestItems, transfer.Item{
			Request: item.Request, NeededCount: len(aggregator.State.Committee.Keys), Sources: unannounced,
		})
	}
	collector.digestFetcher.Update(digestItems...)
}

// isComputingSum reports whether a worker may be about to find the masked sum in the sums that have arrived.
func (aggregator *Aggregator) isComputingSum() bool {
	collector := &aggregator.decoding
	return collector.isDecoding || collector.candidate != nil && collector.candidate.digests == nil ||
		slices.ContainsFunc(collector.received, func(received receivedSum) bool { return received.isChecking })
}

// newSumItem returns the fetch of k sums from the nearest announcers, and the validators that have announced none.
func (aggregator *Aggregator) newSumItem() (item transfer.Item, unannounced []identity.PublicKey) {
	state := aggregator.State
	item = transfer.Item{
		Request:     wire.NewMessage(wire.KindShardSumRequest, protocol.ShardSumReference{Round: state.Domain.Round}),
		SizeBytes:   aggregator.getShardSize(),
		NeededCount: state.Layout.RowCount,
	}
	for distance := range state.Layout.ShardCount {
		index := aggregator.getPredecessor(distance)
		switch received := aggregator.decoding.received[index]; {
		case aggregator.hasReceived(index):
			if received.isChecking || received.sum != nil {
				item.ReceivedCount++
			}
		case !aggregator.hasAnnounced(index):
			unannounced = append(unannounced, state.Committee.Keys[index])
		default:
			item.Sources = append(item.Sources, state.Committee.Keys[index])
			if distance < state.Layout.RowCount {
				item.PushedCount++
			}
		}
	}
	return item, unannounced
}

// getPredecessor returns the index of the validator at distance before this one.
func (aggregator *Aggregator) getPredecessor(distance int) int {
	validatorCount := aggregator.State.Layout.ShardCount
	return (int(aggregator.Self) + validatorCount - distance) % validatorCount
}

// updateAnnouncedTime reports whether the regular senders that have not announced a sum count as missing.
func (aggregator *Aggregator) updateAnnouncedTime() (isDue bool) {
	collector := &aggregator.decoding
	announcedCount := 0
	for index := range collector.announcements {
		if aggregator.hasAnnounced(index) {
			announcedCount++
		}
	}
	if announcedCount < 2*aggregator.State.Layout.RowCount-1 {
		collector.unannouncedAt = aggregator.Host.Now()
		return false
	}
	// Validators send their early sums up to a tick apart.
	age := aggregator.Host.Now().Sub(collector.unannouncedAt)
	return aggregator.closure != nil || age >= aggregator.TimeoutFactor.Scale(transfer.StallTimeout)/2
}

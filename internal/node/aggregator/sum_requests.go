package aggregator

import (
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
	collector := &aggregator.decoding
	threshold := aggregator.State.Layout.RowCount
	item := aggregator.newSumItem()
	_, _, checkedCount := aggregator.listCheckedSums()
	_, mismatchCount := aggregator.countAnnouncements()
	// The next candidate may be wrong too, so the sums in transit go on while it is computed.
	isRefuted := mismatchCount >= threshold || collector.fetch.isRefuted && collector.isComputing()
	collector.fetch = sumFetch{batchCount: len(aggregator.State.Batches), isRefuted: isRefuted}
	item.ID = collector.fetch
	var sumItems []transfer.Item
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
	if collector.sumFetcher.IsAwaiting(collector.fetch) {
		aggregator.RequestUpdate(aggregator.TimeoutFactor.Scale(transfer.StallTimeout) / 16)
	}
}

// newSumItem returns the fetch of k sums from the nearest announcers.
func (aggregator *Aggregator) newSumItem() transfer.Item {
	state := aggregator.State
	item := transfer.Item{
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
		case aggregator.hasAnnounced(index):
			item.Sources = append(item.Sources, state.Committee.Keys[index])
			if distance < state.Layout.RowCount {
				item.PushedCount++
			}
		}
	}
	return item
}

// getPredecessor returns the index of the validator at distance before this one.
func (aggregator *Aggregator) getPredecessor(distance int) int {
	validatorCount := aggregator.State.Layout.ShardCount
	return (int(aggregator.Self) + validatorCount - distance) % validatorCount
}

// HasEnoughAnnouncedSums reports whether k+f validators have announced a sum of all batches, as the decoding requires.
func (aggregator *Aggregator) HasEnoughAnnouncedSums() bool {
	announcedCount := 0
	for index := range aggregator.decoding.announcements {
		if aggregator.hasAnnounced(index) {
			announcedCount++
		}
	}
	return announcedCount >= 2*aggregator.State.Layout.RowCount-1
}

// updateAnnouncedTime reports whether the regular senders that have not announced a sum count as missing.
func (aggregator *Aggregator) updateAnnouncedTime() (isDue bool) {
	collector := &aggregator.decoding
	if !aggregator.HasEnoughAnnouncedSums() {
		collector.unannouncedAt = aggregator.Host.Now()
		return false
	}
	// Validators send their early sums up to a tick apart.
	age := aggregator.Host.Now().Sub(collector.unannouncedAt)
	return aggregator.closure != nil || age >= aggregator.TimeoutFactor.Scale(transfer.StallTimeout)/2
}

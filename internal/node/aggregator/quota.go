package aggregator

import (
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/dispersal"
)

// slowLinkRatio is by how much a link must be slower than that of a quorum to have no quota.
const slowLinkRatio = 2

// replacementStride is the distance between the first replacement sources of two adjacent unmaskers.
const replacementStride = 7

// quotaTable divides the stripes among the unmaskers, which are the connected validators without a slow link. A sender
// thus knows which columns of its shard sum an unmasker needs. If their tables differ, the unmasker requests them.
type quotaTable struct {
	// unmaskers lists validator indexes in increasing order.
	unmaskers []int
	// ranges is by validator index. Together they cover each stripe f+1 times. Only an unmasker's is not empty.
	ranges []protocol.StripeRange
}

func newQuotaTable(unmaskers []int, layout dispersal.Layout, stripeCount int) quotaTable {
	table := quotaTable{unmaskers: unmaskers, ranges: make([]protocol.StripeRange, layout.ShardCount)}
	for rank, index := range unmaskers {
		first := rank * stripeCount / len(unmaskers)
		end := (rank + layout.RowCount) * stripeCount / len(unmaskers)
		table.ranges[index] = protocol.StripeRange{First: first, End: max(end, first+1)}
	}
	return table
}

// getMaxQuotaEnd bounds the position at which the quota of any table ends.
func getMaxQuotaEnd(stripeCount int) int { return stripeCount + 2*stripeCount/3 }

// listFastValidators returns the indexes of the validators without a slow link, which are at least a quorum.
func listFastValidators(state *round.State) (indexes []int) {
	var rates []int64
	for index := range state.Committee.Keys {
		rates = append(rates, state.Membership.Hospitals[index].GetLinkBytesPerSecond())
	}
	quorumRate := slices.Sorted(slices.Values(rates))[len(rates)-state.Committee.GetQuorum()]
	for index, rate := range rates {
		if slowLinkRatio*rate >= quorumRate {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// countStripes lets a validator on a slow link request all stripes at once, one from each source. A later request would
// wait on its connection behind a shard of the next round.
func countStripes(state *round.State) int {
	stripeCount := protocol.CountStripes(state.Layout.ParameterCount)
	if fastCount := len(listFastValidators(state)); fastCount < len(state.Committee.Keys) {
		return min(stripeCount, fastCount)
	}
	return stripeCount
}

// listUnmaskers returns all validators if a quota would otherwise exceed two thirds of the stripes.
func (aggregator *Aggregator) listUnmaskers() []int {
	committee, now := aggregator.State.Committee, aggregator.GetWallTime()
	unmaskers := slices.DeleteFunc(listFastValidators(aggregator.State), func(index int) bool {
		return !aggregator.Peers.IsConnectedAt(committee.Keys[index], now)
	})
	if 2*len(unmaskers) < 3*committee.GetThreshold() {
		unmaskers = nil
		for index := range committee.Keys {
			unmaskers = append(unmaskers, index)
		}
	}
	return unmaskers
}

// updateQuotas follows the connections until the exchange of the sums begins.
func (aggregator *Aggregator) updateQuotas() {
	if aggregator.closure != nil || aggregator.hasSentSum() {
		return
	}
	unmaskers, self := aggregator.listUnmaskers(), int(aggregator.Self)
	if slices.Equal(unmaskers, aggregator.quotas.unmaskers) {
		return
	}
	aggregator.quotas = newQuotaTable(unmaskers, aggregator.State.Layout, len(aggregator.stripes))
	aggregator.sumSources = aggregator.quotas.listSources(self, aggregator.State.Layout.RowCount)
	switch own := aggregator.quotas.ranges[self]; {
	case !aggregator.quotas.isUnmasker(self):
		aggregator.block = nil
	case aggregator.block == nil || aggregator.block.StripeRange != own:
		aggregator.beginBlock(blockQuota, own)
	}
	for _, part := range aggregator.stripes {
		part.isOwn = aggregator.block != nil && slices.Contains(aggregator.block.stripes, part)
	}
}

func (table quotaTable) isUnmasker(index int) bool { return table.ranges[index].End > 0 }

// listFollowers returns all unmaskers around the ring, starting at index or else the next one.
func (table quotaTable) listFollowers(index int) []int {
	rank, _ := slices.BinarySearch(table.unmaskers, index)
	return slices.Concat(table.unmaskers[rank:], table.unmaskers[:rank])
}

// listSources returns the other unmaskers, starting with the k−1 that send their sums to index, and then all others.
func (table quotaTable) listSources(index, rowCount int) []int {
	sources := table.listFollowers(index)
	slices.Reverse(sources)
	// The neighbors of a late unmasker would otherwise all replace it with the same one.
	if others := sources[min(rowCount-1, len(sources)):]; len(others) > 0 {
		first := index * replacementStride % len(others)
		copy(others, slices.Concat(others[first:], others[:first]))
	}
	for offset := range table.ranges {
		if other := (index + offset) % len(table.ranges); !table.isUnmasker(other) {
			sources = append(sources, other)
		}
	}
	return slices.DeleteFunc(sources, func(source int) bool { return source == index })
}

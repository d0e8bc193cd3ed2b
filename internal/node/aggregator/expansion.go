package aggregator

import (
	"slices"
	"sync"
	"sync/atomic"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
)

// minGroupColumnCount is the width up to which adjacent stripes of the quota are expanded together. A row starts at any
// offset, so each expansion wastes about prg.OffsetAlignment columns.
const minGroupColumnCount = 32 * prg.OffsetAlignment

// maxWholeShardLength is the width up to which expanding the whole vector costs less than that waste does for the quota
// and one further stripe.
const maxWholeShardLength = 3 * prg.OffsetAlignment

// maskExpander returns elements [start, end) of the sum of the masks. They are undefined once isCanceled is set.
type maskExpander func(start, end int, isCanceled *atomic.Bool) []uint32

func newMaskExpander(masks *prg.MaskSet, layout dispersal.Layout) maskExpander {
	expandRange := func(start, end int, isCanceled *atomic.Bool) []uint32 {
		offset := start / prg.OffsetAlignment * prg.OffsetAlignment
		values := field.NewAccumulator(end - offset)
		masks.AddToParallel(values, offset, isCanceled)
		return values[start-offset:]
	}
	if layout.GetShardLength() > maxWholeShardLength {
		return expandRange
	}
	getWhole := sync.OnceValue(func() []uint32 { return expandRange(0, layout.ParameterCount, new(atomic.Bool)) })
	return func(start, end int, _ *atomic.Bool) []uint32 { return slices.Clone(getWhole()[start:end]) }
}

// expansion computes the masks of adjacent stripes.
type expansion struct {
	stripes    []*stripe
	isCanceled atomic.Bool
}

// updateExpansion starts the next expansion: of the quota, and then of the stripes whose columns are fetched.
func (aggregator *Aggregator) updateExpansion(own, others []*stripe) {
	isReady := aggregator.masks != nil && !aggregator.isDecoding(blockQuota) && aggregator.HasEnoughAnnouncedSums()
	if isReady && aggregator.readyAt.IsZero() {
		aggregator.readyAt = aggregator.Host.Now()
	}
	if aggregator.masks == nil || aggregator.expansion != nil {
		return
	}
	if group := aggregator.selectOwnStripes(own); len(group) > 0 {
		aggregator.expandStripes(group)
		return
	}
	if isReady && aggregator.idleAt.IsZero() {
		aggregator.idleAt = aggregator.Host.Now()
	}
	aggregator.beginExtraBlock(others)
	// While the shard sums are in transit, nobody can announce a stripe. Only a repair leaves the time to expand all.
	isQuotaLate := aggregator.isDecoding(blockQuota) &&
		aggregator.Host.Now().Sub(aggregator.closedAt) >= aggregator.computeDispersalTime()
	current, unknown := aggregator.getOpenBlock(), slices.Concat(own, others)
	part := aggregator.drawStripe(unknown, func(part *stripe) bool {
		isExpected := current != nil && (isQuotaLate || slices.Contains(current.stripes, part))
		return !part.isExpanded && (part.isDecoded || isExpected)
	})
	provenIndex := slices.IndexFunc(unknown, func(part *stripe) bool { return part.isDecoded && !part.isExpanded })
	if part == nil && provenIndex >= 0 {
		part = unknown[provenIndex]
	}
	if part != nil {
		aggregator.expandStripes([]*stripe{part})
	}
}

// selectOwnStripes returns the next adjacent stripes of the quota that lack announcements.
func (aggregator *Aggregator) selectOwnStripes(own []*stripe) (group []*stripe) {
	columnCount := 0
	for _, part := range own {
		isAdjacent := len(group) == 0 || part.index == group[len(group)-1].index+1
		isUsable := part.isDecoded || !aggregator.hasEnded()
		isNeeded := !part.isExpanded && aggregator.countMissingAnnouncements(part) > 0
		if isAdjacent && isUsable && isNeeded && columnCount < minGroupColumnCount {
			group = append(group, part)
			columnCount += part.columnCount
		}
	}
	return group
}

func (aggregator *Aggregator) expandStripes(group []*stripe) {
	expandMasks, started := aggregator.masks, &expansion{stripes: group}
	aggregator.expansion = started
	aggregator.runWork(func() func() {
		stripeMasks := make([][][]uint32, len(group))
		for index, part := range group {
			stripeMasks[index] = make([][]uint32, len(part.segments))
		}
		parallel.ForEach(len(group[0].segments), func(row int) {
			offset := group[0].segments[row].start
			values := expandMasks(offset, group[len(group)-1].segments[row].end, &started.isCanceled)
			for index, part := range group {
				stripeMasks[index][row] = values[part.segments[row].start-offset : part.segments[row].end-offset]
			}
		})
		return func() {
			aggregator.expansion = nil
			for index, part := range group {
				// A canceled expansion is incomplete, but all of its stripes are then known.
				if !part.isKnown {
					part.masks = stripeMasks[index]
					part.isExpanded = true
				}
			}
		}
	})
}

func (aggregator *Aggregator) cancelUnneededExpansion() {
	running := aggregator.expansion
	if running != nil && !slices.ContainsFunc(running.stripes, func(part *stripe) bool { return !part.isKnown }) {
		running.isCanceled.Store(true)
	}
}

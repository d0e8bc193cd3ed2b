package round

import (
	"cmp"
	"math"
	"sort"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// coverCapRoundCount is the number of rounds with a lower weight cap after one that aborted for lack of cover.
const coverCapRoundCount = 256

// GetMemberWeight returns the capped weight of the member at position, and the roster's total.
func (roster *Roster) GetMemberWeight(position int) model.Weight {
	return roster.GetWeight(roster.CheckIns[position].SampleCount)
}

// GetMemberBudget returns the largest L2 norm of the encoded update of the member at position.
func (roster *Roster) GetMemberBudget(position int) uint64 {
	return roster.getBudgetEncoding().ComputeBudget(roster.GetMemberWeight(position), roster.parameterCount)
}

// sumBudgets returns the budget of the members whose position isSelected marks.
func (roster *Roster) sumBudgets(isSelected []bool) (sum uint64) {
	for position := range roster.Members {
		if isSelected[position] {
			sum += roster.GetMemberBudget(position)
		}
	}
	return sum
}

// sumWeights returns the weight of the members whose position isSelected marks.
func (roster *Roster) sumWeights(isSelected []bool) model.Weight {
	sum := model.Weight{TotalSampleCount: roster.TotalWeight}
	for position := range roster.Members {
		if isSelected[position] {
			sum.SampleCount += roster.GetMemberWeight(position).SampleCount
		}
	}
	return sum
}

// capWeights sets WeightCap and TotalWeight. The reference is the largest sample count that minSurvivorCount members
// reach outside any f hospitals. That many honest members reach it, so inflated claims cannot raise it further.
func (roster *Roster) capWeights(minSurvivorCount, weightCapRatio int, hasCoverCap bool) {
	reference := roster.findReachedSampleCount(minSurvivorCount, identity.GetFaultLimit(roster.ValidatorCount))
	weightCap := min(uint64(weightCapRatio)*reference, math.MaxUint32)
	if hasCoverCap {
		weightCap = min(weightCap, cmp.Or(roster.computeCoverCap(minSurvivorCount, weightCapRatio), weightCap))
	}
	roster.WeightCap = uint32(weightCap)
	for position := range roster.Members {
		roster.TotalWeight += roster.GetMemberWeight(position).SampleCount
	}
}

// computeCoverCap returns the largest weight that keeps its cover in the abort rule if any f hospitals drop out, or 0
// if no weight does.
func (roster *Roster) computeCoverCap(minSurvivorCount, weightCapRatio int) uint64 {
	excludedCount := 2 * identity.GetFaultLimit(roster.ValidatorCount)
	reference := roster.findReachedSampleCount(computeMinCoverCount(minSurvivorCount), excludedCount)
	return coverMargin * uint64(weightCapRatio) * reference
}

// findReachedSampleCount returns the largest sample count that memberCount members reach outside any excludedCount
// hospitals, or 0 if there are too few members.
func (roster *Roster) findReachedSampleCount(memberCount, excludedCount int) uint64 {
	return uint64(sort.Search(membership.MaxSampleCount, func(sampleCount int) bool {
		counts := roster.countByHospital(func(position int) bool {
			return int(roster.CheckIns[position].SampleCount) > sampleCount
		})
		return membership.SumWithoutLargest(counts, excludedCount) < memberCount
	}))
}

// carryCoverCap sets next.CoverCapLastRound. That cap applies only after an abort, because f hospitals that claim tiny
// sample counts could use it to make all weights equal (journal/bug-large-hospital-aborts-every-round.md).
func (state *State) carryCoverCap(next *Snapshot) {
	if state.isCoverMissing && !state.Snapshot.IsProtocol3() {
		next.CoverCapLastRound = state.Domain.Round + coverCapRoundCount
	} else if state.Snapshot.CoverCapLastRound > state.Domain.Round {
		next.CoverCapLastRound = state.Snapshot.CoverCapLastRound
	}
}

package round

import (
	"cmp"
	"slices"
	"sort"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// raiseWeights sets WeightFloor and RaisedMembers if f hospitals could otherwise drop out and leave the heaviest update
// without the cover that the abort rule requires. A lower cap would have the same effect, but f hospitals could then
// make all weights equal by claiming tiny sample counts (journal/bug-large-hospital-aborts-every-round.md).
func (roster *Roster) raiseWeights(minSurvivorCount, weightCapRatio int) {
	var maxWeight uint64
	for position := range roster.Members {
		maxWeight = max(maxWeight, roster.GetMemberWeight(position).SampleCount)
	}
	maxCoverRatio := coverMargin * uint64(weightCapRatio)
	floor := (maxWeight + maxCoverRatio - 1) / maxCoverRatio
	isCover := func(position int) bool { return roster.GetMemberWeight(position).SampleCount >= floor }
	coverCounts := roster.countByHospital(isCover)
	if roster.countRemainingCover(coverCounts, 0) >= computeMinCoverCount(minSurvivorCount) {
		return
	}
	// The target leaves room for ordinary dropouts. Each hospital gets the least equal number of covering members that
	// reaches it, so one with many workstations gains no more weight than 2f others have.
	targetCount := min(minSurvivorCount, roster.countRemainingCover(coverCounts, len(roster.Members)))
	countPerHospital := sort.Search(len(roster.Members), func(count int) bool {
		return roster.countRemainingCover(coverCounts, count) >= targetCount
	})
	if countPerHospital == 0 {
		return
	}
	raised := protocol.NewBitmap(len(roster.Members))
	for _, position := range roster.listHeaviestFirst() {
		if hospital := roster.Members[position].Hospital; !isCover(position) &&
			coverCounts[hospital] < countPerHospital {
			coverCounts[hospital]++
			raised.Set(position)
		}
	}
	roster.WeightFloor, roster.RaisedMembers = uint32(floor), raised
}

// countRemainingCover returns how many covering members the abort rule counts after any f hospitals have dropped out,
// if each hospital's element of coverCounts is raised to countPerHospital or to all of its members.
func (roster *Roster) countRemainingCover(coverCounts []int, countPerHospital int) int {
	counts := make([]int, len(coverCounts))
	for hospital, memberCount := range roster.hospitalCounts {
		counts[hospital] = max(coverCounts[hospital], min(countPerHospital, memberCount))
	}
	return membership.SumWithoutLargest(counts, 2*roster.GetCollusionLimit())
}

// listHeaviestFirst returns all positions by descending sample count, and equal ones in ascending order.
func (roster *Roster) listHeaviestFirst() []int {
	positions := make([]int, len(roster.Members))
	for position := range positions {
		positions[position] = position
	}
	slices.SortStableFunc(positions, func(left, right int) int {
		return cmp.Compare(roster.CheckIns[right].SampleCount, roster.CheckIns[left].SampleCount)
	})
	return positions
}

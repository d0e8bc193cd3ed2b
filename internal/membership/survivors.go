package membership

import (
	"math"
	"slices"
)

// MinSurvivorCount applies under any setting, because a sum with one honest update exposes that update.
const MinSurvivorCount = 2

// ComputeMinSurvivorCount returns how many workstations must be credited, outside the f hospitals with the most
// credits, for a round to be unmasked. In a study with terms, f stands for its collusion limit.
//
// A hospital needs no vote to revoke its workstations, to refuse the privacy policy or to be convicted. Each sum below
// is therefore the largest that any f hospitals would give with all their workstations, up to the quota that a quorum
// has set. Restoring more than f would let ordinary replacements raise the minimum above the enrollment.
func (directory *Directory) ComputeMinSurvivorCount() int {
	members := directory.membership
	nameCounts := map[string]int{}
	isInCohort := members.NewCohortFilter()
	for _, workstation := range members.Workstations {
		if isInCohort(workstation.Name) {
			nameCounts[workstation.Hospital]++
		}
	}
	maxCounts := map[string]int{}
	for _, hospital := range members.ListParticipants() {
		maxCounts[hospital.Name] = min(nameCounts[hospital.Name], hospital.Quota)
	}
	counts := directory.eligibleCounts
	if directory.areRefusalsCounted {
		counts = directory.activeCounts
	}
	restoredCounts := make([]int, len(counts))
	for index, hospital := range members.Hospitals {
		restoredCounts[index] = max(directory.activeCounts[index], maxCounts[hospital.Name])
	}
	return members.Settings.ComputeMinSurvivorCount(members.GetCollusionLimit(), counts, restoredCounts)
}

// WithCountedRefusals returns a directory with the minimum of protocol 5, which counted any number of hospitals that
// refuse the privacy policy.
func (directory *Directory) WithCountedRefusals() *Directory {
	earlier := *directory
	earlier.areRefusalsCounted = true
	return &earlier
}

// HasEnoughWorkstations is false if a round must abort even if every eligible workstation takes part.
func (directory *Directory) HasEnoughWorkstations() bool {
	return directory.areCountsEnough(slices.Clone(directory.eligibleCounts))
}

// HasEnoughWorkstationsWithout is HasEnoughWorkstations if those with isAbsent take no part.
func (directory *Directory) HasEnoughWorkstationsWithout(isAbsent func(id uint32) bool) bool {
	counts := slices.Clone(directory.eligibleCounts)
	for id, hospital := range directory.hospitalIndexes {
		if hospital >= 0 && isAbsent(uint32(id)) {
			counts[hospital]--
		}
	}
	return directory.areCountsEnough(counts)
}

// areCountsEnough modifies counts, which is indexed by hospital.
func (directory *Directory) areCountsEnough(counts []int) bool {
	members := directory.membership
	counts = slices.DeleteFunc(counts, func(count int) bool { return count == 0 })
	return SumWithoutLargest(counts, 0) >= len(members.ListCohort()) && len(counts) > members.GetMinNeighborCount() &&
		SumWithoutLargest(counts, members.GetCollusionLimit()) >= directory.ComputeMinSurvivorCount()
}

// ComputeMinSurvivorCount returns that minimum for hospitals with eligibleCounts workstations, of which any f may have
// their restoredCounts instead.
func (settings *Settings) ComputeMinSurvivorCount(faultLimit int, eligibleCounts, restoredCounts []int) int {
	var enrolledCount, reachableCount int
	// The sum of counts without the k largest is the maximum, over all limits, of Σ min(count, limit) − k·limit. For
	// one limit, the best hospitals to restore are simply those that gain the most.
	for _, limit := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(eligibleCounts, restoredCounts)))) {
		sum := 0
		gains := make([]int, len(eligibleCounts))
		for index, count := range restoredCounts {
			sum += min(count, limit)
			gains[index] = min(count, limit) - min(eligibleCounts[index], limit)
		}
		sum -= SumWithoutLargest(gains, faultLimit)
		enrolledCount = max(enrolledCount, sum-faultLimit*limit)
		// If the f largest hospitals are absent, the rule disregards the next f. A minimum above the remainder would
		// let the absent ones abort every round.
		reachableCount = max(reachableCount, sum-2*faultLimit*limit)
	}
	configuredCount := int(math.Ceil(settings.MinSurvivorFraction * float64(enrolledCount)))
	return max(MinSurvivorCount, min(configuredCount, reachableCount))
}

// SumWithoutLargest returns the sum of counts without its excludedCount largest elements.
func SumWithoutLargest(counts []int, excludedCount int) (sum int) {
	for _, count := range slices.Sorted(slices.Values(counts))[:max(0, len(counts)-excludedCount)] {
		sum += count
	}
	return sum
}

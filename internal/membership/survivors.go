package membership

import (
	"math"
	"slices"

	"tavora.example/fedledger/internal/identity"
)

// MinSurvivorCount applies under any setting, because a sum with one honest update exposes that update.
const MinSurvivorCount = 2

// ComputeMinSurvivorCount returns how many workstations must be credited, outside the f hospitals with the most
// credits, for a round to be unmasked.
//
// A hospital needs no vote to revoke its workstations or to be convicted. Each sum below is therefore the largest that
// any f hospitals would give with their revoked and suspended workstations, up to the quota that a quorum has set.
// Restoring more than f would let ordinary replacements raise the minimum above the enrollment.
//
// A refusal of the privacy policy lowers nothing, because any number of members refuse without acting.
func (directory *Directory) ComputeMinSurvivorCount() int {
	nameCounts := map[string]int{}
	isInCohort := directory.membership.Settings.NewCohortFilter()
	for _, workstation := range directory.membership.Workstations {
		if isInCohort(workstation.Name) {
			nameCounts[workstation.Hospital]++
		}
	}
	restoredCounts := make([]int, len(directory.activeCounts))
	for index, hospital := range directory.membership.Hospitals {
		restoredCounts[index] = max(directory.activeCounts[index], min(nameCounts[hospital.Name], hospital.Quota))
	}
	members := directory.membership
	return members.Settings.ComputeMinSurvivorCount(members.CountValidators(), directory.activeCounts, restoredCounts)
}

// ComputeMinSurvivorCount returns that minimum for hospitals with eligibleCounts workstations, of which any f may have
// their restoredCounts instead.
func (settings *Settings) ComputeMinSurvivorCount(validatorCount int, eligibleCounts, restoredCounts []int) int {
	faultLimit := identity.GetFaultLimit(validatorCount)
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
	for _, count := range slices.Sorted(slices.Values(counts))[:len(counts)-excludedCount] {
		sum += count
	}
	return sum
}

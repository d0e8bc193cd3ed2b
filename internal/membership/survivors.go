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
func (directory *Directory) ComputeMinSurvivorCount() int {
	return directory.membership.Settings.ComputeMinSurvivorCount(directory.eligibleCounts)
}

// ComputeMinSurvivorCount returns that minimum for hospitals with eligibleCounts workstations.
func (settings *Settings) ComputeMinSurvivorCount(eligibleCounts []int) int {
	faultLimit := identity.GetFaultLimit(len(eligibleCounts))
	enrolledCount := SumWithoutLargest(eligibleCounts, faultLimit)
	configuredCount := int(math.Ceil(settings.MinSurvivorFraction * float64(enrolledCount)))
	// If the f largest hospitals are absent, the rule disregards the next f. A minimum above the remainder would let
	// the absent ones abort every round.
	reachableCount := SumWithoutLargest(eligibleCounts, 2*faultLimit)
	return max(MinSurvivorCount, min(configuredCount, reachableCount))
}

// SumWithoutLargest returns the sum of counts without its excludedCount largest elements.
func SumWithoutLargest(counts []int, excludedCount int) (sum int) {
	for _, count := range slices.Sorted(slices.Values(counts))[:len(counts)-excludedCount] {
		sum += count
	}
	return sum
}

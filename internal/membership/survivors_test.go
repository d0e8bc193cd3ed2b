package membership_test

import (
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

func TestSurvivorMinimumIsTheLargestThatAnyCoalitionCouldRestore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		eligibleCounts := rapid.SliceOfN(rapid.IntRange(0, 60), 4, 10).Draw(t, "eligibleCounts")
		restoredCounts := slices.Clone(eligibleCounts)
		for index := range restoredCounts {
			restoredCounts[index] += rapid.IntRange(0, 60).Draw(t, "revokedCount")
		}
		faultLimit := identity.GetFaultLimit(len(eligibleCounts))
		var enrolledCount, reachableCount int
		for coalition := range uint(1) << len(eligibleCounts) {
			counts := slices.Clone(eligibleCounts)
			for index := range counts {
				if coalition>>index&1 == 1 && bits.OnesCount(coalition) <= faultLimit {
					counts[index] = restoredCounts[index]
				}
			}
			enrolledCount = max(enrolledCount, membership.SumWithoutLargest(counts, faultLimit))
			reachableCount = max(reachableCount, membership.SumWithoutLargest(counts, 2*faultLimit))
		}
		expected := max(membership.MinSurvivorCount, min((enrolledCount+3)/4, reachableCount))
		settings := membership.Settings{MinSurvivorFraction: 0.25}
		actual := settings.ComputeMinSurvivorCount(faultLimit, eligibleCounts, restoredCounts)
		if actual != expected {
			t.Fatalf("the minimum is %d, expected %d", actual, expected)
		}
		if limit := membership.SumWithoutLargest(eligibleCounts, faultLimit); expected > max(limit, 2) {
			t.Fatalf("the minimum is %d, expected at most the %d that the eligible workstations reach", expected, limit)
		}
	})
}

func TestLowerQuotaLowersTheSurvivorMinimum(t *testing.T) {
	members := membership.Membership{Study: membership.Study{Settings: membership.GetDefaultSettings("exact")}}
	for _, name := range []string{"a", "b", "c", "d"} {
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: name, Quota: 40})
		workstation := membership.Workstation{Hospital: name, IsRevoked: name == "a"}
		members.Workstations = append(members.Workstations, slices.Repeat([]membership.Workstation{workstation}, 40)...)
	}
	for quota, expected := range map[int]int{40: 30, 0: 20} {
		members.Hospitals[0].Quota = quota
		if actual := membership.NewDirectory(&members).ComputeMinSurvivorCount(); actual != expected {
			t.Errorf("the minimum is %d with quota=%d, expected %d", actual, quota, expected)
		}
	}
}

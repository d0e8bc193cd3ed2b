package round

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
)

// coverMargin times weight_cap_ratio is the factor by which a survivor's weight may be below the largest and still help
// to hide that update. Without the margin, ordinary dropouts among unequal workstations would abort a round.
const coverMargin = 8

// checkUnmaskingIsSafe applies the abort rule. f hospitals can subtract their own updates from the aggregate, so what
// remains without any f must have enough survivors, enough of comparable weight, and no part that they could unmask.
// In a study with terms, its collusion limit takes the place of f here, in the weights and in the noise.
func (state *State) checkUnmaskingIsSafe(roster *Roster, isSurvivor []bool, action string) error {
	if err := state.checkCohortIsComplete(roster, isSurvivor, action); err != nil {
		return err
	}
	if err := roster.checkCoverage(isSurvivor, action); err != nil {
		return err
	}
	faultLimit := roster.GetCollusionLimit()
	minSurvivorCount := state.Directory.ComputeMinSurvivorCount()
	survivorCount := roster.countOutsideLargestHospitals(func(position int) bool { return isSurvivor[position] })
	if survivorCount < minSurvivorCount {
		return fmt.Errorf("%d workstations %s outside the %d hospitals with the most, expected at least %d",
			survivorCount, action, faultLimit, minSurvivorCount)
	}
	var maxWeight uint64
	for position, hasSurvived := range isSurvivor {
		if hasSurvived {
			maxWeight = max(maxWeight, roster.GetMemberWeight(position).SampleCount)
		}
	}
	maxCoverRatio := coverMargin * uint64(state.Study.Settings.GetWeightCapRatio())
	coverCount := roster.countOutsideLargestHospitals(func(position int) bool {
		return isSurvivor[position] && maxCoverRatio*roster.GetMemberWeight(position).SampleCount >= maxWeight
	})
	minCoverCount := computeMinCoverCount(minSurvivorCount)
	// Enough noise hides an update whatever the others weigh, and a roster with noise has no weight floor.
	settings := &state.Study.Settings
	isHidden := settings.HasEnoughNoise() || settings.IsDifferential() && state.Snapshot.IsBeforeProtocol6()
	if coverCount < minCoverCount && !isHidden {
		return fmt.Errorf("%d workstations with at least 1/%d of the largest weight (%d) %s outside the %d hospitals "+
			"with the most, expected at least %d",
			coverCount, maxCoverRatio, maxWeight, action, faultLimit, minCoverCount)
	}
	expected := state.Membership.GetMinNeighborCount()
	if position, hospitalCount, isFound := roster.Graph.FindIsolated(isSurvivor, expected); isFound {
		return fmt.Errorf("%s has neighbors that %s in %d other hospitals, expected at least %d",
			state.Membership.Workstations[roster.Members[position].Workstation].Name, action, hospitalCount, expected)
	}
	if !roster.HasInternalEdges {
		return nil
	}
	if position, isFound := roster.Graph.FindSeparable(isSurvivor, faultLimit); isFound {
		return fmt.Errorf("the workstations that %s might not connect %s to the others without %d hospitals",
			action, state.Membership.Workstations[roster.Members[position].Workstation].Name, faultLimit)
	}
	return nil
}

// computeMinCoverCount returns how many survivors need a comparable weight. The weight cap leaves minSurvivorCount such
// members on the roster, and half of them may drop out.
func computeMinCoverCount(minSurvivorCount int) int {
	return max(membership.MinSurvivorCount, (minSurvivorCount+1)/2)
}

// HasEnoughWorkstations is that of the round's Directory.
func (context *Context) HasEnoughWorkstations() bool {
	return context.Directory.HasEnoughWorkstations()
}

// countOutsideLargestHospitals returns a lower bound on the number of honest members that isSelected accepts.
func (roster *Roster) countOutsideLargestHospitals(isSelected func(position int) bool) int {
	counts := roster.countByHospital(isSelected)
	return membership.SumWithoutLargest(counts, roster.GetCollusionLimit())
}

func (roster *Roster) countByHospital(isSelected func(position int) bool) []int {
	counts := make([]int, len(roster.hospitalCounts))
	for position, member := range roster.Members {
		if isSelected(position) {
			counts[member.Hospital]++
		}
	}
	return counts
}
